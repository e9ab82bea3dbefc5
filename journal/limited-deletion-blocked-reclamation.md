# The deletion of a limited volume blocked later deletions

- Found by: an independent model tester of the clients.
- Symptom: 40 s after the deletion of a volume with `--bandwidth 1` and of another volume, `live_bytes` was still 134 MB.
- Cause: `kDropVolume` waited for the deleted volume's limit, and `Leadership::run_deletions` awaits one batch of drops before the next.
- Fix: `RateLimits::set_volume_limits` ignores a volume with `is_deleting`, which also releases its waiting requests.
- Cost: none known.
- Test: `tests/reproductions/clients/limited_deletion_blocks_reclamation.py`.
