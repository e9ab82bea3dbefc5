// What the load generator sends, and to which offsets.
#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace vdarray {

constexpr uint64_t kMaxSlotCount = uint64_t{1} << 31;  // Of a whole working set.

// What stays constant from the prefill to the verification.
struct Workload {
    uint32_t request_size = kBlockSize;
    uint64_t working_set_size = 64 * kMiB;
    double skew = 0.8;  // Volume i, from 1, has a share of the working set and the traffic proportional to i^-skew.
    bool is_sequential = false;
};

struct RequestMix {
    double read_share = 0;
    double zero_share = 0;
    double repeat_share = 0;  // Requests that address the same range as the previous one of their thread.
};

// A period of constant load.
struct LoadPhase {
    double rate = 0;           // Poisson arrivals per second. 0: closed loop.
    uint32_t queue_depth = 0;  // In a closed loop.
    Duration duration{};
    RequestMix mix;
    size_t active_volume_count = SIZE_MAX;  // Only the first volumes get requests.
};

// One volume's part of the working set: disjoint slots, each of one request's size. Slots below kBlockSize share
// blocks. The layout does not depend on a seed, so repeated runs overwrite the same data.
class VolumeLayout {
public:
    static Result<VolumeLayout> create(const Workload& workload, double share, uint64_t volume_size);

    uint64_t get_slot_count() const { return extent_count_ * slots_per_extent_; }
    uint64_t get_slot_offset(uint64_t slot) const;

private:
    uint32_t slot_size_ = 0;
    uint32_t slots_per_extent_ = 0;
    uint64_t extent_size_ = 0;
    uint64_t extent_count_ = 0;
    uint64_t stride_ = 0;  // Extent i lies at a pseudo-random one of the positions [i * stride_, (i + 1) * stride_).
};

// The shares sum to 1.
std::vector<double> compute_zipf_shares(size_t count, double skew);
// Returns the thread of each of the descending `shares`, such that all threads get nearly the same total.
std::vector<size_t> assign_threads(const std::vector<double>& shares, size_t thread_count);
// Returns each thread's part of `phase`. `slot_counts` has one list per thread, with one value per active volume. The
// rate, or the queue depth after one request per thread with an active volume, is divided in proportion to the slots.
Result<std::vector<LoadPhase>> divide_phase(const LoadPhase& phase,
                                            const std::vector<std::vector<uint64_t>>& slot_counts);

}  // namespace vdarray
