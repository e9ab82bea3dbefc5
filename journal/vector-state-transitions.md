# Transitions between SSE and AVX after ISA-L

## Problem

A profile of the reference benchmark by instruction, not by function, showed that single instructions took whole microseconds per write:

| Instruction | us per write |
|---|---|
| The first after the checksum in `encode_fragments` (worker) | 0.80 |
| The first after the checksum in `parse_fragment` (drive) | 0.76 |
| One in `LogDevice::store_fragment`, after the write's running checksum | 0.78 |
| The entry of `crc32_iscsi_by16_10`, worker and drive | 0.58 and 0.60 |

The first guess was cache misses on received bytes, and earlier profiles were read that way. But Debian's ISA-L 2.30 contains no
`vzeroupper` at all. It leaves the upper halves of the vector registers dirty, and our code is compiled for SSE2. Emerald Rapids then saves
and restores that state at each change of instruction set.

## Options

A loop of `crc32_iscsi` and one SSE load:

| Bytes | As it was | With `vzeroupper` |
|---|---|---|
| 2,100 (a fragment) | 284 ns | 41 ns |
| 4,096 | 253 ns | 72 ns |
| 48 | 12 ns | 13 ns |

- **`vzeroupper` after each call: chosen.** It needs no other CPU requirement.
- Compiling for AVX2 would remove the SSE instructions of our code, but not those of LZ4, mimalloc and libstdc++. Not measured.
