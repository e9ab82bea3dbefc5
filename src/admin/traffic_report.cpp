#include "admin/traffic_report.h"

#include <cmath>

namespace vdarray {
namespace {

// A rate below 10 keeps a decimal, and only a lack of requests gives 0.
Json describe_rate(double rate) {
    const double rounded = rate >= 10 ? std::round(rate) : std::max(std::round(10 * rate), rate > 0 ? 1.0 : 0.0) / 10;
    return rounded == std::floor(rounded) ? Json(static_cast<uint64_t>(rounded)) : Json(rounded);
}

Json describe_latency(bool has_samples, Duration latency) {
    const auto microseconds = std::chrono::ceil<std::chrono::microseconds>(std::max(latency, 1ns));
    return has_samples ? Json(static_cast<double>(microseconds.count()) / std::micro::den) : Json();
}

Json describe_ranking(const VolumeTrafficMap& volumes, VolumeRanking ranking, const Catalog& catalog) {
    Json entries = Json::array();
    for (const VolumeId id : rank_volumes(volumes, ranking)) {
        const Volume* volume = catalog.find_volume(id);
        if (volume == nullptr) continue;
        entries.push_back({{"name", volume->name},
                           {"requests_per_second", describe_rate(volumes.at(id).get_request_rate())},
                           {"traffic", describe_traffic(volumes.at(id))}});
    }
    return entries;
}

}  // namespace

Json describe_traffic(const Traffic& traffic) {
    Json result;
    for (const auto& [name, operation] : {std::pair("read", &traffic.reads), std::pair("write", &traffic.writes)}) {
        const std::string prefix = name;
        result[prefix + "s_per_second"] = describe_rate(operation->requests_per_second);
        result[prefix + "_bytes_per_second"] = static_cast<uint64_t>(std::llround(operation->bytes_per_second));
        result[prefix + "_mean_seconds"] = describe_latency(operation->has_samples(), operation->mean_latency);
        result[prefix + "_p99_seconds"] = describe_latency(operation->has_samples(), operation->p99_latency);
        result[prefix + "_max_seconds"] = describe_latency(operation->has_samples(), operation->max_latency);
    }
    result["waiting_request_count"] = traffic.waiting_count;
    result["throttled_request_count"] = traffic.throttled_count;
    result["oldest_waiting_seconds"] = describe_latency(traffic.waiting_count > 0, traffic.oldest_waiting_age);
    return result;
}

Json describe_array_traffic(const ArrayStatus& status, const Catalog& catalog) {
    Traffic total;
    VolumeTrafficMap volumes;
    for (const ControllerStatus& controller : status.controllers) {
        total = sum_traffic(total, controller.traffic.total);
        for (const auto& [id, traffic] : controller.traffic.ranked_volumes)
            volumes[id] = sum_traffic(volumes[id], traffic);
    }
    Json result = describe_traffic(total);
    result["busiest_volumes"] = describe_ranking(volumes, VolumeRanking::kBusiest, catalog);
    result["slowest_volumes"] = describe_ranking(volumes, VolumeRanking::kSlowest, catalog);
    return result;
}

}  // namespace vdarray
