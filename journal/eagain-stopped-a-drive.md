# EAGAIN from file I/O stopped a drive

- **Found by** an independent model tester, by reading. No kernel here returned it.
- **Symptom.** A log write that io_uring completes with EAGAIN, as on a full device queue, stopped the drive as a failed device.
- **Cause.** `AsyncFile` took every negative result for an error.
- **Fix.** A read or write is repeated after EAGAIN or EINTR, on a kernel thread, where it waits instead of failing again.
- **Test.** `AsyncFileTest.OnlyTransientErrorsAreRetried`. It injects the errors into the inline path, which shares the logic.
- **Cost.** None without such a result.
