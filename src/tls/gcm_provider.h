#pragma once

#include <openssl/types.h>

namespace vdarray {

// The property query that selects the ciphers of get_tls_library.
constexpr const char* kPreferredCipherQuery = "?provider=vdarray";

// Returns a library context with OpenSSL's algorithms and, on a CPU with vector AES instructions, the AES-GCM of
// Intel's IPsec library. OpenSSL 3.0 does not use those instructions, and takes 3.5 times as long (journal/tls.md).
OSSL_LIB_CTX* get_tls_library();

}  // namespace vdarray
