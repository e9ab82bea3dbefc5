#pragma once

#include <algorithm>
#include <mutex>

#include "store/pool_space.h"

namespace vdarray {

// The segments that a running job has started to write, or expects to. Thread-safe.
class JobSize {
public:
    void set_expected_bytes(uint64_t size) {
        const std::lock_guard lock(mutex_);
        expected_bytes_ = size;
    }
    void add_written_bytes(std::span<const size_t> drive_groups, uint64_t size) {
        const std::lock_guard lock(mutex_);
        written_bytes_.add_segment_bytes(drive_groups, size);
    }
    void add_to_usage(SpaceUsage& usage) const {
        const std::lock_guard lock(mutex_);
        usage.drive_group_bytes.add_bytes(written_bytes_);
        usage.stored_bytes += std::max(expected_bytes_, written_bytes_.get_total());
    }

private:
    mutable std::mutex mutex_;
    uint64_t expected_bytes_ = 0;
    DriveGroupBytes written_bytes_;
};

}  // namespace vdarray
