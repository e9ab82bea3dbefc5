# Controllers exited when they reopened their ports without a name server

**Found by:** an independent model tester of the I/O layer.

**Symptom:** With DNS silent, a network fault of 3 s ended both controllers. With one of two name servers silent, they
deposed each other without end.

**Cause:** Opening a port made a blocking lookup of the controller's own name on a worker, and its failure was fatal.

**Fix:** A port is opened at the last address of the name, which is known from the start of the process. A failure to
start the thread of a lookup is now an error that is retried (`ALookupWithoutAThreadFailsAndTheNextOneSucceeds`).

**Cost:** None.

**Test:** `tests/reproductions/stress/controllers_exit_without_name_server.py`.

**Failed attempts:** None.
