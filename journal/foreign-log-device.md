# A log device with foreign data

A drive took any device without an intact superblock for a corrupt log, and formatted it. A wrong `log_path` could so
destroy a file system. It must now tell foreign data from its own damaged log, which it still has to reformat unaided.

| Foreign, if the first 128 KiB have | Simulator seeds that failed |
|---|---|
| Any non-zero byte, and no block that starts with the magic string | 5 of 3,000 |
| The same, but the first block counts only if it has a partition table, as a crash can tear the first format | 3 of 3,000. The one that we examined had flipped bits on the log device. |
| **The same, and half of the magic string's bytes are enough (chosen)** | None of 180,000 for this cause |

A log whose superblocks were both overwritten entirely can be refused too, and then needs an operator. For foreign data
whose first 128 KiB are zeros, see [foreign-data-after-zeros.md](foreign-data-after-zeros.md).
