#pragma once

#include "drive/slots/extent_set.h"
#include "io/async_file.h"
#include "io/semaphore.h"

namespace vdarray {

// The free space of a slot file. Takes space from the file system ahead of demand, and returns it when idle.
class SlotAllocator {
public:
    // `free_space` is the unused part of the data areas below `file_size`. Space below `retained_size` is not returned.
    SlotAllocator(AsyncFile file, uint64_t file_size, ExtentSet free_space, uint64_t retained_size);

    // Returns extents of `size` bytes in total, which is a multiple of kBlockSize.
    Task<Result<std::vector<Extent>>> allocate_extents(uint64_t size);
    void free_extents(std::span<const Extent> extents);
    // Fails from the first time that the file is shorter than its allocated space. Must precede each write, because
    // that can extend the file again.
    Status check_file_size();
    void record_write() { is_in_demand_ = true; }
    // Punches holes in the free space if no write was recorded since the previous call, until one is.
    Task<> release_idle_space();
    // Punches holes in all the space that is free now and stays so, the retained part included.
    Task<Status> release_all_space();

private:
    Task<Status> fill_holes(uint64_t size);
    Task<Status> punch_extent(Extent extent);

    const AsyncFile file_;
    const uint64_t retained_size_;
    ExtentSet free_space_;  // Has blocks in the file system, unless an earlier process punched it.
    ExtentSet holes_;       // Extends beyond the end of the file, to the end of its last region.
    size_t region_count_;
    uint64_t min_file_size_;
    bool is_truncated_ = false;
    uint64_t filled_size_ = 0;  // Since the allocator was last idle.
    bool is_in_demand_ = true;
    Semaphore growth_{1};
};

}  // namespace vdarray
