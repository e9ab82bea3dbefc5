# NVMe Flush succeeded on a namespace that does not exist

**Found by** an independent model tester of the client protocols. A Flush of namespace 999 succeeded.

**Cause.** Commands without an effect were completed before their namespace was checked.

**Fix.** Flush, and Dataset Management without deallocation, check the namespace like other commands. A Flush of all
namespaces still succeeds.

**Cost.** One cached look-up per Flush; not measured.

**Tests.** `NvmeIoTest.FlushNeedsAVisibleNamespace`.
