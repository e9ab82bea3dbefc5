#include "controller/data_path/bulk_pacer.h"

namespace vdarray {
namespace {

constexpr Duration kCountingPeriod = 10ms;
// Small requests that arrive less often than this do not slow large ones.
constexpr Duration kMaxSmallRequestInterval = 500us;
constexpr Duration kPacedTimePerKiB = 6us;  // About 170 MB/s, which is a sixth of a worker's time.

}  // namespace

Instant BulkPacer::reserve_start_time(size_t piece_size) {
    const Instant now = executor_.get_time();
    if (now - count_start_time_ >= kCountingPeriod) {
        const Duration period = now - std::exchange(count_start_time_, now);
        is_pacing_ = std::exchange(small_request_count_, 0) >= static_cast<uint64_t>(period / kMaxSmallRequestInterval);
    }
    if (!is_pacing_) return now;
    const Instant start_time = std::max(now, next_start_time_);
    next_start_time_ = start_time + kPacedTimePerKiB * (piece_size / kKiB);
    if (start_time == now) return now;
    reserved_times_.push_back(start_time);
    if (!timer_.is_pending()) start_timer();
    return start_time;
}

void BulkPacer::start_timer() {
    timer_.start(reserved_times_.front(), [this] {
        reserved_times_.pop_front();
        if (!reserved_times_.empty()) start_timer();
        on_start_time_();
    });
}

}  // namespace vdarray
