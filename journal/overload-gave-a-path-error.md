# An overload gave NVMe writes a path error

**Found by** an independent model tester, as the remainder of [an earlier fix](rate-limit-reset-the-path.md).

**Symptom.** A write that backpressure kept from starting for 20 s got Internal Path Error.

**Cause.** The error was meant to prevent Linux's reset of the path at 30 s. But `nvme_decide_disposition` completes a fail-fast request
with any error status, and counts the retries of a host without native multipath. No status is safe for all hosts, and a host could not
avoid the error with a longer timeout.

**Fix.** The write waits, as it does in an outage.

**Cost.** A wait of over `nvme_core.io_timeout` resets the path, with its other volumes. Linux itself then fails fail-fast requests.
In two runs before this change, a Linux 6.1 guest wrote through a bucket pause of over 70 s. Each path was reset once, for 1.2 to 1.5 s,
without an I/O error.

**Test.** `ShardRouterTest.BackpressureFailsNoRequestHoweverLongItWaits` replaces the test that required the error.

**Failed attempt.** Three runs of that guest did not show the error on passthrough writes. With the bucket paused, writes stopped
entirely in under 20 s, and the error needed others to complete.
