#include "support/test_data.h"

#include <algorithm>
#include <cstring>
#include <vector>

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

Buffer join_buffers(std::span<const Buffer> buffers) {
    std::vector<uint8_t> bytes;
    for (const Buffer& buffer : buffers) bytes.insert(bytes.end(), buffer.begin(), buffer.end());
    return Buffer::copy_from(bytes);
}

}  // namespace vdarray
