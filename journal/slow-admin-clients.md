# Slow clients without a token blocked the admin port

- **Found by** the developers, and listed as a known issue.
- **Symptom.** 8 clients that sent a byte every second held all 8 threads, so fencing commands waited.
- **Cause.** A connection took its slot when it was accepted, before its handshake and its token.
- **Fix.** Each connection has a thread for as long as it is open, and takes a slot only after authentication. At 64 anonymous
  connections, a new one replaces the oldest. That one must be 1 s old, so that the clients of a burst do not evict each other. A
  change checks for a disconnected client again once it has its slot.
- **Rejected.** A larger pool keeps idle threads on every node, and only raises the number of clients needed.
- **Remaining.** A flood of over 64 new connections per second can still fill the listen queue.
- **Test.** `test_slow_clients_without_a_token_do_not_block_a_request_with_one`.
- **Cost.** One thread creation per admin request. Handlers need [threads of their own](admin-bursts-kept-memory.md).
