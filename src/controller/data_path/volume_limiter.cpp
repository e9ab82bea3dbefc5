#include "controller/data_path/volume_limiter.h"

namespace vdarray {
namespace {

// An idle volume can use this much of its allowance at once.
constexpr Duration kBurstDuration = 20ms;

Duration compute_cost(uint64_t amount, uint64_t limit_per_second) {
    return Duration(limit_per_second == 0 ? 0 : amount * std::nano::den / limit_per_second);
}

}  // namespace

void VolumeLimiter::set_limits(const Catalog& catalog) {
    for (const auto& [id, entry] : catalog.volumes) {
        if (entry.iops_limit == 0 && entry.bandwidth_limit == 0 && !volumes_.contains(id)) continue;
        LimitedVolume& volume = volumes_.try_emplace(id, executor_).first->second;
        if (volume.iops_limit == entry.iops_limit && volume.bandwidth_limit == entry.bandwidth_limit) continue;
        volume.iops_limit = entry.iops_limit;
        volume.bandwidth_limit = entry.bandwidth_limit;
        volume.next_release_time = {};
        release_requests(volume);
    }
    absl::erase_if(volumes_, [&](const auto& entry) {
        const auto& [id, volume] = entry;
        const bool has_limit = volume.iops_limit > 0 || volume.bandwidth_limit > 0;
        return volume.requests.empty() && (!has_limit || !catalog.volumes.contains(id));
    });
}

void VolumeLimiter::submit(IoRequest request, Callback<IoResult> on_complete) {
    const auto entry = volumes_.find(request.volume);
    if (entry == volumes_.end()) return sink_(std::move(request), std::move(on_complete));
    entry->second.requests.emplace_back(std::move(request), std::move(on_complete));
    if (!entry->second.timer.is_pending()) release_requests(entry->second);
}

void VolumeLimiter::release_requests(LimitedVolume& volume) {
    const Instant now = executor_.get_time();
    while (!volume.requests.empty()) {
        if (now < volume.next_release_time) {
            volume.timer.start(volume.next_release_time, [this, &volume] { release_requests(volume); });
            return;
        }
        auto [request, on_complete] = std::move(volume.requests.front());
        volume.requests.pop_front();
        volume.next_release_time =
            std::max(volume.next_release_time, now - kBurstDuration) +
            std::max(compute_cost(1, volume.iops_limit), compute_cost(get_data_size(request), volume.bandwidth_limit));
        sink_(std::move(request), std::move(on_complete));
    }
}

void VolumeLimiter::cancel_requests(ConnectionId connection) {
    for (auto& [id, volume] : volumes_) {
        std::erase_if(volume.requests, [connection](auto& entry) {
            auto& [request, on_complete] = entry;
            if (request.connection == connection) on_complete({.status = IoStatus::kCancelled});
            return request.connection == connection;
        });
    }
}

void VolumeLimiter::discard_requests() {
    for (auto& [id, volume] : volumes_) volume.requests.clear();
}

}  // namespace vdarray
