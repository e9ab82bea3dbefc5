# A long Range header ended a node

**Found by** a model developer's review of the code that outside data can reach.

**Symptom.** Under `ulimit -s unlimited`, one `GET /metrics` with a Range header of 8 KiB, and no token, killed the node.

**Cause.** The HTTP library matches that header with `std::regex`, which recurses for each character. That fits the usual stack of
8 MiB, but glibc gives threads 2 MiB if the limit is unlimited.

**Fix.** The admin port's threads get 32 MiB, whatever the limit.

**Cost.** Address space only.

**Test.** `test_a_long_range_header_does_not_overflow_a_small_stack`.
