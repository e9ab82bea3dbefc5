#include "format/root_copy.h"

#include "common/checksum.h"
#include "common/codec.h"

namespace vdarray {
namespace {

struct RootCopyHalf {
    uint32_t version = kFormatVersion;
    uint32_t checksum = 0;
    Bytes root;

    // Versions 1 and 2 differ from 3 in one bit, so from 3 on the checksum depends on the version.
    uint32_t compute_checksum() const { return compute_crc32c(root) ^ (version >= 3 ? version : 0); }

    VDARRAY_FIELDS(version, checksum, root)
};

Result<Root> decode_half(const std::string& key, ByteSpan bytes) {
    const Result<RootCopyHalf> half = decode<RootCopyHalf>(bytes);
    if (half.ok() && !is_supported_format_version(half->version)) {
        return make_error(StatusCode::kFailedPrecondition,
                          "object {} has format version {}, and this release reads up to {}", key, half->version,
                          kFormatVersion);
    }
    if (!half.ok() || half->compute_checksum() != half->checksum) {
        return make_error(StatusCode::kDataLoss, "object {} is corrupt", key);
    }
    return decode<Root>(half->root, half->version);
}

}  // namespace

Buffer encode_root_copy(const Root& root) {
    RootCopyHalf half{.root = encode(root)};
    half.checksum = half.compute_checksum();
    return Buffer::copy_from(encode(std::array{half, half}));
}

Result<Root> decode_root_copy(const std::string& key, ByteSpan bytes) {
    const size_t half_size = bytes.size() / 2;
    const Result<Root> first = decode_half(key, bytes.first(half_size));
    return first.ok() ? first : decode_half(key, bytes.subspan(half_size));
}

}  // namespace vdarray
