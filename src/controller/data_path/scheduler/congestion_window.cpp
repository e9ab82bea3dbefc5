#include "controller/data_path/scheduler/congestion_window.h"

#include <algorithm>

namespace vdarray {
namespace {

constexpr uint64_t kMaxSize = 4 * kMiB;
constexpr uint64_t kMaxSparseCost = 512 * kKiB;
constexpr int kTargetLatencyPercent = 115;
// Without a sparse flow for this long, there is no latency to protect.
constexpr Duration kSparseIdleTimeout = 100ms;
constexpr int kSamplesBelowPerSampleAbove = 19;  // At the 95th percentile.
constexpr int kGainDivisor = 16;

int64_t get_period_number(Instant time) { return time.time_since_epoch() / CongestionWindow::kPeriod; }

void update_percentile(Duration& estimate, Duration sample) {
    const Duration step = estimate / 2048;
    estimate += sample > estimate ? kSamplesBelowPerSampleAbove * step + 1ns : -step;
}

}  // namespace

void CongestionWindow::set_time(Instant now) {
    now_ = now;
    const int64_t elapsed_count = get_period_number(now) - period_number_;
    if (elapsed_count == 0) return;
    period_number_ += elapsed_count;
    for (OpenCost* cost : {&sparse_, &backlogged_}) cost->by_age = {0, elapsed_count == 1 ? cost->by_age[0] : 0};
}

bool CongestionWindow::has_room_for_sparse_flows() const { return sparse_.get_total() < kMaxSparseCost; }

// Backlogged flows may always have as much open as sparse ones. A busy volume that fell behind therefore catches up,
// even if the sparse flows alone keep the latency above its target.
uint64_t CongestionWindow::get_backlog_limit() const { return std::max(size_, mean_sparse_cost_ / 1); }

Instant CongestionWindow::get_backlog_start_time() const {
    return backlogged_.get_total() < get_backlog_limit() ? paced_start_time_ : Instant((period_number_ + 1) * kPeriod);
}

PieceCharge CongestionWindow::add_piece(FlowClass flow_class, uint32_t cost) {
    const PieceCharge charge{nullptr, now_, cost, flow_class, backlogged_.get_total() > 0};
    mean_sparse_cost_ = (63 * mean_sparse_cost_ + sparse_.get_total()) / 64;
    get_open_cost(flow_class).by_age[0] += cost;
    if (flow_class == FlowClass::kBacklogged) {
        // A window is spread over most of a round trip, so that no batch carries all of it.
        const Duration duration = mean_backlog_latency_ * 3 / 4;
        paced_start_time_ = std::max(paced_start_time_, now_ - duration / 8) +
                            duration * cost / static_cast<int64_t>(get_backlog_limit());
    }
    return charge;
}

void CongestionWindow::remove_piece(const PieceCharge& charge) {
    auto& costs = get_open_cost(charge.flow_class).by_age;
    const size_t age = period_number_ - get_period_number(charge.start_time);
    if (age < costs.size()) costs[age] -= charge.cost;
}

void CongestionWindow::record_latency(const PieceCharge& charge) {
    const Duration latency = now_ - charge.start_time;
    if (charge.flow_class == FlowClass::kBacklogged) {
        mean_backlog_latency_ += (std::min(latency, kPeriod) - mean_backlog_latency_) / kGainDivisor;
        if (now_ - sparse_completion_time_ > kSparseIdleTimeout) grow_if_used(charge.cost / kGainDivisor);
        return;
    }
    sparse_completion_time_ = now_;
    update_percentile(sparse_latency_, latency);
    if (!charge.was_backlog_open) update_percentile(unloaded_latency_, latency);
    unloaded_latency_ = std::min(unloaded_latency_, sparse_latency_);
    if (latency > unloaded_latency_ * kTargetLatencyPercent / 100) {
        size_ = std::max(min_size_, size_ - size_ / kGainDivisor);
    } else {
        grow_if_used(size_ / kGainDivisor / kSamplesBelowPerSampleAbove);
    }
}

// A window that is not in use has not been measured.
void CongestionWindow::grow_if_used(uint64_t increment) {
    if (2 * backlogged_.get_total() >= size_) size_ = std::min(size_ + increment, kMaxSize);
}

}  // namespace vdarray
