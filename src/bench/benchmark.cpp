#include "bench/benchmark.h"

#include "bench/server_usage.h"
#include "common/units.h"
#include "io/heap.h"

namespace vdarray {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr Duration kResultPollInterval = 20ms;
constexpr Duration kPhaseStartDelay = 10ms;  // Lets all threads start a phase at the same instant.
constexpr Duration kPollDuration = 1s;
// Huge pages spare a polling thread TLB misses, and page faults when its backlog grows.
constexpr uint64_t kHeapSizePerThread = 128 * kMiB;

Status get_status(const Status& status) { return status; }
Status get_status(const Result<PhaseStatistics>& result) { return result.status(); }

// Calls `on_second` after each second since `start`. Returns at the first error.
template <typename Value>
Result<std::vector<Value>> wait_for_results(std::vector<std::future<Value>> futures, Instant start,
                                            absl::FunctionRef<void(size_t)> on_second) {
    std::vector<Value> results;
    size_t second_count = 0;
    while (!futures.empty()) {
        futures.front().wait_for(kResultPollInterval);
        std::erase_if(futures, [&](std::future<Value>& future) {
            if (future.wait_for(0s) != std::future_status::ready) return false;
            results.push_back(future.get());
            return true;
        });
        for (const Value& result : results) RETURN_IF_ERROR(get_status(result));
        const size_t elapsed_count = std::max<Duration>(SteadyClock::now() - start, 0s) / 1s;
        if (std::exchange(second_count, elapsed_count) < elapsed_count) on_second(elapsed_count - 1);
    }
    return results;
}

Result<std::unique_ptr<ReactorThread>> create_reactor_thread(size_t index, size_t thread_count,
                                                             const std::vector<int>& cpus) {
    ReactorThreadOptions options{.name = fmt::format("bench-{}", index)};
    if (!cpus.empty()) {
        options.cpus = {cpus[index % cpus.size()]};
        options.reactor.polling = {kPollDuration, thread_count > cpus.size()};
    }
    return ReactorThread::create(std::move(options));
}

}  // namespace

Result<Json> Benchmark::prefill_volumes(const ConnectionOptions& connection) {
    RETURN_IF_ERROR(select_volumes());
    RETURN_IF_ERROR(check_volume_grants(admin_, volumes_, connection.host_nqn));
    RETURN_IF_ERROR(start_threads());
    RETURN_IF_ERROR(connect_volumes(connection));
    const Result<double> seconds = sweep_slots("prefill", &LoadGenerator::prefill_slots);
    RETURN_IF_ERROR(seconds.status());
    return Json{{"volume_count", volumes_.size()},
                {"thread_count", threads_.size()},
                {"workload", describe_workload(options_.workload)},
                {"prefill_seconds", *seconds}};
}

Result<Json> Benchmark::run_phase(LoadPhase phase, const VolumeFilter& active_volumes,
                                  const ConnectionOptions& connection, const std::atomic<bool>& is_interrupted) {
    RETURN_IF_ERROR(connect_volumes(connection));
    for (size_t index = 0; index < volumes_.size(); ++index) {
        const bool has_other_owner = active_volumes.owner && volumes_[index].owner != active_volumes.owner;
        if (index >= active_volumes.count || has_other_owner) phase.idle_volumes.insert(index);
    }
    if (connection.is_shared) phase.shared_rate = phase.rate;
    const ServerSample before = sample_servers(admin_, options_.directory);
    const Instant start = SteadyClock::now() + kPhaseStartDelay;
    PhaseResult result{.phase = phase, .start_time = std::chrono::system_clock::now() + kPhaseStartDelay};
    Result<PhaseFutures> futures = start_phase(phase, start);
    RETURN_IF_ERROR(futures.status());
    StealSample steal = sample_steal_time();
    const auto parts = wait_for_results(std::move(*futures), start, [&](size_t second_index) {
        for (LoadThread& thread : threads_) {
            if (is_interrupted)
                thread.call_generator([](LoadGenerator& generator) { generator.get_dispatcher().end_phase(); });
        }
        const StealSample previous_steal = std::exchange(steal, sample_steal_time());
        result.stolen_cpus[second_index] = compute_stolen_cpus(previous_steal, steal);
        monitor_phase(second_index, result);
    });
    RETURN_IF_ERROR(parts.status());
    PhaseStatistics& statistics = result.statistics;
    for (const Result<PhaseStatistics>& part : *parts) statistics.merge(*part);
    const uint64_t answered_count =
        statistics.read_latency.get_count() + statistics.write_latency.get_count() - statistics.unsent_count;
    const Duration elapsed_time = SteadyClock::now() - start;
    const ServerSample after = sample_servers(admin_, options_.directory);
    result.server_usage = describe_server_usage(before, after, answered_count);
    result.busy_shares = describe_thread_shares(before.busy_seconds, after.busy_seconds, elapsed_time);
    result.stall_shares = describe_thread_shares(before.stall_seconds, after.stall_seconds, elapsed_time);
    result.write_stages = {{"all", describe_write_stages(before.write_stages, after.write_stages, 1)},
                           {"slowest_percent", describe_write_stages(before.write_stages, after.write_stages, 0.01)}};
    return describe_phase(result, options_.workload);
}

