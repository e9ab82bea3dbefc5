#include "controller/data_path/admission_queue.h"

#include <cmath>

namespace vdarray {
namespace {

// The limit halves at equal steps of backpressure, so the control loop has the same gain at every rate.
constexpr double kMaxBytesPerSecond = 1e9;
constexpr double kRateHalvingCount = 13;
// A volume may be this far ahead of its rate limit, so that random arrivals below the limit do not wait.
constexpr Duration kBurstDuration = 20ms;
constexpr Duration kMaxPieceDelay = 50ms;
constexpr Duration kThrottledRetryInterval = 250us;
constexpr Duration kStalledRetryInterval = 5ms;

Duration get_piece_delay(const Piece& piece, double backpressure) {
    const std::chrono::duration<double> delay(std::max<size_t>(piece.request.data.size(), kSectorSize) /
                                              (kMaxBytesPerSecond * std::exp2(-kRateHalvingCount * backpressure)));
    return std::min(std::chrono::duration_cast<Duration>(delay), kMaxPieceDelay);
}

}  // namespace

double compute_limiting_backpressure(double bytes_per_second) {
    return std::clamp(std::log2(kMaxBytesPerSecond / bytes_per_second) / kRateHalvingCount, 0.0, 1.0);
}

void AdmissionQueue::submit(Piece piece) {
    const double backpressure = listener_.get_backpressure();
    if (backpressure == 0 && waiting_volumes_.empty()) {
        if (!volumes_.empty()) volumes_.clear();
        if (listener_.try_to_admit(piece)) return;
    }
    Volume& volume = volumes_[piece.request.volume];
    if (volume.pieces.empty()) {
        if (!is_log_full_ && try_to_admit(volume, piece, backpressure)) return;
        waiting_volumes_.push_back(&volume);
    }
    volume.pieces.push_back(std::move(piece));
    if (!is_log_full_ && !timer_.is_pending()) admit_waiting_pieces();
}

void AdmissionQueue::discard_pieces(ControllerIndex controller) {
    for (Volume* volume : waiting_volumes_) {
        std::erase_if(volume->pieces, [controller](const Piece& piece) { return piece.id.controller == controller; });
    }
    std::erase_if(waiting_volumes_, [](const Volume* volume) { return volume->pieces.empty(); });
    admit_waiting_pieces();
}

void AdmissionQueue::admit_waiting_pieces() {
    const double backpressure = listener_.get_backpressure();
    is_log_full_ = false;
    for (size_t throttled_count = 0; throttled_count < waiting_volumes_.size();) {
        Volume& volume = *waiting_volumes_.front();
        if (try_to_admit(volume, volume.pieces.front(), backpressure)) {
            volume.pieces.pop_front();
            throttled_count = 0;
        } else if (is_log_full_) {
            return;
        } else {
            ++throttled_count;
        }
        waiting_volumes_.pop_front();
        if (!volume.pieces.empty()) waiting_volumes_.push_back(&volume);
    }
    if (waiting_volumes_.empty()) return;
    timer_.start(backpressure < 1 ? kThrottledRetryInterval : kStalledRetryInterval,
                 [this] { admit_waiting_pieces(); });
}

bool AdmissionQueue::try_to_admit(Volume& volume, Piece& piece, double backpressure) {
    if (backpressure > 0) {
        const Instant now = executor_.get_time();
        if (backpressure >= 1 || now + kBurstDuration < volume.next_admission_time) return false;
        volume.next_admission_time = std::max(volume.next_admission_time, now);
    }
    const Duration delay = backpressure > 0 ? get_piece_delay(piece, backpressure) : 0ns;
    is_log_full_ = !listener_.try_to_admit(piece);
    if (!is_log_full_) volume.next_admission_time += delay;
    return !is_log_full_;
}

}  // namespace vdarray
