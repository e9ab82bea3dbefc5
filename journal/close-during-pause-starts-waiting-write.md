# A closed connection's waiting write starts after a pause (open)

- Found by: an independent model tester of the clients.
- Symptom: an NBD client without generations closes its connection to a paused controller, and writes through the owner. After the
  pause, a write that was waiting in the scheduler overwrites the acknowledged data.
- Cause, from reading: `RouterHost::cancel_requests` uses a timer that runs after the scheduler's overdue timers and deferred dispatch.
  A network thread can also deliver the close later than those.
- Fix: none has been attempted. After a suspension, waiting mutations must be held until every worker has checked its sockets.
- Test: `tests/reproductions/clients/close_during_pause_starts_waiting_write.py`, an expected failure.
