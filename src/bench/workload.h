// What the load generator sends, and to which offsets.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "bench/database_mix.h"
#include "common/status.h"
#include "common/types.h"

namespace vdarray {

constexpr uint64_t kMaxSlotCount = uint64_t{1} << 31;  // Of a whole working set.
constexpr uint32_t kDatabaseSweepSize = 32 * kKiB;     // The request size of its prefill and verification.

// What stays constant from the prefill to the verification.
struct Workload {
    uint32_t request_size = kBlockSize;
    uint64_t working_set_size = 64 * kMiB;
    double skew = 0.8;  // Volume i, from 1, has a share of the working set and the traffic proportional to i^-skew.
    bool is_sequential = false;
    bool is_compressible = false;
    bool is_database = false;  // LoadPhase::database replaces request_size and is_sequential.

    uint32_t get_slot_size() const { return is_database ? kSectorSize : request_size; }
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
    DatabaseMix database;
    // If not 0, a bulk job also sends its volume's share of this rate, in place of the volume's own thread.
    double shared_rate = 0;
    std::set<size_t> idle_volumes;  // They get no requests. Indexes into the benchmark's list of volumes.
};

// One volume's part of the working set: disjoint slots, each of one request's size, or of a sector in a database mix.
// Slots below kBlockSize share blocks. The layout does not depend on a seed, so repeated runs overwrite the same data.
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
// Returns each thread's part of `phase`. `slot_counts` has each foreground thread's number of active slots. The rate,
// or the queue depth after one request per thread with such slots, is divided in proportion to them. The parts of
// `bulk_thread_count` further threads follow, among which the bulk jobs are divided.
Result<std::vector<LoadPhase>> divide_phase(const LoadPhase& phase, const std::vector<uint64_t>& slot_counts,
                                            size_t bulk_thread_count = 0);

}  // namespace vdarray
