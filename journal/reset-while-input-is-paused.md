# A reset went unnoticed while a connection waited for memory

**Found by** an independent model tester of the client protocols. A client with over 32 MiB outstanding reset its connection.
The volume stayed attached, and writes that had not started were applied later.

**Cause.** A paused connection cancels its receive, so only its next send noticed the reset.

**Fix.** A client connection in that state polls its socket for errors. An orderly close still waits behind the client's
unread bytes, as TCP delivers it in order.

**Cost.** One poll per connection that has been paused.

**Tests.** `tests/reproductions/clients/closed_connection_with_backlog_stays_open.py`.
