# A TLS connection never updated its sending key

- **Found by** an independent model tester, by reading.
- **Symptom.** One NBD connection could send more than the 2^24.5 records that RFC 8446 allows for an AES-GCM key.
- **Cause.** Nothing called `SSL_key_update`.
- **Fix.** `TlsStream` updates its key after every 2^20 records, for NBD and the object store. TLS 1.2 has no such message.
- **Test.** `TlsStreamTest.SendingKeyIsUpdatedAfterItsRecordLimit`.
- **Cost.** A counter per TLS record.
