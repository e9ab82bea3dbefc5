# An error of the object store could take 1 MiB

- **Found by** a model developer, by reading.
- **Symptom.** An error document of UTF-8 continuation bytes was quoted whole. Each shard that waits for the bucket repeats the error in its
  controller's report, so by calculation about 16 of them exceed the asserted 16 MiB of a frame. That exit was not reproduced.
- **Cause.** The precision in `{:.256}` counts code points, and these bytes start none.
- **Fix.** The message is cut to 768 bytes, at no cost.
- **Test.** `S3ProtocolTest.ErrorDoesNotQuoteAnOversizedTextOfInvalidUtf8`, which gets 819,287 bytes without the fix.
