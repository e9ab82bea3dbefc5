// Measures how much of its worker's time a shard needs.
#pragma once

#include "controller/array_status.h"
#include "controller/piece.h"

namespace vdarray {

class LoadMeter {
public:
    // The load is the mean of two windows of this many heartbeat intervals.
    static constexpr int kWindowHeartbeatCount = 5;

    LoadMeter(Executor& executor, Duration heartbeat_interval)
        : window_(kWindowHeartbeatCount * heartbeat_interval), timer_(executor) {
        start_window();
    }

    void record_piece(const Piece& piece) {
        const uint64_t cost = 1 + get_data_size(piece.request) / kBytesPerRequest;
        current_.total += cost;
        if (piece.request.writer.is_multipath) current_.multipath += cost;
        if (!piece.id.is_mutation) return;
        current_.write_bytes += std::max<uint64_t>(get_data_size(piece.request), kMinRecordSize);
        written_volume_mask_ |= uint64_t{1} << (piece.request.volume % kVolumeHashModulus);
    }

    // Absent until two windows have ended.
    std::optional<ShardLoad> get_load() const { return load_; }

private:
    // Transferring this many bytes takes about as long as handling a request.
    static constexpr uint64_t kBytesPerRequest = 16 * kKiB;
    static constexpr uint64_t kMinRecordSize = 64;      // A discard has no data, but its header fills the log.
    static constexpr uint32_t kVolumeHashModulus = 61;  // A prime, because the ids of a shard's volumes have a stride.

    void start_window() {
        timer_.start(window_, [this] {
            const auto get_rate = [this](uint64_t count) -> uint64_t {
                return count * 1'000'000 / (2 * window_ / 1us);
            };
            if (previous_) {
                load_ = {get_rate(previous_->total + current_.total),
                         get_rate(previous_->multipath + current_.multipath),
                         get_rate(previous_->write_bytes + current_.write_bytes),
                         static_cast<uint32_t>(std::popcount(written_volume_mask_))};
            }
            written_volume_mask_ = 0;
            previous_ = std::exchange(current_, {});
            start_window();
        });
    }

    Duration window_;
    ShardLoad current_;  // Counts, not rates.
    uint64_t written_volume_mask_ = 0;
    std::optional<ShardLoad> previous_;
    std::optional<ShardLoad> load_;
    Timer timer_;
};

}  // namespace vdarray
