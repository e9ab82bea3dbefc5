# A truncated slot file went unnoticed

Found by an independent model tester of the storage engine.

**Symptom.** A slot file that was truncated under load was not refilled, and `status` stayed `healthy`.

**Cause.** The size was checked once a second. The next allocation or write restored it earlier, and a scan rewrote the table.

**Fix.** The size is checked before each allocation and write. Once it is too small, writes fail until the file has been opened
again. A truncation between the check and an operation that reaches the very end of the file is still left to reads and scrub.

**Cost.** Two or three `fstat` calls per strip. Not measured.

**Tests.** `tests/reproductions/store/truncated_slot_file_unnoticed_under_load.py`.
