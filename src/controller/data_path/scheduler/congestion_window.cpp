#include "controller/data_path/scheduler/congestion_window.h"

#include <algorithm>

#include "controller/data_path/split_read.h"

namespace vdarray {
namespace {

constexpr uint64_t kMaxSize = 4 * kMiB;
constexpr uint64_t kMaxSparseCost = 512 * kKiB;
constexpr int kTargetLatencyPercent = 140;
// Without a sparse flow for this long, there is no latency to protect.
constexpr Duration kSparseIdleTimeout = 100ms;
constexpr Duration kOverloadWaitingTime = 100ms;
constexpr uint64_t kOverloadSize = 1 * kMiB;
constexpr Duration kOverloadDuration = 500ms;  // Long enough to empty the queue.
constexpr uint64_t kSizePerSparsePiece = 2 * kBlockSize;
constexpr int kSamplesBelowPerSampleAbove = 19;  // At the 95th percentile.
constexpr int kGainDivisor = 16;

int64_t get_period_number(Instant time) { return time.time_since_epoch() / CongestionWindow::kPeriod; }

void update_median(Duration& estimate, Duration sample) {
    estimate += sample > estimate ? estimate / 256 + 1ns : -estimate / 256;
}

}  // namespace

void CongestionWindow::set_time(Instant now) {
    now_ = now;
    const int64_t elapsed_count = get_period_number(now) - period_number_;
    if (elapsed_count == 0) return;
    period_number_ += elapsed_count;
    for (OpenCost* cost : {&sparse_, &backlogged_, &sparse_counts_})
        cost->by_age = {0, elapsed_count == 1 ? cost->by_age[0] : 0};
}

bool CongestionWindow::has_room_for_sparse_flows() const { return sparse_.get_total() < kMaxSparseCost; }

void CongestionWindow::record_waiting_time(Duration duration) {
    if (duration > kOverloadWaitingTime) overload_end_time_ = now_ + kOverloadDuration;
}

// The lower bounds let busy volumes of small requests catch up, even if the latency stays above its target. The second
// falls with the size of the pieces, so that bulk transfers yield in an overload.
uint64_t CongestionWindow::get_backlog_limit() const {
    return std::max({size_, min_piece_count_ * mean_backlog_cost_, proportional_size_ * kBlockSize / mean_backlog_cost_,
                     is_overloaded() ? kOverloadSize : 0});
}

Instant CongestionWindow::get_backlog_start_time() const {
    return backlogged_.get_total() < get_backlog_limit() ? paced_start_time_ : Instant((period_number_ + 1) * kPeriod);
}

PieceCharge CongestionWindow::add_piece(FlowClass flow_class, uint32_t cost) {
    const PieceCharge charge{nullptr, now_, cost, flow_class};
    sparse_counts_.by_age[0] += flow_class == FlowClass::kSparse;
    const uint64_t size = sparse_counts_.get_total() * kSizePerSparsePiece;
    proportional_size_ = (63 * proportional_size_ + size) / 64;
    get_open_cost(flow_class).by_age[0] += cost;
    if (flow_class == FlowClass::kBacklogged) {
        mean_backlog_cost_ =
            ((kGainDivisor - 1) * mean_backlog_cost_ + std::min<uint64_t>(cost, kReadPieceSize)) / kGainDivisor;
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
    if (age >= costs.size()) return;
    costs[age] -= charge.cost;
    sparse_counts_.by_age[age] -= charge.flow_class == FlowClass::kSparse;
}

void CongestionWindow::record_latency(const PieceCharge& charge) {
    const Duration latency = now_ - charge.start_time;
    if (charge.flow_class == FlowClass::kBacklogged) {
        mean_backlog_latency_ += (std::min(latency, kPeriod) - mean_backlog_latency_) / kGainDivisor;
        if (now_ - sparse_completion_time_ > kSparseIdleTimeout) grow_if_used(charge.cost / kGainDivisor);
        return;
    }
    sparse_completion_time_ = now_;
    update_median(sparse_latency_, latency);
    if (!charge.was_backlog_open) update_median(unloaded_latency_, latency);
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
