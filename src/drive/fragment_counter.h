#pragma once

#include <deque>

#include "drive/log_layout.h"

namespace vdarray {

// Counts the fragments in the ring of a log device, to within kSampleInterval, from the positions of a sample of them.
class FragmentCounter {
public:
    static constexpr uint64_t kSampleInterval = 1024;

    // `write_position` must not decrease from call to call. The fragment counts `weight` times, at most
    // kSampleInterval.
    void add_fragment(LogPosition write_position, uint64_t weight = 1) {
        added_count_ += weight;
        if (added_count_ % kSampleInterval < weight) sample_positions_.push_back(write_position);
    }
    void remove_fragments_before(LogPosition position) {
        sample_positions_.erase(sample_positions_.begin(), std::ranges::lower_bound(sample_positions_, position));
    }
    uint64_t get_count() const { return sample_positions_.size() * kSampleInterval; }
    // Returns the position from which the ring has its newest `count` fragments, or 0 if it has no more than that.
    LogPosition get_position_of_newest(uint64_t count) const {
        return count < get_count() ? sample_positions_.rbegin()[count / kSampleInterval] : 0;
    }

private:
    uint64_t added_count_ = 0;
    std::deque<LogPosition> sample_positions_;
};

}  // namespace vdarray
