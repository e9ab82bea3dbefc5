# One NVMe discard lifts `volume limit` for a host with only 1.2 s of requests outstanding

- Script: `discard_lifts_volume_limit.py`. No fault. At `--iops 100` the volume serves 6,000 to 7,400 writes/s for 1 to
  3 s, and then 50/s while it repays the debt, by calculation for 3 to 7 min. The control stays at 100/s.
- Cause: each range waits a whole queue, so the command passes its `limit_deadline` after about 12 ranges. For
  each of the other 244, `RequestScheduler::add_request` calls `exempt_requests(volume, entry.arrival_number)`, which
  exempts every waiting NVMe request of the volume, however young.
- Found by an independent model tester of clients.
- Fix and cost: [all ranges are submitted at once](discard-ranges-queue-behind-writes.md). Each still counts as one request against the limit.
- Test: the script.
