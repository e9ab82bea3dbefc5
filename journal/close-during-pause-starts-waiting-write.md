# A closed connection's waiting write starts after a pause

- Found by: an independent model tester of the clients.
- Symptom: an NBD client without generations closes its connection to a paused controller, and writes through the owner. After the
  pause, a write that was waiting in the scheduler overwrites the acknowledged data.
- Cause, from reading: `RouterHost::cancel_requests` uses a timer that runs after the scheduler's overdue timers and deferred dispatch.
  A network thread can also deliver the close later than those.
- Fix: a close blocks its connection's pieces at once on its own worker. After the reactor was over 20 ms late, the scheduler holds
  non-NVMe mutations that have waited 20 ms for another 20 ms, in which the other threads deliver closes.
- Cost: one such hold after a stall, when a mutation next waits that long.
- Limit: the hold is timed, so a close that another thread delivers later still loses. With the owner paused, 10 trials lost nothing.
- Test: `tests/reproductions/clients/close_during_pause_starts_waiting_write.py`.
