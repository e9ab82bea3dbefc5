# A parallel test run sometimes ended at its start

- **Found by** a model developer's test run, once.
- **Symptom.** A pytest worker raised `ValueError: signal only works in main thread`, and no test ran.
- **Cause.** execnet runs a worker on a new thread if its main thread has not yet marked the previous task as finished.
- **Fix.** Only a main thread sets the handler for `SIGTERM`.
- **Cost.** `SIGTERM` ends such a worker without stopping its nodes.
- **Test.** `test_a_worker_can_start_outside_the_main_thread`.
