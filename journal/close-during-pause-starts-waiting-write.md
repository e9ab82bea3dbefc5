# A closed connection's waiting write starts after a pause

- Found by: an independent model tester of the clients.
- Symptom: an NBD client without generations closes its connection to a paused controller, and writes through the owner. After the
  pause, a write that was waiting in the scheduler overwrites the acknowledged data.
- Cause, from reading: `RouterHost::cancel_requests` uses a timer that runs after the scheduler's overdue timers and deferred dispatch.
  A network thread can also deliver the close later than those.
- Failed attempt: after the reactor was over 20 ms late, the scheduler held waiting NBD writes for 20 ms. A close that another thread
  delivered later still lost. A second model tester showed that a pause which began during a hold got none, in 11 of 15 trials.
- The same kind, found by model developers: the requests that arrived with a close were submitted if a later one had to wait for memory
  or for a change of worker. A close was also ignored if under 28 bytes had arrived during a wait for memory.
- Fix: before each piece of an NBD mutation, the scheduler queries the socket through a `CloseMonitor`, on whichever worker it runs. That
  replaces both the timed hold and the connection's list of held requests. A paused connection always watches for the close, and judges
  its final input together with its unread input.
- Cost: a mutex and a system call per query. Writes before `NBD_CMD_DISC` and a
  close can wait 5 ms longer.
- Limit: a final payload whose last 28 bytes look like `NBD_CMD_DISC` counts as one.
- Tests: `test_a_wait_for_memory_does_not_start_the_writes_that_arrived_with_the_close`,
  `test_a_close_is_noticed_if_less_than_a_header_arrives_during_the_pause`, `ShardRouterTest.StartsNoPieceAfterAnUndeliveredClose*`, and
  `tests/reproductions/clients/close_during_pause_starts_waiting_write.py`. That script now waits for its set-up instead of sleeping 20 ms,
  and holds its backlog with paused drives, so that the backlog exists at any speed.

## A write that starts within 1 ms of the close

- Cause: the monitor reused the result "open" for 1 ms, to bound its system calls.
- Fix: every query asks the kernel. It uses `poll`, because `TCP_INFO` takes the socket's lock, which a sending network thread can hold.
- Not built: one query per iteration of the reactor. An iteration takes input from several rings and threads in turn, so a write that
  follows the close could still arrive between the query and its reuse.
- Cost: up to two calls per piece, of 0.33 us each in a loop on an idle socket. By calculation that is 0.17 CPUs at 250,000 writes/s; that rate was not run.
  A 7-drive development array on 4 shared CPUs, at a queue depth of 128, ran alternately for 4 s each. Its p50 was 1,727, 1,783 and 1,751 us before,
  and 1,775, 1,847 and 1,679 us after. Its p99 was 7.5, 7.3 and 8.3 ms before, and 8.8, 8.4 and 8.4 ms after. The later build also had other fixes.
- Test: `ShardRouterTest.StartsNoWriteWithinAMillisecondOfAnUndeliveredClose`.
