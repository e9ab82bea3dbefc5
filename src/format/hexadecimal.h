#pragma once

#include <charconv>
#include <string_view>

namespace vdarray {

// Parses the 2 * sizeof(Integer) digits of `text` at `offset`, up to the first invalid one.
template <typename Integer>
Integer parse_hexadecimal(std::string_view text, size_t offset) {
    Integer value = 0;
    std::from_chars(&text[offset], &text[offset] + 2 * sizeof(Integer), value, 16);
    return value;
}

}  // namespace vdarray
