#include "controller/data_path/scheduler/congestion_window.h"

#include <algorithm>

#include "controller/data_path/split_read.h"

namespace vdarray {
namespace {

constexpr uint64_t kMaxSparseCost = 512 * kKiB;
constexpr Duration kOverloadWaitingTime = 100ms;
constexpr uint64_t kOverloadSize = 1 * kMiB;
constexpr Duration kOverloadDuration = 500ms;  // Long enough to empty the queue.
constexpr uint64_t kSizePerSparsePiece = 2 * kBlockSize;
constexpr int kGainDivisor = 16;

int64_t get_period_number(Instant time) { return time.time_since_epoch() / CongestionWindow::kPeriod; }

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
    return std::max({std::min(size_, max_size_), proportional_size_ * kBlockSize / mean_backlog_cost_,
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
        backlog_size_ += cost;
        peak_backlog_size_ = std::max(peak_backlog_size_, backlog_size_);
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
    if (charge.flow_class == FlowClass::kBacklogged) backlog_size_ -= charge.cost;
    auto& costs = get_open_cost(charge.flow_class).by_age;
    const size_t age = period_number_ - get_period_number(charge.start_time);
    if (age >= costs.size()) return;
    costs[age] -= charge.cost;
    sparse_counts_.by_age[age] -= charge.flow_class == FlowClass::kSparse;
}

void CongestionWindow::record_backlog_latency(const PieceCharge& charge) {
    mean_backlog_latency_ += (std::min(now_ - charge.start_time, kPeriod) - mean_backlog_latency_) / kGainDivisor;
    if (size_ < max_size_ && 2 * backlogged_.get_total() >= size_) size_ += charge.cost / kGainDivisor;
}

}  // namespace vdarray
