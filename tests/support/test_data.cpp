#include "support/test_data.h"

#include <algorithm>
#include <cstring>

#include "io/random.h"

namespace vdarray {

Buffer make_random_buffer(size_t size, uint64_t seed) {
    SeededRandom random(seed);
    Buffer buffer = Buffer::allocate(size);
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
        const uint64_t word = random.generate_uint64();
        std::memcpy(buffer.data() + offset, &word, std::min(sizeof(word), size - offset));
    }
    return buffer;
}

}  // namespace vdarray
