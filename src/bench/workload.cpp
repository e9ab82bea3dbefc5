#include "bench/workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "io/random.h"

namespace vdarray {

Result<VolumeLayout> VolumeLayout::create(const Workload& workload, double share, uint64_t volume_size) {
    VolumeLayout layout;
    layout.slot_size_ = workload.request_size;
    layout.extent_size_ = round_up(workload.request_size, kBlockSize);
    layout.slots_per_extent_ = layout.extent_size_ / workload.request_size;
    const double extent_count = share * static_cast<double>(workload.working_set_size) / layout.extent_size_;
    layout.extent_count_ = std::max<uint64_t>(1, std::llround(extent_count));
    const uint64_t position_count = volume_size / layout.extent_size_;
    if (position_count < layout.extent_count_) {
        return make_error(StatusCode::kInvalidArgument,
                          "a volume of {} bytes cannot hold its {} bytes of the working set; lower --working-set",
                          volume_size, layout.extent_count_ * layout.extent_size_);
    }
    layout.stride_ = workload.is_sequential ? 1 : position_count / layout.extent_count_;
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

}  // namespace vdarray
