#include "io/staging_pool.h"

#include <cstring>

#include "common/bytes.h"

namespace vdarray {
namespace {

constexpr size_t kBufferSize = 72 * kKiB;
constexpr size_t kMaxBufferCount = 32;
constexpr size_t kMinStringCopySize = 1 * kKiB;

// memcpy uses vector stores at these sizes, which read each destination line first.
void copy_bytes(void* destination, const void* source, size_t size) {
    if (size < kMinStringCopySize) {
        std::memcpy(destination, source, size);
    } else {
        asm volatile("rep movsb" : "+D"(destination), "+S"(source), "+c"(size) : : "memory");
    }
}

}  // namespace

std::shared_ptr<const Buffer> StagingPool::stage_output(std::vector<iovec>& vectors) {
    size_t total_size = 0;
    for (const iovec& vector : vectors) total_size += vector.iov_len;
    if (vectors.size() < 2 || total_size > kBufferSize - kCacheLineSize) return nullptr;
    std::shared_ptr<const Buffer> buffer = take_buffer();
    if (!buffer) return nullptr;

    // The second vector is usually the payload after a header. Its copy gets the same offset within a cache line.
    const size_t padding = (reinterpret_cast<uintptr_t>(vectors[1].iov_base) - vectors[0].iov_len) % kCacheLineSize;
    uint8_t* destination = buffer->data() + padding;
    for (const iovec& vector : vectors) {
        copy_bytes(destination, vector.iov_base, vector.iov_len);
        destination += vector.iov_len;
    }
    vectors.assign(1, {buffer->data() + padding, total_size});
    return buffer;
}

std::shared_ptr<const Buffer> StagingPool::take_buffer() {
    for (const std::shared_ptr<const Buffer>& buffer : buffers_) {
        if (buffer.use_count() == 1) return buffer;
    }
    if (buffers_.size() == kMaxBufferCount) return nullptr;
    return buffers_.emplace_back(std::make_shared<const Buffer>(Buffer::allocate(kBufferSize)));
}

}  // namespace vdarray
