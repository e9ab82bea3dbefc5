# A second restore gives a new volume the namespace id and NGUID of another volume

- Script: second_restore_reuses_namespace_guid.py. It imports tests/cluster/nvme_host.py.
- Trigger: restore A, create `orders`, restore A again (status: "restore again from a hold"), create `payroll`.
- Result: both have namespace id 65538 and one NGUID. A host that reconnects and compares the NGUID overwrites `payroll`
  with its write to `orders`. A remote host needs a grant for `payroll`. Shown with the test host, not with Linux.
- Cause: `make_catalog` (src/restore/array_restore.cpp) adds the constant `kRestoredVolumeIdGap`, and keeps the host
  visible id, so all restores of one point allocate the same ids.
- Found by an independent model tester of restore. Open: no fix has been tried. The script is an expected failure.
