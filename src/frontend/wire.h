// Conversions between bytes and the fixed-layout structs of the client protocols.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <string_view>

#include "common/checksum.h"

namespace vdarray {

// An unaligned integer in network byte order.
template <typename T>
class BigEndian {
public:
    constexpr BigEndian(T value = {}) : bytes_(std::bit_cast<Storage>(value)) { std::ranges::reverse(bytes_); }
    constexpr operator T() const {
        Storage reversed = bytes_;
        std::ranges::reverse(reversed);
        return std::bit_cast<T>(reversed);
    }

private:
    using Storage = std::array<uint8_t, sizeof(T)>;
    Storage bytes_;
};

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

}  // namespace vdarray
