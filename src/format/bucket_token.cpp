#include "format/bucket_token.h"

#include <algorithm>

namespace vdarray {
namespace {

constexpr std::string_view kTokenMagic = "VDATOKEN";
constexpr uint32_t kLastVersionWithoutMagic = 3;

// A duration above the maximum marked a token that was not recorded. Releases before 0.5 wrote a random one.
Result<BucketToken> decode_legacy_token(ByteSpan bytes) {
    Result<BucketToken> token = decode<BucketToken>(bytes, kLastVersionWithoutMagic);
    RETURN_IF_ERROR(token.status());
    token->is_recorded = token->upload_duration_ms <= BucketToken::kMaxUploadDurationMs;
    if (!token->is_recorded) token->upload_duration_ms = 0;
    return token;
}

}  // namespace

Bytes encode_bucket_token(const BucketToken& token) {
    Bytes bytes(kTokenMagic.begin(), kTokenMagic.end());
    Encoder encoder(bytes);
    encoder(kFormatVersion, token);
    return bytes;
}

Result<BucketToken> decode_bucket_token(ByteSpan bytes) {
    if (bytes.size() <= kTokenMagic.size() || !std::ranges::equal(bytes.first(kTokenMagic.size()), kTokenMagic))
        return decode_legacy_token(bytes);
    const uint8_t version = bytes[kTokenMagic.size()];
    if (!is_supported_format_version(version)) {
        return make_error(StatusCode::kFailedPrecondition,
                          "the bucket token has format version {}, and this release reads up to {}", version,
                          kFormatVersion);
    }
    Result<BucketToken> token = decode<BucketToken>(bytes.subspan(kTokenMagic.size() + 1), version);
    if (token.ok()) token->upload_duration_ms = std::min(token->upload_duration_ms, BucketToken::kMaxUploadDurationMs);
    return token;
}

}  // namespace vdarray
