# A controller failure during a secret rotation lost an NVMe path

- **Found by** an independent model tester.
- **Symptom.** Linux 6.12 removed the path, or left it in `resetting`.
- **Cause.** The manual wrote the two secrets to sysfs. A reconnection between the writes has a mismatched pair. The hang during
  reauthentication is probably in the kernel, and was not traced.
- **Fix.** The manual replaces one path at a time, which sets both secrets at once. The array is unchanged.
- **Test.** None is committed. The new steps were run once on a Linux guest, with reads between them.
