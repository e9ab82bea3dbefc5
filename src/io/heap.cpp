#include "io/heap.h"

#include <sys/mman.h>

#include "io/file_descriptor.h"
#include "io/parallel_allocation.h"

#ifdef VDARRAY_MIMALLOC
#include <mimalloc.h>
#endif

namespace vdarray {

#ifdef VDARRAY_MIMALLOC

void retain_freed_memory() { mi_option_disable(mi_option_allow_decommit); }

Result<MutableByteSpan> reserve_heap(uint64_t size) {
    constexpr uint64_t kSegmentSize = 64 * kMiB;  // mimalloc takes memory in aligned units of this size.
    const size_t segment_count = size / kSegmentSize;
    if (segment_count == 0) return MutableByteSpan();
    void* mapping =
        ::mmap(nullptr, (segment_count + 1) * kSegmentSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) return make_system_error(errno, "cannot preallocate {} bytes of memory", size);
    uint8_t* start = static_cast<uint8_t*>(mapping) + -reinterpret_cast<uintptr_t>(mapping) % kSegmentSize;
    ::madvise(start, segment_count * kSegmentSize, MADV_HUGEPAGE);
    mi_manage_os_memory(start, segment_count * kSegmentSize, /*is_committed=*/true, /*is_large=*/false,
                        /*is_zero=*/true, /*numa_node=*/-1);
    return MutableByteSpan(start, segment_count * kSegmentSize);
}

#else

void retain_freed_memory() {}

Result<MutableByteSpan> reserve_heap(uint64_t /*size*/) { return MutableByteSpan(); }

#endif

Status populate_heap(MutableByteSpan heap) {
    // Each call holds the address space's lock, for which any mmap of another thread waits.
    constexpr size_t kHugePageSize = 2 * kMiB;
    constexpr size_t kThreadCount = 4;
    const auto populate_page = [heap](size_t index) {
        if (::madvise(&heap[index * kHugePageSize], kHugePageSize, MADV_POPULATE_WRITE) == 0) return Status();
        return make_system_error(errno, "cannot preallocate {} bytes of memory", heap.size());
    };
    return allocate_in_parallel(heap.size() / kHugePageSize, populate_page, kThreadCount);
}

Status preallocate_heap(uint64_t size) {
    const Result<MutableByteSpan> heap = reserve_heap(size);
    return heap.ok() ? populate_heap(*heap) : heap.status();
}

}  // namespace vdarray
