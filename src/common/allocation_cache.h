#pragma once

#include <array>

#include "common/types.h"

namespace vdarray {

// While it exists, its thread reuses the blocks that it freed last, which are still in the CPU's cache. mimalloc cycles
// through a whole page first, so beside streaming payloads nearly every allocation misses the cache. It serves
// `operator new` and Buffer, except in sanitizer builds. See journal/buffer-allocation.md.
class AllocationCache {
public:
    AllocationCache();
    AllocationCache(const AllocationCache&) = delete;
    ~AllocationCache();

    // For both, `size` is a multiple of 8, and of kBlockSize if it is larger. Blocks come from malloc.
    // Returns a block that was stored with the same `size`, or null.
    static void* take_block(size_t size);
    // Returns false if the caller must free `block`.
    static bool try_store_block(void* block, size_t size);

private:
    struct FreeBlock {
        FreeBlock* next = nullptr;
    };
    struct FreeList {
        FreeBlock* head = nullptr;
        size_t total_size = 0;
    };

    static constexpr size_t kWordSize = sizeof(FreeBlock);
    static constexpr size_t kMaxBlockSize = 256 * kKiB;

    // Returns null if the thread has no cache, or `size` is not cached.
    static FreeList* find_list(size_t size);

    std::array<FreeList, kBlockSize / kWordSize> small_lists_;
    std::array<FreeList, kMaxBlockSize / kBlockSize + 1> large_lists_;
};

}  // namespace vdarray
