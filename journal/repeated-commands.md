# Repeated commands

**Problem.** A script that made 400 volumes and 200 hosts failed in 600 of 800 commands on its second run, with the exit status
of a real error.

| What a repeated creation does | Result |
|---|---|
| Succeeds | `volume create NAME && mkfs`, which is safe under release 0.5, would format a volume with data. A backup script would take yesterday's snapshot or hold for a new one, and `token create` has no secret to print. |
| Remembers a request id | Helps one client's retry, and not a second run. Needs a table in the catalog. |
| **Exit status 3 and the code `already_applied`** | Chosen. The HTTP statuses stay, so no existing client changes its behaviour. |

The mark is a payload of the status, because the status codes already select the HTTP status and the retries.

| Case | Finding |
|---|---|
| `volume rename a b` with `a` absent and `b` present | The first guess was to call that a repetition, which hides a mistyped name. The volume now stores its previous name. |
| `volume purge NAME` | A repetition purged the next older deleted volume of that name. It now needs `--id` if there are several. |
| `snapshot create` | The first request can still be pending, and can be abandoned, so the repetition waits for it. |
| An unknown path | Has the code `unimplemented`, so that a client of an older array does not take a volume for deleted. |

JSON errors go to standard error, because `array verify --json` prints a report and then fails.

## Whether a volume has been written

| Source | Result |
|---|---|
| `allocated_bytes` | Lags by a flush and a scan, and is 0 while the shard has no owner. |
| A flag in the catalog | The first write would wait for a catalog update, and the volumes of earlier releases have none. |
| **The allocation query of NBD block status** | Chosen. It covers the write buffer, a clone's snapshot and a lost map, and costs writes nothing. 2 ms for a blank 300 GB volume. |

**Tests.** `tests/cluster/test_repeated_commands.py`.