Result<Json> Benchmark::verify_volumes(const ConnectionOptions& connection) {
    RETURN_IF_ERROR(connect_volumes(connection));
    const Result<double> seconds = sweep_slots("verify", &LoadGenerator::verify_slots);
    RETURN_IF_ERROR(seconds.status());
    return Json{{"verify_seconds", *seconds},
                {"verified_bytes", slot_count_ * options_.workload.get_slot_size()},
                {"is_history_checked", options_.should_check_history}};
}

Status Benchmark::select_volumes() {
    auto volumes = ensure_volumes(admin_, options_.volume_set);
    RETURN_IF_ERROR(volumes.status());
    volumes_ = std::move(*volumes);
    if (!options_.owner) return {};
    const Result<Json> status = admin_.get_status();
    RETURN_IF_ERROR(status.status());
    assign_owners(*status, volumes_);
    std::erase_if(volumes_, [&](const VolumeDescription& volume) { return volume.owner != options_.owner; });
    return volumes_.empty() ? absl::FailedPreconditionError("--owned-by selects no volume; raise --volumes") : Status();
}

Status Benchmark::start_threads() {
    const std::vector<double> shares = compute_zipf_shares(volumes_.size(), options_.workload.skew);
    std::vector<std::vector<LoadVolume>> plans(std::min(options_.thread_count, volumes_.size()));
    const std::vector<size_t> thread_indexes = assign_threads(shares, plans.size());
    for (size_t index = 0; index < volumes_.size(); ++index) {
        const auto layout = VolumeLayout::create(options_.workload, shares[index], volumes_[index].size_bytes);
        RETURN_IF_ERROR(layout.status());
        plans[thread_indexes[index]].push_back({index, volumes_[index].name, *layout});
        slot_count_ += layout->get_slot_count();
    }
    const size_t thread_count = plans.size() + options_.bulk_thread_count;
    if (!options_.cpus.empty())
        RETURN_IF_ERROR(preallocate_heap(thread_count * kHeapSizePerThread + slot_count_ * kVerifierBytesPerSlot));
    const LoadGeneratorOptions generator_options{options_.workload, options_.timeout};
    std::vector<LoadVolume> all_volumes(volumes_.size());
    for (size_t index = 0; index < thread_count; ++index) {
        auto thread = create_reactor_thread(index, thread_count, options_.cpus);
        RETURN_IF_ERROR(thread.status());
        if (index >= plans.size()) {
            threads_.emplace_back(std::move(*thread), all_volumes, generator_options,
                                  fmt::format("-bulk{}", index - plans.size()));
            continue;
        }
        for (LoadVolume& volume : plans[index]) {
            const uint64_t seed = (*thread)->get_random().generate_uint64();
            volume.verifier = options_.should_check_history
                                  ? make_history_verifier(options_.workload, (*thread)->get_reactor(), seed)
                                  : make_version_verifier(options_.workload, volume.layout.get_slot_count(), seed);
            all_volumes[volume.index] = volume;
        }
        threads_.emplace_back(std::move(*thread), std::move(plans[index]), generator_options, "");
    }
    return {};
}

