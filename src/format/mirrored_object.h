// An object of two identical halves, each with a format version and a checksum. See docs/formats/roots.md.
#pragma once

#include "common/buffer.h"
#include "common/codec.h"

namespace vdarray {

struct MirroredObjectHalf {
    uint32_t version = kFormatVersion;
    uint32_t checksum = 0;
    Bytes payload;

    VDARRAY_FIELDS(version, checksum, payload)
};

Buffer encode_mirrored_object(Bytes payload);
// Returns the first valid half. `key` is for error messages.
Result<MirroredObjectHalf> find_valid_half(const std::string& key, ByteSpan bytes);

template <typename T>
Result<T> decode_mirrored_object(const std::string& key, ByteSpan bytes) {
    const Result<MirroredObjectHalf> half = find_valid_half(key, bytes);
    RETURN_IF_ERROR(half.status());
    return decode<T>(half->payload, half->version);
}

}  // namespace vdarray
