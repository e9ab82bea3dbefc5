#pragma once

#include <isa-l/crc.h>

#include "common/types.h"

namespace vdarray {

// Returns the CRC32C of `bytes`. Pass the result for the preceding bytes as `previous` to continue a checksum.
inline uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous = 0) {
    return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~previous);
}

template <typename T>
ByteSpan get_object_bytes(const T& object) {
    static_assert(std::has_unique_object_representations_v<T>, "T must have no padding");
    return {reinterpret_cast<const uint8_t*>(&object), sizeof(T)};
}

}  // namespace vdarray
