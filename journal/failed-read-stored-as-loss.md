# Flush stored a failed read as a permanent loss

Found by independent model testers of administration, of restore and of the storage engine.

**Symptom.** After a 512-byte write, the other 7 sectors of its block gave EIO for good if they were unreadable at flush: behind
silent drives, a proxy's page, false 404s, a missing `[restore_source]`, or objects that were put back later.

**Cause.** Flush stored a mask of lost sectors after one failed read. That chunk shadowed the intact one, which collection deleted.

**Fix.** The mask now means "see the older version". Reads continue into older runs, and a merge lists the older chunks in its footer
and counts them as live, without reading them. Each pass combines the chunks that it can read. Since nothing is lost by giving up,
flush now waits at most 2 s for such a read. A strip read also waits for silent drives when objects are damaged, and reports no loss
unless the object store answers a listing.

An independent model tester found that in the first version the older chunks kept a small array full after the fault, as nothing
started a pass. They now start one after 10 minutes, or 10 s in a full pool.

| Rejected on paper | Reason |
|---|---|
| Flush retries until the read succeeds | A real loss would fill the logs of the whole drive group. |
| The chunk holds the address of the older one | The map can be unreadable too, and merges would have to read blocks. |

**Cost.** A footer field in format version 3. Each pass reads and rewrites every incomplete block; time was not measured. A read of
damaged data now waits while a drive that could help is down.

**Tests.** `IncompleteBlocks.*`, `StripReadTest.WaitsForSilentDrivesIfTheirObjectsAreDamaged`, and in `tests/reproductions`:
`maintenance_page_loses_data`, `partial_write_makes_read_error_permanent`, `sector_write_makes_loss_permanent` and
`sector_write_defeats_put_back`.
