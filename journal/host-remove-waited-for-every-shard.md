# `host remove` failed while any shard was offline

**Found by** a model review of the costs of [an earlier fix](revocation-returned-early.md).

**Cause.** A revocation that was stored but not confirmed left no trace, so the removal had to wait for every shard with a volume.

**Fix.** A revoked or deleted volume stays among its host's grants, with a flag, until its shard has confirmed. That needs no space,
so it works in a full catalog, and it survives restarts. `host remove` revokes the host's grants, waits for the shards of the
flagged volumes, and then erases the host.

**Cost.** These commands commit twice if they end a grant. A removal that fails leaves the host listed without grants. One that
overlaps a new grant to that host fails, and has to be repeated.

**Tests.** `test_host_remove_waits_only_for_the_shards_of_its_grants_and_unconfirmed_revocations`, which fails without the fix, and
`CatalogEditsTest.AConfirmationCoversOnlyItsShardsAndNoLaterRevocation`.
