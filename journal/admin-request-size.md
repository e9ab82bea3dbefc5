# The admin port buffered requests of any size

**Found by:** independent model testers of administration and of the I/O layer.

**Symptom:** A node's memory grew with an endless line or endless headers, without the token, and with a chunked body.

**Cause:** The limit of cpp-httplib 0.11 covers only `Content-Length`. The library also decompresses bodies without a
limit, and copies a response once per range of a `Range` header.

**Fix:** The library reads from a stream that ends after 64 KiB of head and 1 MiB of body. It offers no way to wrap its
own TLS stream, so that stream is an OpenSSL `BIO` chain. `Content-Encoding` is refused, and `Range` is ignored.

**Cost:** Compressed request bodies, which the manual never offered, no longer work.

**Test:** `tests/cluster/test_admin_limits.py`, `tests/reproductions/admin/admin_request_size_is_unlimited.py`,
`tests/reproductions/stress/admin_request_head_is_unbounded.py`.

**Failed attempts:** None.
