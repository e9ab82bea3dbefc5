#pragma once

#include "format/strip.h"

namespace vdarray {

struct IndexedStrip {
    size_t strip_index = 0;
    Buffer bytes;  // In the stored form.
};

// Returns the stored form of strip `key`. `siblings` are as many valid strips of its segment as that has data strips.
Buffer rebuild_strip(const StripKey& key, std::span<const IndexedStrip> siblings);

}  // namespace vdarray
