#include "controller/traffic.h"

#include <algorithm>
#include <cmath>

namespace vdarray {
namespace {

OperationTraffic combine_operations(const OperationTraffic& first, double first_weight, const OperationTraffic& second,
                                    double second_weight) {
    const double first_rate = first.requests_per_second * first_weight;
    const double second_rate = second.requests_per_second * second_weight;
    const double rate = first_rate + second_rate;
    if (rate == 0) return {};
    const auto mean_latency = (first.mean_latency * first_rate + second.mean_latency * second_rate) / rate;
    return {rate, first.bytes_per_second * first_weight + second.bytes_per_second * second_weight,
            Duration(std::llround(mean_latency.count())), std::max(first.p99_latency, second.p99_latency),
            std::max(first.max_latency, second.max_latency)};
}

double get_figure(const Traffic& traffic, VolumeRanking ranking) {
    if (ranking == VolumeRanking::kBusiest) return traffic.get_request_rate();
    const Duration latency =
        std::max({traffic.reads.p99_latency, traffic.writes.p99_latency, traffic.oldest_waiting_age});
    return static_cast<double>(latency.count());
}

}  // namespace

std::vector<VolumeId> rank_volumes(const VolumeTrafficMap& volumes, VolumeRanking ranking) {
    constexpr size_t kMaxVolumeCount = 10;
    std::vector<std::pair<double, VolumeId>> figures;
    for (const auto& [volume, traffic] : volumes) {
        if (const double figure = get_figure(traffic, ranking); figure > 0) figures.emplace_back(figure, volume);
    }
    std::vector<VolumeId> ids(std::min(figures.size(), kMaxVolumeCount));
    std::ranges::partial_sort(figures, figures.begin() + std::ssize(ids), std::greater{});
    for (size_t index = 0; index < ids.size(); ++index) ids[index] = figures[index].second;
    return ids;
}

Traffic sum_traffic(const Traffic& first, const Traffic& second) {
    return {combine_operations(first.reads, 1, second.reads, 1), combine_operations(first.writes, 1, second.writes, 1),
            first.waiting_count + second.waiting_count, first.throttled_count + second.throttled_count,
            std::max(first.oldest_waiting_age, second.oldest_waiting_age)};
}

Traffic average_traffic(const Traffic& first, const Traffic& second, double second_weight) {
    return {combine_operations(first.reads, 1 - second_weight, second.reads, second_weight),
            combine_operations(first.writes, 1 - second_weight, second.writes, second_weight),
            std::max(first.waiting_count, second.waiting_count),
            std::max(first.throttled_count, second.throttled_count),
            std::max(first.oldest_waiting_age, second.oldest_waiting_age)};
}

}  // namespace vdarray
