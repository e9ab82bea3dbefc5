# A restore from a backup missed its running source

**Found by:** an independent model tester of the operator's tools.

**Symptom:** The restored array had the NVMe identifiers of the running source.

**Cause:** The drives' addresses came only from the catalog's root copy, which can vanish while the bucket is copied.

**Fix:** They come from the newest catalog, which can be that of a hold.

**Cost:** None.

**Test:** `tests/reproductions/restore/copy_without_catalog_root_hides_running_source.py`.

**Failed attempts:** None.
