# Deleted volumes slow every change of the catalog

- **Found by** an independent model tester. Open.
- **Measured.** On a `dev` array with 3 CPUs, `volume create` and `volume delete` together took 58 ms with few deleted volumes, and 124 ms at their limit of 2,048 (one run of 60 each).
- **Cause.** A deleted volume is an entry of the catalog, and each update copies, encodes and stores all of it. The profile is flat: no function has over 10%, and most are the codec's.
- **Why it is open.** It needs incremental updates of the catalog, which is a new format. `volume delete --purge` avoids it.
