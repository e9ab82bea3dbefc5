#include "format/mirrored_object.h"

#include "common/checksum.h"

namespace vdarray {
namespace {

// Versions 1 and 2 differ from 3 in one bit, so from 3 on the checksum depends on the version.
uint32_t compute_checksum(const MirroredObjectHalf& half) {
    return compute_crc32c(half.payload) ^ (half.version >= 3 ? half.version : 0);
}

Result<MirroredObjectHalf> decode_half(const std::string& key, ByteSpan bytes) {
    Result<MirroredObjectHalf> half = decode<MirroredObjectHalf>(bytes);
    if (half.ok() && !is_supported_format_version(half->version)) {
        return make_error(StatusCode::kFailedPrecondition,
                          "object {} has format version {}, and this release reads up to {}", key, half->version,
                          kFormatVersion);
    }
    if (!half.ok() || compute_checksum(*half) != half->checksum) {
        return make_error(StatusCode::kDataLoss, "object {} is corrupt", key);
    }
    return half;
}

}  // namespace

Buffer encode_mirrored_object(Bytes payload) {
    MirroredObjectHalf half{.payload = std::move(payload)};
    half.checksum = compute_checksum(half);
    return Buffer::copy_from(encode(std::array{half, half}));
}

Result<MirroredObjectHalf> find_valid_half(const std::string& key, ByteSpan bytes) {
    const size_t half_size = bytes.size() / 2;
    Result<MirroredObjectHalf> first = decode_half(key, bytes.first(half_size));
    return first.ok() ? std::move(first) : decode_half(key, bytes.subspan(half_size));
}

}  // namespace vdarray
