#include "bench/benchmark.h"

#include <unistd.h>

#include <deque>

#include "bench/load_thread.h"
#include "bench/report.h"
#include "bench/server_usage.h"
#include "common/units.h"

namespace vdarray {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr Duration kResultPollInterval = 20ms;
constexpr Duration kPhaseStartDelay = 10ms;  // Lets all threads start a phase at the same instant.
constexpr Duration kPollDuration = 1s;

Status get_status(const Status& status) { return status; }
Status get_status(const Result<PhaseStatistics>& result) { return result.status(); }

// Replaces the previous line on a terminal.
class ProgressLine {
public:
    ~ProgressLine() {
        if (is_terminal_) fmt::print(stderr, "\r\033[K");
    }
    void show_text(std::string_view text) const {
        fmt::print(stderr, fmt::runtime(is_terminal_ ? "\r\033[K{}" : "{}\n"), text);
    }

private:
    const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
};

class Benchmark {
public:
    Benchmark(const AdminClient& admin, const BenchmarkOptions& options, const std::atomic<bool>& is_interrupted)
        : admin_(admin), options_(options), is_interrupted_(is_interrupted) {}

    Result<Json> run_stages() {
        RETURN_IF_ERROR(start_threads());
        Json report = {{"volume_count", volumes_.size()},
                       {"thread_count", threads_.size()},
                       {"workload", describe_workload(options_.workload)},
                       {"phases", Json::array()}};
        RETURN_IF_ERROR(sweep_slots("prefill", &LoadGenerator::prefill_slots, report));
        for (const LoadPhase& phase : options_.phases) {
            if (is_interrupted_) break;
            const Result<PhaseResult> result = run_phase(phase);
            RETURN_IF_ERROR(result.status());
            report["phases"].push_back(describe_phase(*result, options_.workload.request_size));
        }
        RETURN_IF_ERROR(sweep_slots("verify", &LoadGenerator::verify_slots, report));
        report["verified_bytes"] = slot_count_ * options_.workload.request_size;
        report["is_history_checked"] = options_.should_check_history;
        return report;
    }

private:
    size_t get_thread_count() const {
        size_t count = std::min(options_.thread_count, volumes_.size());
        for (const LoadPhase& phase : options_.phases) {
            if (phase.rate == 0) count = std::min<size_t>(count, phase.queue_depth);
        }
        return count;
    }

    Result<std::vector<std::vector<PlannedVolume>>> plan_threads() {
        const std::vector<double> shares = compute_zipf_shares(volumes_.size(), options_.workload.skew);
        std::vector<std::vector<PlannedVolume>> plans(get_thread_count());
        const std::vector<size_t> thread_indexes = assign_threads(shares, plans.size());
        thread_shares_.resize(plans.size());
        for (size_t index = 0; index < volumes_.size(); ++index) {
            const auto layout = VolumeLayout::create(options_.workload, shares[index], volumes_[index].size_bytes);
            RETURN_IF_ERROR(layout.status());
            plans[thread_indexes[index]].push_back({volumes_[index], *layout});
            thread_shares_[thread_indexes[index]] += shares[index];
            slot_count_ += layout->get_slot_count();
        }
        return plans;
    }

    Result<std::unique_ptr<ReactorThread>> create_reactor_thread(size_t index) const {
        ReactorThreadOptions options{.name = fmt::format("bench-{}", index)};
        if (!options_.cpus.empty()) {
            options.cpus = {options_.cpus[index % options_.cpus.size()]};
            options.reactor = {kPollDuration, get_thread_count() > options_.cpus.size()};
        }
        return ReactorThread::create(std::move(options));
    }

    Status start_threads() {
        auto volumes = ensure_volumes(admin_, options_.volume_set);
        RETURN_IF_ERROR(volumes.status());
        volumes_ = std::move(*volumes);
        const Result<Json> status = admin_.get_status();
        RETURN_IF_ERROR(status.status());
        assign_owners(*status, volumes_);
        std::erase_if(volumes_, [&](const auto& volume) { return options_.owner && volume.owner != options_.owner; });
        if (volumes_.empty()) return absl::FailedPreconditionError("--owned-by selects no volume; raise --volumes");
        const auto plans = plan_threads();
        RETURN_IF_ERROR(plans.status());

        const LoadGeneratorOptions generator{options_.workload, options_.connection.is_multipath, options_.timeout};
        std::vector<std::future<Status>> futures;
        for (const std::vector<PlannedVolume>& plan : *plans) {
            auto reactor_thread = create_reactor_thread(threads_.size());
            RETURN_IF_ERROR(reactor_thread.status());
            threads_.emplace_back(std::move(*reactor_thread), options_.connection, get_array_ports(*status));
            futures.push_back(threads_.back().connect_volumes(plan, generator, options_.should_check_history));
        }
        return wait_for_results(std::move(futures), SteadyClock::now(), [](size_t /*second*/) {}).status();
    }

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

