# The tests' bucket proxy saturated on busy CPUs

- **Found by** a run of the cluster tests on overloaded CPUs. The following comes from a reproduction.
- **Symptom.** `test_peer_takes_over_from_a_controller_without_access[follower_partitioned]` timed out. With 3 copies on 4 busy CPUs it failed
  6 of 6 times: after the injected fault had ended, nodes without a fault logged `no connection within 3000 ms`.
- **Cause.** The proxy, not the array. It opened a connection to the stand-in for each request, and parsed headers with the `email` package, in
  hundreds of threads that share the interpreter lock. It forwarded about 130 to 400 requests per second, and flush fell behind.
  Deletions were under a tenth of those requests, so [their repetition](hung-deletions-stalled-writes.md) was not the cause.
- **Fix.** The proxy reuses its connections, and parses HTTP itself. No test's limits or load changed.
- **Test.** The same test with 3 copies on 4 CPUs passed 18 of 18 times.
