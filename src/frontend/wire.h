// What the fixed-layout structs of the client protocols are built from.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "common/bytes.h"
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

}  // namespace vdarray
