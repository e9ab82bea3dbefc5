# A restart takes over 10 s if both controllers have impaired links

- **Found by** the simulator: seed 368 of `1a62ee4`.
- **Symptom.** One controller has a round-trip time of 150 to 180 ms on every link, and the other loses 30% of its packets. After a power
  cut, some volume has not served both a read and a write within 10 s.
- **Cause.** The restart is a chain of round trips. In the test, the verification of the bucket, the verdict on drive group 0 and the catalog's
  takeover take 4.0 s, and the verdict on drive group 1 and its takeovers 3.6 s. The hosts' handshakes and requests follow.
- **Not fixed, and not attempted.** The verdicts and the repeated fences are what detects old log devices. Overlapping the verdicts of the drive
  groups would shorten the chain, but a longer delay exceeds any fixed limit.
- **Test.** `SlowLinkTest.ExpectedFailureServiceResumesInTimeAfterAPowerCutWithTwoImpairedControllers`.

## Hosts that never finish a handshake

In seeds 1957 and 6422 of development builds, the leader had a round-trip time of about 180 ms, and its peer was impaired too, so neither yielded. An NBD handshake
with a generation reads and updates the catalog, and then took longer than the 1.5 s after which a simulated host abandons it. Every retry does too.

Not fixed: `SlowLinkTest.ExpectedFailureHostsReconnectWhileBothControllersHaveDelayedLinks`. Omitting the first catalog read would save one of the
three catalog requests, and was not built. A longer timeout for the simulated hosts was undone, because it eased the check.
