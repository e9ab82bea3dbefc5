# Commands logged to standard output, ahead of their JSON

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `array verify --bucket-only --json` printed a warning before its document, so no script could parse it. Credentials that
  cover only the array's prefix were enough.
- **Cause.** Only nodes replaced spdlog's default logger, which writes to standard output.
- **Fix.** Every command logs to standard error.
- **Cost.** None.
- **Test.** `tests/reproductions/restore/json_output_has_log_lines.py`.
