# A restore did not notice a running source of another release

**Found by** an independent model tester of the operator's tools.

**Symptom.** Production ran 0.4.0. A restore of its bucket copy by 0.5.0, as in an upgrade rehearsal, was no drill, and kept production's
NVMe identifiers. It also printed connection errors before its JSON.

**Cause.** `is_served_by_drives` needs each drive's `Hello`, which `FrameReader` rejected for any other protocol version.

**Fix.** A client that only reads the served array id accepts any version, and does not log the drive's refusal.

**Cost.** The layout of `Hello` is now fixed across releases.

**Test.** `ChannelTest.ReadsTheServedArrayIdOfAnotherVersion`. The tester's script passes against a build of 0.4.0.