    // Makes multipath clients follow ownership. Returns the array's unflushed bytes.
    std::optional<uint64_t> poll_array() {
        const Result<Json> status = admin_.get_status();
        if (!status.ok()) return std::nullopt;
        if (options_.connection.is_multipath) {
            assign_owners(*status, volumes_);
            for (LoadThread& thread : threads_) thread.update_owners(volumes_);
        }
        uint64_t total = 0;
        for (const Json& controller : status->at("controllers"))
            total += controller.at("unflushed_bytes").get<uint64_t>();
        return total;
    }

    Status sweep_slots(const std::string& name, Task<Status> (LoadGenerator::*sweep)(), Json& report) {
        const Instant start = SteadyClock::now();
        progress_.show_text(name);
        std::vector<std::future<Status>> futures;
        futures.reserve(threads_.size());
        for (LoadThread& thread : threads_) futures.push_back(thread.start_generator_task(sweep));
        const auto show_progress = [&](size_t /*second*/) {
            poll_array();
            uint64_t count = 0;
            for (LoadThread& thread : threads_)
                count += thread.call_generator(&LoadGenerator::get_swept_slot_count).get();
            progress_.show_text(fmt::format("{} {}%", name, count * 100 / slot_count_));
        };
        RETURN_IF_ERROR(wait_for_results(std::move(futures), start, show_progress).status());
        report[name + "_seconds"] = std::chrono::duration<double>(SteadyClock::now() - start).count();
        return {};
    }

    // Gives each thread its share of the rate or, after one request each, of the queue depth.
    std::vector<std::future<Result<PhaseStatistics>>> start_phase(const LoadPhase& phase, Instant start) {
        std::vector<std::future<Result<PhaseStatistics>>> futures;
        const double shared_depth = phase.rate > 0 ? 0 : phase.queue_depth - threads_.size();
        double cumulative_share = 0;
        for (size_t index = 0; index < threads_.size(); ++index) {
            const auto assigned_depth = std::lround(shared_depth * cumulative_share);
            cumulative_share += thread_shares_[index];
            const uint32_t depth = 1 + std::lround(shared_depth * cumulative_share) - assigned_depth;
            const LoadPhase part{phase.rate * thread_shares_[index], depth, phase.duration};
            futures.push_back(threads_[index].start_generator_task(
                [part, start](LoadGenerator& generator) { return generator.run_phase(part, start); }));
        }
        return futures;
    }

    void monitor_phase(size_t second_index, PhaseResult& result) {
        SecondStatistics second;
        for (LoadThread& thread : threads_) {
            if (is_interrupted_) thread.call_generator(&LoadGenerator::end_phase);
            const auto take_progress = [=](LoadGenerator& generator) { return generator.take_progress(second_index); };
            second.merge(thread.call_generator(take_progress).get());
        }
        const std::optional<uint64_t> unflushed_bytes = poll_array();
        if (unflushed_bytes) result.unflushed_bytes[second_index] = *unflushed_bytes;
        progress_.show_text(fmt::format("load {:3} s: {:7} requests/s, p99 {:6} us, max {:7} us, unflushed {}",
                                        second_index + 1, second.reply_count, second.latency.get_percentile_us(0.99),
                                        second.latency.get_maximum_us(),
                                        unflushed_bytes ? format_approximate_size(*unflushed_bytes) : "unknown"));
    }

    Result<PhaseResult> run_phase(const LoadPhase& phase) {
        const ServerSample before = sample_servers(admin_, options_.directory);
        const Instant start = SteadyClock::now() + kPhaseStartDelay;
        PhaseResult result{.phase = phase, .start_time = std::chrono::system_clock::now() + kPhaseStartDelay};
        const auto parts =
            wait_for_results(start_phase(phase, start), start, [&](size_t second) { monitor_phase(second, result); });
        RETURN_IF_ERROR(parts.status());
        PhaseStatistics& statistics = result.statistics;
        for (const Result<PhaseStatistics>& part : *parts) statistics.merge(*part);
        const uint64_t answered_count =
            statistics.read_latency.get_count() + statistics.write_latency.get_count() - statistics.unsent_count;
        result.server_usage = describe_server_usage(before, sample_servers(admin_, options_.directory), answered_count);
        return result;
    }

    const AdminClient& admin_;
    const BenchmarkOptions& options_;
    const std::atomic<bool>& is_interrupted_;
    ProgressLine progress_;
    std::vector<VolumeDescription> volumes_;
    uint64_t slot_count_ = 0;
    std::vector<double> thread_shares_;
    std::deque<LoadThread> threads_;
};

}  // namespace

Result<Json> run_benchmark(const AdminClient& admin, const BenchmarkOptions& options,
                           const std::atomic<bool>& is_interrupted) {
    return Benchmark(admin, options, is_interrupted).run_stages();
}

}  // namespace vdarray
