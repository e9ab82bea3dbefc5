# A reproduction's client waited for its own proxy

- **Found by** `make test` on a busy machine.
- **Symptom.** `one_unanswered_upload_stalls_writes.py` made 55 to 253 of its 960 writes, and ended in a set-up error. So did its control.
- **Cause.** The measuring client shared Python's interpreter lock with the bucket proxy, which had almost 400 threads.
- **Fix.** The client has its own process. Its workload and limits are unchanged. Side by side under load, it made 960 writes of at most 0.01 s in both runs,
  against 235 and 253 of up to 0.81 s. It still fails on 0.2.0. No cost.
- **Failed attempt.** Sending all overdue writes together turned the delay into a false failure.
- **Test.** That script.
