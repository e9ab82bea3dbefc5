// Paces the reads with which controllers load records from a drive's log. See journal/replay-pacing.md.
#pragma once

#include <optional>

#include "drive/transfer_pacer.h"

namespace vdarray {

class LogReadPacer {
public:
    struct LogState {
        uint64_t capacity_bytes = 0;
        uint64_t used_bytes = 0;
        uint64_t head_position = 0;
        bool is_replaying = false;  // A new owner waits for records of an earlier epoch.
    };

    LogReadPacer(const Clock& clock, const Config::Drive& config);

    void record_append_latency(Duration latency) { pacer_.record_append_latency(latency); }
    // Accounts for `fragment_bytes`, and returns the delay after which the next read may start.
    Duration record_read(uint64_t fragment_bytes, const LogState& log);

private:
    void update_append_rate(uint64_t head_position);

    const Clock& clock_;
    TransferPacer pacer_;
    Instant sample_time_;
    std::optional<uint64_t> sampled_position_;  // The ring's head at `sample_time_`.
    double appended_bytes_per_second_ = 0;
};

}  // namespace vdarray
