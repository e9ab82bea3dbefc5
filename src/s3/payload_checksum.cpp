#include "s3/payload_checksum.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <openssl/evp.h>

#include <array>

#include "common/checksum.h"

namespace vdarray {

std::string compute_crc32c_header(ByteSpan body) {
    const uint32_t big_endian_checksum = __builtin_bswap32(compute_crc32c(body));
    return absl::Base64Escape({reinterpret_cast<const char*>(&big_endian_checksum), sizeof(big_endian_checksum)});
}

std::string compute_content_md5(ByteSpan body) {
    std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
    unsigned size = 0;
    EVP_Digest(body.data(), body.size(), digest.data(), &size, EVP_md5(), nullptr);
    return absl::Base64Escape({reinterpret_cast<const char*>(digest.data()), size});
}

bool is_checksum_unsupported(const Status& status) {
    const auto has_text = [&](const char* text) { return absl::StrContains(status.message(), text); };
    return has_text("HTTP 501 NotImplemented") || has_text("HTTP 400 InvalidArgument") ||
           has_text("HTTP 400 InvalidRequest");
}

}  // namespace vdarray
