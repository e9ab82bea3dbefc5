#pragma once

#include <atomic>
#include <utility>

#include "common/types.h"

namespace vdarray {

// A reference-counted range of bytes. Copies and slices share the bytes and may be released on any thread.
// Only the creator writes to the bytes, and only before it shares them.
class Buffer {
public:
    Buffer() = default;
    Buffer(const Buffer& other) : storage_(other.storage_), data_(other.data_), size_(other.size_) {
        if (storage_ != nullptr) storage_->reference_count.fetch_add(1, std::memory_order_relaxed);
    }
    Buffer(Buffer&& other) noexcept
        : storage_(std::exchange(other.storage_, nullptr)),
          data_(std::exchange(other.data_, nullptr)),
          size_(std::exchange(other.size_, 0)) {}
    Buffer& operator=(Buffer other) noexcept {
        std::swap(storage_, other.storage_);
        std::swap(data_, other.data_);
        std::swap(size_, other.size_);
        return *this;
    }
    ~Buffer() {
        if (storage_ != nullptr && storage_->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) {
            release_storage(storage_);
        }
    }

    // Returns uninitialized bytes. If `size` is at least kBlockSize, they are aligned to kBlockSize for O_DIRECT.
    static Buffer allocate(size_t size);
    static Buffer allocate_zeroed(size_t size);
    static Buffer copy_from(ByteSpan bytes);
    // Takes ownership of a result of mmap.
    static Buffer adopt_mapping(MutableByteSpan mapping);

    Buffer get_slice(size_t offset, size_t length) const;
    // Returns true if another buffer refers to the same allocation.
    bool is_shared() const { return storage_ != nullptr && storage_->reference_count.load() > 1; }

    // Call this if the kernel may read the allocation's pages after its release. They are then replaced, not reused.
    void forbid_reuse() const {
        if (storage_ != nullptr) storage_->is_reusable = false;
    }
    // Returns true if nothing else can observe a change to the allocation.
    bool is_reusable() const { return storage_ != nullptr && !is_shared() && storage_->is_reusable; }

    uint8_t* data() const { return data_; }
    size_t size() const { return size_; }
    bool empty() const { return size_ == 0; }
    uint8_t* begin() const { return data_; }
    uint8_t* end() const { return data_ + size_; }
    MutableByteSpan get_span() const { return {data_, size_}; }

private:
    struct Storage {
        std::atomic<uint32_t> reference_count{1};
        std::atomic<bool> is_reusable{true};
        bool is_mapping = false;
        uint8_t* bytes = nullptr;
        size_t size = 0;
    };
    static void release_storage(Storage* storage);

    Storage* storage_ = nullptr;
    uint8_t* data_ = nullptr;
    size_t size_ = 0;
};

}  // namespace vdarray
