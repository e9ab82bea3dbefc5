// The array's traffic over the last 24 hours. An interval in which no controller served has no point.
#pragma once

#include <vector>

#include "controller/traffic.h"

namespace vdarray {

struct HistoryPoint {
    uint64_t start_time_ms = 0;  // Unix time.
    uint32_t sample_count = 0;
    Traffic traffic;  // See average_traffic.

    VDARRAY_FIELDS(start_time_ms, sample_count, traffic)
};

class TrafficHistory {
public:
    static constexpr uint64_t kIntervalMs = 5000;
    static constexpr uint64_t kHourMs = 3'600'000;
    static constexpr uint64_t kHourCount = 25;  // With the current one.

    // Also removes the hours that are too old.
    void record_sample(uint64_t time_ms, const Traffic& traffic);
    // Adopts the points of another recording of the same array that have more samples.
    void merge_points(std::span<const HistoryPoint> points);
    // Returns the first `max_count` points that start in [start_time_ms, end_time_ms).
    std::vector<HistoryPoint> list_points(uint64_t start_time_ms, uint64_t end_time_ms = UINT64_MAX,
                                          size_t max_count = SIZE_MAX) const;

private:
    std::map<uint64_t, HistoryPoint> points_;  // By start time.
};

// Combines ascending `points` into intervals that start at multiples of `interval_ms`.
std::vector<HistoryPoint> downsample_points(std::span<const HistoryPoint> points, uint64_t interval_ms);

}  // namespace vdarray
