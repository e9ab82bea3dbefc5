# A request waited 15 s on a tunnel that had already failed

- **Found by** a review of the code, which suspected a crash in `HttpConnection::send_request` on a closed connection.
- **Symptom.** If an HTTPS proxy's TLS session failed in the same read as its answer to `CONNECT`, the request waited for `object_store.request_timeout`.
- **Cause.** A connection reports its close once. The handshake got that report after a complete answer, and ignored it.
- **Fix.** The handshake fails with that error.
- **The suspected crash** was not found. Each reused connection is checked just before the call, and a new one cannot report a close before its first request.
- **Cost.** None.
- **Test.** `HttpProxyTest.TunnelThatFailsWithItsConnectResponseCausesNoTimeout`.
