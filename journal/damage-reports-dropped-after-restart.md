# A restarted drive ignored reports of damage

- **Found by** an independent model tester, as a lead.
- **Symptom.** A damaged strip that a read had found stayed damaged until the next scrub.
- **Cause.** The limit of 256 reported strips also counted the up to 2,048 that a restart verifies, and those of an audit.
- **Fix.** The limit counts only reported strips.
- **Cost.** Up to 256 more keys in memory.
- **Test.** `Refill.DamageThatAReadReportsDuringTheVerificationAfterARestartIsRepaired`.
