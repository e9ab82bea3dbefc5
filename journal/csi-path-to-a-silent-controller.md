# The CSI plugin never connected the path to a controller that had been silent

**Found by** an independent model tester, on Linux 6.12. A volume returned to a node while a controller was frozen, so the plugin deleted that path. If the controller
stayed frozen for 10 s more, the path never returned, and every volume of the node kept one path until the next staging.

**Cause.** The frozen controller's kernel accepts the TCP connection, and the host's handshake times out with `EAGAIN`. For that error, the `write` of an
unbuffered Python file returns `None`, which the plugin took for success.

**Fix.** `os.write` raises the error, so the attempt is repeated.

**A wrong first guess** was a race that only the code showed, and that is also fixed: a request to connect was dropped while an attempt was finishing, although that
attempt could have found the path before its deletion.

**Tests.** `test_a_connection_that_times_out_is_an_error` and `test_a_request_during_a_connection_attempt_causes_another_attempt`. **Cost.** None.
