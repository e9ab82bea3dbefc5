# A leftover `[restore_source]` without its credentials file stopped every node at its next start

- **Found by** an independent model tester of the operator's tools, by reading.
- **Cause.** A node creates the source's client before it knows whether the source is needed, and exited if the file was absent.
- **Fix.** It logs a warning and sends unsigned requests until the file appears. `array restore` and `config check` still need the file.
- **Cost.** If the source is still needed, the mistake shows as a source that denies access, in place of a node that exits.
- **Test.** `test_nodes_start_without_the_credentials_file_of_an_unneeded_source`.
