# `array verify --quick` names unreadable volumes just after every object has been put back

- Script: restore/verify_fails_after_put_back.py. It showed in 4 of 5 runs.
- Result: step 2 of the runbook "Data is unrecoverable" exits with 1, although every read then succeeds. Step 3 advises overwriting those volumes.
- Probable cause: `describe_verification` does not wait for the retries of `FailedReads` and of the manifest, which run every 2 s.
- Found by an independent model tester of the operator's tools. Open: no fix has been tried. The script is an expected failure.
