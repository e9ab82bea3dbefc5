#include "controller/control_plane/traffic_aggregator.h"

#include <algorithm>

namespace vdarray {
namespace {

constexpr Duration kMaxPeriodAge = 2s;

}  // namespace

TrafficAggregator::TrafficAggregator(size_t worker_count, Instant start_time)
    : workers_(worker_count), period_{start_time}, current_window_{start_time}, previous_window_{start_time} {}

// Most requests end in the batch in which they start, and never enter `open_requests`.
void TrafficAggregator::add_sample(size_t worker_index, const WorkerSample& sample) {
    const TrafficBatch& batch = sample.batch;
    WorkerState& worker = workers_[worker_index];
    std::vector<uint8_t> has_ended(batch.starts.size());
    for (const TrafficBatch::End& end : batch.ends) {
        if (end.request_number < batch.first_request_number) {
            record_end(worker.open_requests.extract(end.request_number).mapped(), end.time);
            continue;
        }
        const size_t index = end.request_number - batch.first_request_number;
        has_ended[index] = 1;
        record_end(batch.starts[index], end.time);
    }
    for (size_t index = 0; index < has_ended.size(); ++index) {
        if (has_ended[index] == 0)
            worker.open_requests.emplace(batch.first_request_number + index, batch.starts[index]);
    }
    worker.sample_time = sample.time;
    worker.throttled_counts = sample.throttled_counts;
    nbd_paths_.insert(nbd_paths_.end(), batch.opened_paths.begin(), batch.opened_paths.end());
}

void TrafficAggregator::record_end(const TrafficBatch::Start& start, Instant time) {
    if (time == TrafficBatch::kNotCompleted) return;
    TrafficCounts& counts = period_.counts[start.volume];
    (start.is_mutation != 0 ? counts.writes : counts.reads)
        .record_request(start.data_size, std::max(time - start.arrival_time, 0ns));
}

VolumeTrafficMap TrafficAggregator::count_waiting_requests() const {
    VolumeTrafficMap volumes;
    for (const WorkerState& worker : workers_) {
        for (const auto& [number, start] : worker.open_requests) {
            Traffic& traffic = volumes[start.volume];
            ++traffic.waiting_count;
            traffic.oldest_waiting_age = std::max(traffic.oldest_waiting_age, worker.sample_time - start.arrival_time);
        }
        for (const auto& [volume, count] : worker.throttled_counts) volumes[volume].throttled_count += count;
    }
    // A request can be received by one worker and throttled on another, and they are not sampled at the same time.
    for (auto& [volume, traffic] : volumes)
        traffic.throttled_count = std::min(traffic.throttled_count, traffic.waiting_count);
    return volumes;
}

VolumeTrafficMap TrafficAggregator::summarize_volumes(const VolumeCountsMap& counts, Duration period) const {
    VolumeTrafficMap volumes = waiting_requests_;
    for (const auto& [volume, volume_counts] : counts) {
        Traffic& traffic = volumes[volume];
        traffic.reads = volume_counts.reads.summarize(period);
        traffic.writes = volume_counts.writes.summarize(period);
    }
    return volumes;
}

TrafficCounts TrafficAggregator::finish_period(Instant time, absl::FunctionRef<bool(VolumeId)> does_volume_exist) {
    const Window period = std::exchange(period_, {time});
    period_.counts.reserve(period.counts.size());
    TrafficCounts period_counts;
    for (const auto& [volume, counts] : period.counts) {
        period_counts.merge(counts);
        current_window_.counts[volume].merge(counts);
        total_counts_[volume].merge(counts);
    }
    if (time - current_window_.start_time >= kWindowDuration) {
        previous_window_ = std::exchange(current_window_, {time});
        absl::erase_if(total_counts_, [&](const auto& entry) { return !does_volume_exist(entry.first); });
    }

    const Duration duration = time - period.start_time;
    waiting_requests_ = count_waiting_requests();
    status_ = {};
    for (const auto& [volume, traffic] : waiting_requests_) status_.total = sum_traffic(status_.total, traffic);
    status_.total.reads = period_counts.reads.summarize(duration);
    status_.total.writes = period_counts.writes.summarize(duration);
    const VolumeTrafficMap volumes = summarize_volumes(period.counts, duration);
    for (const VolumeRanking ranking : {VolumeRanking::kBusiest, VolumeRanking::kSlowest}) {
        for (const VolumeId volume : rank_volumes(volumes, ranking))
            status_.ranked_volumes[volume] = volumes.at(volume);
    }
    std::erase_if(nbd_paths_, [](const auto& path) { return path.expired(); });
    return period_counts;
}

void TrafficAggregator::discard_if_outdated(Traffic& traffic, Instant time) const {
    const Duration age = time - period_.start_time;
    if (age <= kMaxPeriodAge) return;
    traffic.reads = traffic.writes = {};
    if (traffic.waiting_count > 0) traffic.oldest_waiting_age += age;
}

TrafficStatus TrafficAggregator::get_status(Instant time) const {
    TrafficStatus status = status_;
    discard_if_outdated(status.total, time);
    for (auto& [volume, traffic] : status.ranked_volumes) discard_if_outdated(traffic, time);
    return status;
}

VolumeReport TrafficAggregator::make_volume_report(Instant time) const {
    VolumeCountsMap counts = previous_window_.counts;
    for (const auto& [volume, volume_counts] : current_window_.counts) counts[volume].merge(volume_counts);
    VolumeReport report{summarize_volumes(counts, period_.start_time - previous_window_.start_time)};
    for (auto& [volume, traffic] : report.traffic) discard_if_outdated(traffic, time);
    for (const auto& weak_path : nbd_paths_) {
        if (const auto path = weak_path.lock()) report.nbd_paths.push_back(*path);
    }
    return report;
}

}  // namespace vdarray
