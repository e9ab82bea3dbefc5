// Conversions between bytes and text or fixed-layout structs.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <string_view>

#include "common/types.h"

namespace vdarray {

constexpr size_t kCacheLineSize = 64;

template <typename T>
ByteSpan get_object_bytes(const T& object) {
    static_assert(std::has_unique_object_representations_v<T>, "T must have no padding");
    return {reinterpret_cast<const uint8_t*>(&object), sizeof(T)};
}

// Reads a T from the start of `bytes`. Members beyond the end of `bytes` are zero.
template <typename T>
T load_object(ByteSpan bytes) {
    std::array<uint8_t, sizeof(T)> storage{};
    std::copy_n(bytes.data(), std::min(bytes.size(), sizeof(T)), storage.data());
    return std::bit_cast<T>(storage);
}

inline ByteSpan get_text_bytes(std::string_view text) {
    return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view get_bytes_as_text(ByteSpan bytes) {
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Starts to load `bytes` into this CPU's second-level cache.
inline void prefetch_bytes(ByteSpan bytes) {
    for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) {
        __builtin_prefetch(bytes.data() + offset, /*rw=*/0, /*locality=*/2);
    }
}

}  // namespace vdarray
