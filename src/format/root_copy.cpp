#include "format/root_copy.h"

#include "common/checksum.h"
#include "common/codec.h"

namespace vdarray {
namespace {

struct RootCopyHalf {
    uint32_t version = kFormatVersion;
    uint32_t checksum = 0;  // CRC32C of `root`.
    Bytes root;

    VDARRAY_FIELDS(version, checksum, root)
};

Result<Root> decode_half(const std::string& key, ByteSpan bytes) {
    const Result<RootCopyHalf> half = decode<RootCopyHalf>(bytes);
    if (half.ok() && !is_supported_format_version(half->version)) {
        return make_error(StatusCode::kFailedPrecondition,
                          "object {} has format version {}, and this release reads up to {}", key, half->version,
                          kFormatVersion);
    }
    if (!half.ok() || compute_crc32c(half->root) != half->checksum) {
        return make_error(StatusCode::kDataLoss, "object {} is corrupt", key);
    }
    return decode<Root>(half->root, half->version);
}

}  // namespace

Buffer encode_root_copy(const Root& root) {
    RootCopyHalf half{.root = encode(root)};
    half.checksum = compute_crc32c(half.root);
    return Buffer::copy_from(encode(std::array{half, half}));
}

Result<Root> decode_root_copy(const std::string& key, ByteSpan bytes) {
    const size_t half_size = bytes.size() / 2;
    const Result<Root> first = decode_half(key, bytes.first(half_size));
    return first.ok() ? first : decode_half(key, bytes.subspan(half_size));
}

}  // namespace vdarray
