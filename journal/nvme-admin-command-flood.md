# One host's NVMe admin commands reset every client

**Found by** a model developer's review of the work that one request can cause.

**Symptom.** A host with 8,000 namespaces pipelined reads of the ANA log on 128 admin queues. After 1.6 s the controller stood
by and reset an unrelated client.

**Cause.** A connection yielded after 1,024 inputs, which suits I/O commands. Each of these commands builds a page of all
namespaces, so one iteration of the worker outlasted the failure timeout.

**Fix.** An admin queue yields after each command.

**Cost.** None is measured. An iteration still grows with the number of connections, and thousands were not tried.

**Test.** `tests/reproductions/clients/admin_commands_depose_controller.py`.

## The yield came before the wait

The test still failed once on an overloaded machine. These commands wait for a confirmation of the catalog, and one confirmation
resumes all that arrived meanwhile: up to 128 per queue, in one iteration. A pause of the drives for 0.3 s reproduces it after 1.6 s.

**Fix.** A queue with more than 64 namespaces builds one such page per iteration. The list of active namespaces also stops at the
end of its page; it used to visit every later namespace. A cache of the ANA log was not built, as it would cover only that page.

**The test was weaker than it looked.** It dropped its I/O queues, so the controller ended the associations after 4 s of the 15, and
it ignored the queue size. It now keeps the queues full, and fails if one closes. `--delayed-catalog` adds the pause.
