// Sets how many bytes of backlog a worker may have open, from the queueing delay of sparse pieces.
//
// The workers of a controller share its log stream and its drives, so a backlog on one delays commits on all. Each
// worker derives a limit from its own sparse pieces, and the lowest one applies to all. See
// journal/delay-control-across-workers.md.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "common/bytes.h"
#include "controller/data_path/scheduler/piece_charge.h"

namespace vdarray {

using BacklogSizes = std::array<uint64_t, 2>;  // In bytes, by FlowKey::is_mutation.

// A written byte is sent 2.5 times, and is flushed later.
constexpr BacklogSizes kMinBacklogLimits{256 * kKiB, 64 * kKiB};
constexpr uint64_t kMaxBacklogLimit = 4 * kMiB;

// Written by one worker, and read by the others. The fields need not be consistent with each other.
struct alignas(kCacheLineSize) DelayReport {
    std::atomic<Instant> time{Instant::min()};
    std::atomic<Instant> sparse_completion_time{Instant::min()};
    std::array<std::atomic<uint64_t>, 2> limits{};
    std::array<std::atomic<uint64_t>, 2> open_sizes{};
};

class DelayController {
public:
    using Reports = std::vector<DelayReport>;  // By worker.

    DelayController(std::shared_ptr<Reports> reports, size_t worker_index)
        : reports_(std::move(reports)), worker_index_(worker_index) {}

    // Call for each successful sparse piece.
    void record_latency(Instant start_time, Instant now);
    bool is_update_due(Instant now) const { return now >= update_time_ + kUpdateInterval; }
    // `open_sizes` is the most that this worker's backlogged flows have had open since the last update. Returns their
    // limits.
    BacklogSizes update_limits(const BacklogSizes& open_sizes, Instant now);

private:
    static constexpr Duration kUpdateInterval = 1ms;

    void update_baseline(Duration latency);
    double compute_limit_factor(Instant now) const;

    const std::shared_ptr<Reports> reports_;
    const size_t worker_index_;
    BacklogSizes limits_{2 * kMinBacklogLimits[0], 2 * kMinBacklogLimits[1]};  // From this worker's sparse pieces.
    Instant update_time_;
    Instant sparse_completion_time_ = Instant::min();  // Of the last update with samples.
    // Since the last update.
    uint32_t sample_count_ = 0;
    uint32_t late_sample_count_ = 0;

    // The baseline is the latency of pieces that start while no worker has more than the minimum backlog open.
    Instant baseline_start_time_;  // Instant::max() while the backlog is larger.
    int64_t baseline_sample_count_ = 1;
    Duration baseline_mean_ = 500us;
    Duration baseline_deviation_{};
};

}  // namespace vdarray
