#include "bench/workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "io/random.h"

namespace vdarray {

Result<VolumeLayout> VolumeLayout::create(const Workload& workload, double share, uint64_t volume_size) {
    constexpr uint64_t kDatabaseExtentSize =
        8 * uint64_t{kDatabaseSweepSize};  // Holds a log and pages at any log share.
    VolumeLayout layout;
    layout.slot_size_ = workload.get_slot_size();
    layout.extent_size_ = workload.is_database ? kDatabaseExtentSize : round_up(workload.request_size, kBlockSize);
    layout.slots_per_extent_ = layout.extent_size_ / layout.slot_size_;
    const double extent_count = share * static_cast<double>(workload.working_set_size) / layout.extent_size_;
    layout.extent_count_ = std::max<uint64_t>(1, std::llround(extent_count));
    const uint64_t position_count = volume_size / layout.extent_size_;
    if (position_count < layout.extent_count_) {
        return make_error(StatusCode::kInvalidArgument,
                          "a volume of {} bytes cannot hold its {} bytes of the working set; lower --working-set",
                          volume_size, layout.extent_count_ * layout.extent_size_);
    }
    layout.stride_ = workload.is_sequential || workload.is_database ? 1 : position_count / layout.extent_count_;
    return layout;
}

uint64_t VolumeLayout::get_slot_offset(uint64_t slot) const {
    const uint64_t extent = slot / slots_per_extent_;
    const uint64_t position = extent * stride_ + SeededRandom(extent).generate_below(stride_);
    return position * extent_size_ + slot % slots_per_extent_ * slot_size_;
}

std::vector<double> compute_zipf_shares(size_t count, double skew) {
    std::vector<double> shares;
    shares.reserve(count);
    for (size_t rank = 1; rank <= count; ++rank) shares.push_back(std::pow(rank, -skew));
    const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
    for (double& share : shares) share /= total;
    return shares;
}

std::vector<size_t> assign_threads(const std::vector<double>& shares, size_t thread_count) {
    std::vector<double> totals(thread_count);
    std::vector<size_t> threads;
    threads.reserve(shares.size());
    for (const double share : shares) {
        threads.push_back(std::ranges::min_element(totals) - totals.begin());
        totals[threads.back()] += share;
    }
    return threads;
}

Result<std::vector<LoadPhase>> divide_phase(const LoadPhase& phase, const std::vector<uint64_t>& slot_counts,
                                            size_t bulk_thread_count) {
    const double total_slot_count = std::accumulate(slot_counts.begin(), slot_counts.end(), 0.0);
    if (total_slot_count == 0) return absl::FailedPreconditionError("--active-owner selects no volume");
    const uint32_t active_thread_count = slot_counts.size() - std::ranges::count(slot_counts, 0);
    if (phase.rate == 0 && phase.queue_depth < active_thread_count) {
        return make_error(StatusCode::kInvalidArgument,
                          "--queue-depth {} is less than one request for each of {} threads; lower --active-volumes",
                          phase.queue_depth, active_thread_count);
    }
    const double shared_depth = phase.rate > 0 ? 0 : phase.queue_depth - active_thread_count;
    LoadPhase idle_part = phase;
    idle_part.rate = 0;
    idle_part.database.checkpoints.concurrent_count = idle_part.database.backups.concurrent_count = 0;
    std::vector<LoadPhase> parts(slot_counts.size() + bulk_thread_count, idle_part);
    double cumulative_share = 0;
    for (size_t index = 0; index < slot_counts.size(); ++index) {
        const double share = slot_counts[index] / total_slot_count;
        const auto assigned_depth = std::lround(shared_depth * cumulative_share);
        cumulative_share += share;
        parts[index].rate = phase.rate * share;
        parts[index].queue_depth = 1 + std::lround(shared_depth * cumulative_share) - assigned_depth;
    }
    size_t job_count = 0;
    for (const auto jobs : {&DatabaseMix::checkpoints, &DatabaseMix::backups}) {
        for (uint32_t index = 0; bulk_thread_count > 0 && index < (phase.database.*jobs).concurrent_count; ++index) {
            ++(parts[slot_counts.size() + job_count++ % bulk_thread_count].database.*jobs).concurrent_count;
        }
    }
    return parts;
}

}  // namespace vdarray
