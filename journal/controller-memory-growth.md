# A controller's resident size rose under steady load

**Found by** a developer's soak test: 1 to 3 MB a minute for 20 minutes. No leak was found, and nothing was changed.

**Cause.** Each reactor thread's `AllocationCache` fills as the thread meets new block sizes, up to 100 MiB per thread.
mimalloc also keeps the peak resident size. Both are [deliberate](buffer-allocation.md).

**Measurements.** Dev profile, 3,000 requests/s over NBD and NVMe, 32 MiB of data, one run each. The values are
controller-0's, in MiB; controller-1 behaved alike.

| Build | Quantity | 1 min | 4 min | 8 min | 11 min | 13 min |
|---|---|---|---|---|---|---|
| glibc's allocator, no cache | Allocated bytes | 45 | 50 | 53 | 49 | 49 |
| Unchanged, `store.flush_age=1s` | Resident size | 173 | 197 | 221 | 226 | 227 |
| With decommit, `store.flush_age=1s` | Resident size | 121 | 139 | | 149 | |
| The same run | Caches of the 5 threads | 46 | 67 | 74 | 78 | |

The first build also counted the live bytes of `operator new` by call site. None grew by more than 0.1 MiB in the last 8
minutes. A leak of a few KiB a minute would not show in runs of this length.
