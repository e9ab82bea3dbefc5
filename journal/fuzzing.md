# Fuzzing

Nearly every parser sits behind a CRC32C, which a fuzzer cannot guess.

| Option | Verdict |
|---|---|
| A custom mutator per format that repairs the checksums | Not built. It repeats each format in test code |
| A constant checksum in the fuzz build | Chosen. One conditional in `compute_crc32c`. It leaves the rejection of a wrong checksum to the unit tests |

Seed inputs are generated by production code at start-up, so no binary corpus can go stale.

## Ten-minute runs

Each ran for 600 s of wall time in one process under ASan and UBSan, at a lowered priority on a busy machine, so it had
at most one core. None found a failure. Each used the code of that moment; `make fuzz` repeats them.

| Program | Inputs | Edges covered |
|---|---|---|
| `channel_fuzzer` | 1,361,621 | 1,726 |
| `drive_request_fuzzer` | 133,180 | 10,248 |
| `log_device_fuzzer` | 213,862 | 5,289 |
| `nbd_fuzzer` | 390,199 | 3,585 |
| `nvme_fuzzer` | 402,266 | 3,942 |
| `store_fuzzer` | 163,530 | 6,096 |
| `format_fuzzer` | 5,786,856 | 1,204 |

The programs that start a node per input manage only 200 to 700 inputs a second, so these runs are shallow.

## What preparing them found

- The store indexed with values from map pages and run footers as soon as their checksum matched. We saw that while
  reading the code for its target, and it now validates them on load. The fuzzer ran only after that change.
- The first log device check, that a second recovery keeps the `log_id`, failed within a second. The check was wrong:
  in the simulation, a reformat draws the same "random" ring key as the device from which the seed input was taken. It
  now requires only that the drive starts again.

Messages between the controllers are fuzzed only as far as decoding, not through a running controller.