Status Benchmark::connect_volumes(const ConnectionOptions& connection) {
    const Result<Json> status = admin_.get_status();
    RETURN_IF_ERROR(status.status());
    assign_owners(*status, volumes_);
    is_multipath_ = connection.is_multipath;
    std::vector<std::future<Status>> futures;
    futures.reserve(threads_.size());
    for (LoadThread& thread : threads_) {
        futures.push_back(thread.connect_volumes(volumes_, connection, get_array_ports(*status)));
    }
    return wait_for_results(std::move(futures), SteadyClock::now(), [](size_t /*second_index*/) {}).status();
}

Result<double> Benchmark::sweep_slots(std::string_view name, Task<Status> (LoadGenerator::*sweep)()) {
    const Instant start = SteadyClock::now();
    progress_.show_text(name);
    std::vector<std::future<Status>> futures;
    futures.reserve(threads_.size());
    for (size_t index = 0; index < get_foreground_thread_count(); ++index) {
        futures.push_back(threads_[index].start_generator_task(sweep));
    }
    const auto show_progress = [&](size_t /*second_index*/) {
        poll_array();
        uint64_t count = 0;
        for (LoadThread& thread : threads_) count += thread.call_generator(&LoadGenerator::get_swept_slot_count).get();
        progress_.show_text(fmt::format("{} {}%", name, count * 100 / slot_count_));
    };
    RETURN_IF_ERROR(wait_for_results(std::move(futures), start, show_progress).status());
    return (SteadyClock::now() - start) / 1.0s;
}

Result<Benchmark::PhaseFutures> Benchmark::start_phase(const LoadPhase& phase, Instant start) {
    std::vector<uint64_t> slot_counts(get_foreground_thread_count());
    for (size_t index = 0; index < slot_counts.size(); ++index) {
        for (const LoadVolume& volume : threads_[index].get_volumes()) {
            if (!phase.idle_volumes.contains(volume.index)) slot_counts[index] += volume.layout.get_slot_count();
        }
    }
    const Result<std::vector<LoadPhase>> parts = divide_phase(phase, slot_counts, options_.bulk_thread_count);
    RETURN_IF_ERROR(parts.status());
    PhaseFutures futures;
    for (size_t index = 0; index < threads_.size(); ++index) {
        futures.push_back(threads_[index].start_generator_task(
            [part = (*parts)[index], start](LoadGenerator& generator) { return generator.run_phase(part, start); }));
    }
    return futures;
}

void Benchmark::monitor_phase(size_t second_index, PhaseResult& result) {
    SecondStatistics second;
    for (LoadThread& thread : threads_) {
        const auto take_progress = [=](LoadGenerator& generator) {
            return generator.get_dispatcher().take_progress(second_index);
        };
        second.merge(thread.call_generator(take_progress).get());
    }
    const std::optional<uint64_t> unflushed_bytes = poll_array();
    if (unflushed_bytes) result.unflushed_bytes[second_index] = *unflushed_bytes;
    progress_.show_text(fmt::format(
        "load {:3} s: {:7} requests/s, p99 {:6} us, max {:7} us, unflushed {}, {:.1f} CPUs stolen", second_index + 1,
        second.reply_count, second.latency.get_percentile_us(0.99), second.latency.get_maximum_us(),
        unflushed_bytes ? format_approximate_size(*unflushed_bytes) : "unknown", result.stolen_cpus[second_index]));
}

std::optional<uint64_t> Benchmark::poll_array() {
    const Result<Json> status = admin_.get_status();
    if (!status.ok()) return std::nullopt;
    if (is_multipath_) {
        const std::vector<VolumeDescription> previous = volumes_;
        assign_owners(*status, volumes_);
        for (LoadThread& thread : threads_) {
            if (volumes_ != previous) thread.update_owners(volumes_);
        }
    }
    uint64_t total = 0;
    for (const Json& controller : status->at("controllers")) total += controller.at("unflushed_bytes").get<uint64_t>();
    return total;
}

}  // namespace vdarray
