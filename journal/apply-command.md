# Applying a file

**Problem.** Provisioning took one command for each object, and a failure left part of the state.

| Design | Result |
|---|---|
| The command compares, and sends the existing requests | Each request rewrites the catalog three times, and an error in the last table leaves the earlier ones applied. Not built. |
| The controller parses the TOML | Gives line numbers directly, but runs a recursive parser in a controller. Not built. |
| **One JSON request, one catalog update** | Chosen. An error starts with a JSON pointer, which the command turns into a line. |

The existing edits encode the whole catalog to check its size, so calling them for each table would be quadratic, on the control
thread. They were split, and the size is checked once. The API's limit of 8,192 fields for each body, which bounded the JSON
library's quadratic time, became a limit for each object.

On a `dev` array on 4 CPUs of a busy machine, with one schedule and two grants for each host:

| File | Dry run | First run | Second run |
|---|---|---|---|
| 400 volumes and 200 hosts, three times into one array | 0.08 to 0.13 s | 0.11 to 0.19 s | 0.09 to 0.11 s |
| 5,000 more volumes and 400 hosts | 0.44 s | 0.87 s | 0.52 s |

A byte order mark and CRLF give the same plan. The parser refuses lone CRs, a Markdown fence and a non-breaking space, with the line.

`--prune` ignores a kind of object that the file lacks, so that an empty file deletes nothing. The first version left no trace of
what it removed, because the audit log records requests; the record now has a summary.

**Tests.** `tests/cluster/test_apply.py`.
