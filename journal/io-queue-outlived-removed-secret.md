# An I/O queue outlived the only secret that it had proved

**Found by** an independent model tester. The admin queue had proved the new secret and an I/O queue the old one, which still read the volume after the removal.

**Cause.** Only the admin queue stored the id of its secret.

**Fix.** Every queue has a `QueueCredential`, which each authentication replaces. An I/O queue starts from its handshake's catalog, so it also sees a
change during its move to another worker. An authentication that ends after its secret's removal closes the queue.

**Test.** `test_removing_a_secret_closes_an_io_queue_that_has_proved_only_that_secret`. **Cost.** None per command.
