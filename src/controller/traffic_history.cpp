#include "controller/traffic_history.h"

namespace vdarray {
namespace {

void add_samples(HistoryPoint& point, const Traffic& traffic, uint32_t sample_count) {
    point.sample_count += sample_count;
    point.traffic = average_traffic(point.traffic, traffic, static_cast<double>(sample_count) / point.sample_count);
}

}  // namespace

void TrafficHistory::record_sample(uint64_t time_ms, const Traffic& traffic) {
    const uint64_t start_time_ms = time_ms / kIntervalMs * kIntervalMs;
    add_samples(points_.try_emplace(start_time_ms, HistoryPoint{start_time_ms}).first->second, traffic, 1);
    while (points_.begin()->first / kHourMs + kHourCount <= time_ms / kHourMs) points_.erase(points_.begin());
}

void TrafficHistory::merge_points(std::span<const HistoryPoint> points) {
    for (const HistoryPoint& point : points) {
        HistoryPoint& own_point = points_.try_emplace(point.start_time_ms, point).first->second;
        if (point.sample_count > own_point.sample_count) own_point = point;
    }
}

std::vector<HistoryPoint> TrafficHistory::list_points(uint64_t start_time_ms, uint64_t end_time_ms,
                                                      size_t max_count) const {
    std::vector<HistoryPoint> points;
    auto entry = points_.lower_bound(start_time_ms);
    for (; entry != points_.end() && entry->first < end_time_ms && points.size() < max_count; ++entry) {
        points.push_back(entry->second);
    }
    return points;
}

std::vector<HistoryPoint> downsample_points(std::span<const HistoryPoint> points, uint64_t interval_ms) {
    std::vector<HistoryPoint> result;
    for (const HistoryPoint& point : points) {
        const uint64_t start_time_ms = point.start_time_ms / interval_ms * interval_ms;
        if (result.empty() || result.back().start_time_ms != start_time_ms) result.push_back({start_time_ms});
        add_samples(result.back(), point.traffic, point.sample_count);
    }
    return result;
}

}  // namespace vdarray
