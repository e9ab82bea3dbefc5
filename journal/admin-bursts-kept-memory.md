# A burst of admin requests kept a gigabyte of memory

- **Found by** an independent model tester, in the fix of [slow admin clients](slow-admin-clients.md). No release had that fix.
- **Symptom.** With 1,000 volumes, 100 concurrent clients of `/metrics` and `/v1/volumes` took a controller from 49 MB to 1.5 GB for good. Release 0.6 reached 201 MB.
- **Cause.** Each handler ran on the thread of its connection. The allocator gives each thread its own segments, and never returns
  memory to the kernel, so the peak of one request was kept once per open connection.
- **Fix.** Handlers run on 8 permanent threads, and those of requests without a token on 8 others. The same load reaches 226 MB.
- **Test.** `HttpServerDeathTest.HandlersRunOnAtMostEightThreads`.
- **Cost.** 16 idle threads per node, where release 0.6 had 8, and two thread switches per request.
