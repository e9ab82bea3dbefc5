// The kernel's timestamps of received TCP segments.
#pragma once

#include <liburing.h>

#include <optional>

#include "common/types.h"

namespace vdarray {

void enable_receive_timestamps(int socket);
// Prepares a multishot receive that puts a header before the payload in each buffer.
void prepare_timestamped_receive(io_uring_sqe* entry, int socket);

struct TimestampedInput {
    ByteSpan payload;                   // Empty at the end of the stream.
    std::optional<Duration> unix_time;  // Of the last segment. Absent if it arrived before timestamps were enabled.
};

// `buffer` is the result of a completion of such a receive.
TimestampedInput parse_timestamped_input(ByteSpan buffer);

// Converts timestamps, which use the wall clock, to the monotonic clock. Recent ones need no clock reading.
class TimestampConverter {
public:
    Instant convert_timestamp(Duration unix_time) {
        if (std::chrono::abs(unix_time - sample_unix_time_) > kMaxSampleAge) sample_clocks();
        return std::max(Instant(unix_time + offset_), last_step_time_);
    }

private:
    static constexpr Duration kMaxSampleAge = 10ms;

    void sample_clocks();

    Duration sample_unix_time_{};
    Duration offset_{};
    Instant last_step_time_;  // Of the wall clock. Earlier timestamps are meaningless.
};

}  // namespace vdarray
