// An encoded value with its format version and checksum, for the bucket.
#pragma once

#include "common/buffer.h"
#include "common/checksum.h"
#include "common/codec.h"

namespace vdarray {

struct CheckedObject {
    uint32_t version = kFormatVersion;
    uint32_t checksum = 0;
    Bytes value;

    // Versions 1 and 2 differ from 3 in one bit, so from 3 on the checksum depends on the version.
    uint32_t compute_checksum() const { return compute_crc32c(value) ^ (version >= 3 ? version : 0); }

    VDARRAY_FIELDS(version, checksum, value)
};

Buffer encode_checked_object(const auto& value) {
    CheckedObject object{.value = encode(value)};
    object.checksum = object.compute_checksum();
    return Buffer::copy_from(encode(object));
}

// `key` is for error messages.
template <typename T>
Result<T> decode_checked_object(const std::string& key, ByteSpan bytes) {
    const Result<CheckedObject> object = decode<CheckedObject>(bytes);
    if (object.ok() && !is_supported_format_version(object->version)) {
        return make_error(StatusCode::kFailedPrecondition,
                          "object {} has format version {}, and this release reads up to {}", key, object->version,
                          kFormatVersion);
    }
    if (!object.ok() || object->compute_checksum() != object->checksum) {
        return make_error(StatusCode::kDataLoss, "object {} is corrupt", key);
    }
    return decode<T>(object->value, object->version);
}

}  // namespace vdarray
