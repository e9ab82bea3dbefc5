# One host's NVMe admin commands reset every client

**Found by** a model developer's review of the work that one request can cause.

**Symptom.** A host with 8,000 namespaces pipelined reads of the ANA log on 128 admin queues. After 1.6 s the controller stood
by and reset an unrelated client.

**Cause.** A connection yielded after 1,024 inputs, which suits I/O commands. Each of these commands builds a page of all
namespaces, so one iteration of the worker outlasted the failure timeout.

**Fix.** An admin queue yields after each command.

**Cost.** None is measured. An iteration still grows with the number of connections, and thousands were not tried.

**Test.** `tests/reproductions/clients/admin_commands_depose_controller.py`.
