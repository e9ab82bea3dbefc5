# A controller populated its heap before it listened

- **Found by** an independent model tester, on separate VMs.
- **Symptom.** The 7 GiB took 6 to 13 s on a new VM, so I/O resumed 10.1 s after a power cut.
- **Fix.** The allocator gets the range at once. 4 threads populate it from its start once the node runs, one huge page per call, because each call blocks `mmap` in other threads.
- **Result.** With 4 GiB on a warm host, the NBD port opened after 0.17 to 0.20 s instead of 0.58 to 0.61 s (three restarts each). It was not measured on a new VM.
- **Tests.** `HeapTest`.
- **Cost.** Requests in the first seconds after a start can take page faults.
