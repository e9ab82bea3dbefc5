# Batching catalog updates

## Problem

An NBD client that fails over opens its volume with a new generation, which is a catalog update. Updates were committed
one at a time, so 200 volumes waited for 200 root commits, on drives that were busy with replay.

## Measurement

`benchmarks/run.py controller-killed --profile dev --scale 0.1 --rate 50000`, alternating, at a load average of 40
to 80. The figure is the longest stall minus the time until the survivor took the catalog.

| Version | Three runs, ms |
|---|---|
| NBD, one update per commit | 774, 232, 309 |
| NBD, up to 32 updates per commit (chosen) | 176, 66, 52 |
| NVMe/TCP, which needs no update | 82, 46, 53 |

## Wrong guess

A first comparison of whole stalls showed no gain. Detection took 0.24 to 0.65 s after SIGKILL with about 1 GB unflushed,
and that variation hid the difference. With a few megabytes unflushed the whole stall is under 0.1 s. The probable cause
is that the kernel frees a killed process's memory before it closes its sockets, so a large controller is detected by
silence, not by a reset.
