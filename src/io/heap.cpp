#include "io/heap.h"

#include <sys/mman.h>

#include <future>
#include <vector>

#include "io/file_descriptor.h"

#ifdef VDARRAY_MIMALLOC
#include <mimalloc.h>
#endif

namespace vdarray {

#ifdef VDARRAY_MIMALLOC

void retain_freed_memory() { mi_option_disable(mi_option_allow_decommit); }

Status preallocate_heap(uint64_t size) {
    constexpr uint64_t kSegmentSize = 64 * kMiB;  // mimalloc takes memory in aligned units of this size.
    const size_t segment_count = size / kSegmentSize;
    if (segment_count == 0) return {};
    void* mapping =
        ::mmap(nullptr, (segment_count + 1) * kSegmentSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) return make_system_error(errno, "cannot preallocate {} bytes of memory", size);
    uint8_t* start = static_cast<uint8_t*>(mapping) + -reinterpret_cast<uintptr_t>(mapping) % kSegmentSize;
    ::madvise(start, segment_count * kSegmentSize, MADV_HUGEPAGE);
    RETURN_IF_ERROR(allocate_in_parallel(segment_count, [&](size_t index) {
        if (::madvise(start + index * kSegmentSize, kSegmentSize, MADV_POPULATE_WRITE) == 0) return Status();
        return make_system_error(errno, "cannot preallocate {} bytes of memory", size);
    }));
    mi_manage_os_memory(start, segment_count * kSegmentSize, /*is_committed=*/true, /*is_large=*/false,
                        /*is_zero=*/true, /*numa_node=*/-1);
    return {};
}

#else

void retain_freed_memory() {}

Status preallocate_heap(uint64_t /*size*/) { return {}; }

#endif

Status allocate_in_parallel(size_t count, const std::function<Status(size_t index)>& allocate) {
    constexpr size_t kThreadCount = 16;
    std::vector<std::future<Status>> results;
    results.reserve(kThreadCount);
    for (size_t first_index = 0; first_index < std::min(count, kThreadCount); ++first_index) {
        results.push_back(std::async(std::launch::async, [&, first_index] {
            for (size_t index = first_index; index < count; index += kThreadCount) RETURN_IF_ERROR(allocate(index));
            return Status();
        }));
    }
    Status status;
    for (std::future<Status>& result : results) status.Update(result.get());
    return status;
}

}  // namespace vdarray
