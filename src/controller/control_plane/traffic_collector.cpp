#include "controller/control_plane/traffic_collector.h"

#include "controller/control_plane/traffic_metrics.h"

namespace vdarray {
namespace {

constexpr Duration kPeriod = 1s;
constexpr Duration kSampleInterval = kPeriod / 5;  // Bounds the size of a batch, and the time to add it.
constexpr Duration kVolumeReportTimeout = 1s;
constexpr Duration kHistoryCopyInterval = 10s;
constexpr Duration kHistoryRetryInterval = 500ms;

// Four per power of two, from 78 us to 17 minutes.
constexpr auto kLatencyBoundaries = [] {
    std::array<Duration, 96> boundaries{};
    for (size_t index = 0; index < boundaries.size(); ++index)
        boundaries[index] = 15625ns * ((index % 4 + 5) << index / 4);
    return boundaries;
}();

}  // namespace

TrafficCollector::TrafficCollector(const Options& options)
    : options_(options),
      executor_(options.runtime.executor),
      aggregator_(options.context.workers.size(), executor_.get_time()),
      spare_batches_(options.context.workers.size()),
      tasks_(executor_) {
    tasks_.spawn(run_sampling());
    tasks_.spawn(copy_peer_history());
}

Task<> TrafficCollector::run_sampling() {
    const auto does_volume_exist = [this](VolumeId id) {
        return options_.catalog && options_.catalog->volumes.contains(id);
    };
    TrafficCounts counts;
    while (true) {
        export_traffic_metrics({"client", {}, kLatencyBoundaries}, counts, get_status().total,
                               options_.runtime.metrics);
        const Instant end_time = executor_.get_time() + kPeriod;
        for (bool is_period_over = false; !is_period_over;) {
            record_history_sample();
            co_await sleep_for(kSampleInterval);
            is_period_over = executor_.get_time() >= end_time;
            co_await sample_workers(is_period_over);
        }
        counts = aggregator_.finish_period(executor_.get_time(), does_volume_exist);
    }
}

Task<> TrafficCollector::sample_workers(bool should_count_throttled) {
    std::vector<Task<TrafficAggregator::WorkerSample>> calls;
    calls.reserve(spare_batches_.size());
    for (size_t index = 0; index < spare_batches_.size(); ++index) {
        Worker& worker = *options_.context.workers[index];
        Executor& executor = worker.get_tasks().get_executor();
        calls.push_back(run_on(
            executor, [&worker, &executor, should_count_throttled, spare = std::move(spare_batches_[index])]() mutable {
                TrafficAggregator::WorkerSample sample{worker.get_traffic_meter().exchange_batch(std::move(spare)),
                                                       executor.get_time()};
                if (should_count_throttled) sample.throttled_counts = worker.get_routers().count_throttled_requests();
                return sample;
            }));
    }
    std::vector<TrafficAggregator::WorkerSample> samples = co_await await_all(std::move(calls));
    for (size_t index = 0; index < samples.size(); ++index) {
        aggregator_.add_sample(index, samples[index]);
        if (attachment_observer_) std::ranges::for_each(samples[index].batch.attachments, attachment_observer_);
        if (refusal_observer_) std::ranges::for_each(samples[index].batch.refusals, refusal_observer_);
        spare_batches_[index] = std::move(samples[index].batch);
    }
}

// The periods of the controllers are not aligned. Several samples per period ensure that none is missed.
void TrafficCollector::record_history_sample() {
    const std::optional<ControllerReport>& peer_report = options_.reports.get_peer_report();
    const bool is_peer_serving = peer_report && peer_report->controller.state != ControllerState::kStandby;
    if (options_.view == Epoch{} && !is_peer_serving) return;
    history_.record_sample(
        executor_.get_unix_time_ms(),
        sum_traffic(get_status().total, peer_report ? peer_report->controller.traffic.total : Traffic{}));
}

Task<> TrafficCollector::copy_peer_history() {
    GetTrafficHistory request;
    while (true) {
        const Result<GetTrafficHistory::Reply> reply = co_await options_.peer.call(request);
        if (!reply.ok()) {
            co_await sleep_for(kHistoryRetryInterval);
            continue;
        }
        history_.merge_points(reply->points);
        if (!reply->points.empty()) request.start_time_ms = reply->points.back().start_time_ms;
        if (reply->points.size() < GetTrafficHistory::kMaxPointCount) co_await sleep_for(kHistoryCopyInterval);
    }
}

Task<std::array<VolumeReport, kControllerCount>> TrafficCollector::collect_volume_reports() {
    const ControllerIndex index = options_.context.controller.index;
    std::array<VolumeReport, kControllerCount> reports;
    auto reply = co_await await_with_timeout(options_.peer.call(GetVolumeReport{}), kVolumeReportTimeout);
    if (reply && reply->ok()) reports[1 - index] = **std::move(reply);
    reports[index] = make_volume_report();
    co_return reports;
}

Task<Result<VolumeReport>> TrafficCollector::serve(GetVolumeReport /*request*/) { co_return make_volume_report(); }

Task<Result<GetTrafficHistory::Reply>> TrafficCollector::serve(GetTrafficHistory request) {
    co_return GetTrafficHistory::Reply{
        history_.list_points(request.start_time_ms, UINT64_MAX, GetTrafficHistory::kMaxPointCount)};
}

}  // namespace vdarray
