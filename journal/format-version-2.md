# Format version 2

## Problem

Restore under a new identity, pooled capacity, compression before the log, snapshots and encryption each change a stored
format. Version 1 encodes a struct as its members in order, so one more member makes older data undecodable, and the catalog
has no version at all.

## Options

| Option | Verdict |
|---|---|
| A copy of each version 1 struct, with a conversion function | Two definitions of the root, catalog, footer and superblock, and more in each release. |
| Tagged fields, as in Protocol Buffers | Version 1 would still need its own decoder, and the catalog and roots have size limits. |
| Stop decoding at the end of the input | Works only for the last struct, not for the elements of a list, and hides truncation. |
| **A version per container, and a marker in the member list** | Chosen. One definition per struct, and 6 lines in the decoder. |

None was measured: the choice does not affect speed.

## Decision

One `kFormatVersion` covers the log device, root copies, the catalog, the checkpoint state and runs. Each container passes its
version to the decoder, which stops at a `SinceVersion` marker that is newer. A run's version is in its reference, so runs of
both versions coexist until merges replace the old ones, and no migration pass is needed.

Chunk checksums include a version number. It stays 1, because collection copies chunks between segments of either version.
