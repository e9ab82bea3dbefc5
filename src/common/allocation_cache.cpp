#include "common/allocation_cache.h"

#include <atomic>
#include <bit>
#include <cstdlib>
#include <mutex>
#include <new>
#include <utility>

#ifdef VDARRAY_MIMALLOC
#include <mimalloc.h>
#endif

namespace vdarray {
namespace {

constexpr size_t kMaxSmallListSize = 64 * kKiB;
constexpr size_t kMaxLargeListSize = 1 * kMiB;

constinit thread_local AllocationCache* current_cache = nullptr;

// Free blocks of one size, for any thread. mimalloc would keep them for the thread that allocated them, so the resident
// size would be the sum of the threads' peaks.
class SharedBlockStack {
public:
    // Takes no lock, because a background thread can be preempted for milliseconds.
    void push_block(void* block) {
        Node* node = new (block) Node{head_.load()};
        while (!head_.compare_exchange_weak(node->next, node)) {
        }
    }
    void* pop_block() {
        const std::scoped_lock lock(pop_mutex_);  // Otherwise `node` could be popped and pushed again meanwhile.
        Node* node = head_.load();
        while (node != nullptr && !head_.compare_exchange_weak(node, node->next)) {
        }
        return node;
    }

private:
    struct Node {
        Node* next = nullptr;
    };

    std::atomic<Node*> head_ = nullptr;
    std::mutex pop_mutex_;
};

// Returns null unless `size` is that of a write buffer's slab, or of a larger strip with its trailer.
SharedBlockStack* find_shared_stack(size_t size) {
    constexpr size_t kSlabSize = 256 * kKiB;
    static constinit std::array<SharedBlockStack, 64> stacks;
    if (size < kSlabSize || current_cache == nullptr) return nullptr;
    if (size == kSlabSize) return &stacks.front();
    return std::has_single_bit(size - kBlockSize) ? &stacks[std::countr_zero(size - kBlockSize)] : nullptr;
}

}  // namespace

AllocationCache::AllocationCache() {
#ifdef VDARRAY_MIMALLOC
    current_cache = this;
#endif
}

AllocationCache::~AllocationCache() {
    current_cache = nullptr;
    for (const auto lists : {std::span<FreeList>(small_lists_), std::span<FreeList>(large_lists_)}) {
        for (FreeList& list : lists) {
            while (list.head != nullptr) std::free(std::exchange(list.head, list.head->next));
        }
    }
}

AllocationCache::FreeList* AllocationCache::find_list(size_t size) {
    if (current_cache == nullptr || size == 0 || size > kMaxBlockSize) return nullptr;
    return size < kBlockSize ? &current_cache->small_lists_[size / kWordSize]
                             : &current_cache->large_lists_[size / kBlockSize];
}

void* AllocationCache::take_block(size_t size) {
    FreeList* list = find_list(size);
    if (list == nullptr || list->head == nullptr) {
        SharedBlockStack* stack = find_shared_stack(size);
        return stack != nullptr ? stack->pop_block() : nullptr;
    }
    list->total_size -= size;
    __builtin_prefetch(list->head->next);  // Payloads can have evicted it since it was freed.
    return std::exchange(list->head, list->head->next);
}

bool AllocationCache::try_store_block(void* block, size_t size) {
    FreeList* list = find_list(size);
    if (list == nullptr || list->total_size >= (size < kBlockSize ? kMaxSmallListSize : kMaxLargeListSize)) {
        SharedBlockStack* stack = find_shared_stack(size);
        if (stack != nullptr) stack->push_block(block);
        return stack != nullptr;
    }
    list->total_size += size;
    list->head = new (block) FreeBlock{list->head};
    return true;
}

}  // namespace vdarray

#ifdef VDARRAY_MIMALLOC

namespace {

// Returns 0, which is not cached, for the sizes whose lists hold the aligned blocks of Buffer.
size_t get_object_block_size(size_t size) {
    return size <= vdarray::kBlockSize - sizeof(void*) ? vdarray::round_up(size, sizeof(void*)) : 0;
}

}  // namespace

// The other overloads are mimalloc's. Its blocks are whole words, so any of them can enter the cache.
void* operator new(size_t size) {
    void* block = vdarray::AllocationCache::take_block(get_object_block_size(size));
    return block != nullptr ? block : mi_new(size);
}

void operator delete(void* block) noexcept { mi_free(block); }

void operator delete(void* block, size_t size) noexcept {
    if (block != nullptr && !vdarray::AllocationCache::try_store_block(block, get_object_block_size(size))) {
        mi_free(block);
    }
}

#endif
