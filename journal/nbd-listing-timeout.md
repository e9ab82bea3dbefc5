# `nbdinfo --list` failed with over 70 volumes

**Found by** an independent model tester of the client protocols. The listing was reset after 15 s.

**Cause.** nbdinfo takes 0.2 s to describe each export, all within one handshake.

**Fix.** Describing a visible volume with a higher id than any before restarts the timeout, so a repeated option cannot hold
a connection.

**Cost.** None.

**Tests.** `tests/reproductions/clients/listing_many_exports_times_out.py`.
