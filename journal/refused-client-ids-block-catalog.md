# Refused NBD client ids made other handshakes time out

- Found by: a model developer, from a tester's lead.
- Symptom: 8,000 volumes had 3 client ids each. 4,950 clients with new ids opened one volume at once, and 50 opened other volumes. In 3 of 3
  runs, over 4,200 of these handshakes reached their 15 s timeout, including valid ones.
- Cause, from reading: each refused id was a failed catalog update, which restarts its batch with a new copy of the catalog. The batch outlasted
  the catalog's lock, so that all its updates were retried together.
- Fix: a refusal leaves the catalog unchanged, so the handshake reports it without failing the update. The same load was answered in 1.0 to 4.2 s.
- Cost: none.
- Test: `NbdNegotiationTest.ClientIdsPerVolumeAreBounded`. The cluster script is not kept, because on shared CPUs the load of its set-up made
  the controller yield. Its set-up failed in 5 of 11 runs.
