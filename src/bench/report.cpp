#include "bench/report.h"

#include <fmt/format.h>
#include "common/units.h"

namespace vdarray {
namespace {

Json describe_latency(const LatencyHistogram& latency) {
    return {{"count", latency.get_count()},
            {"p50", latency.get_percentile_us(0.5)},
            {"p99", latency.get_percentile_us(0.99)},
            {"p999", latency.get_percentile_us(0.999)},
            {"max", latency.get_maximum_us()}};
}

int64_t compute_rate(uint64_t count, Duration duration) {
    return duration > 0s ? std::llround(count / (duration / 1.0s)) : 0;
}

Json describe_database_streams(const PhaseResult& result) {
    using enum DatabaseStream;
    const auto describe_stream = [&](const std::set<DatabaseStream>& streams, std::optional<BulkJob> job = {}) {
        StreamStatistics total;
        for (const auto& [key, statistics] : result.statistics.streams) {
            if (streams.contains(key.first) && (!job || key.second == *job)) total.merge(statistics);
        }
        return Json{{"bytes_per_second", compute_rate(total.transferred_bytes, result.statistics.duration)},
                    {"latency_us", describe_latency(total.latency)}};
    };
    Json streams = {{"small_commits", describe_stream({kSmallCommit})},
                    {"large_commits", describe_stream({kLargeCommit})},
                    {"commits_in_checkpoint", describe_stream({kSmallCommit, kLargeCommit}, BulkJob::kCheckpoint)},
                    {"commits_in_backup", describe_stream({kSmallCommit, kLargeCommit}, BulkJob::kBackup)},
                    {"page_reads", describe_stream({kPageRead})},
                    {"page_reads_in_backup", describe_stream({kPageRead}, BulkJob::kBackup)},
                    {"checkpoints", describe_stream({kCheckpoint})},
                    {"backups", describe_stream({kBackup})}};
    streams["checkpoints"]["job_count"] = result.phase.database.checkpoints.concurrent_count;
    streams["backups"]["job_count"] = result.phase.database.backups.concurrent_count;
    return streams;
}

Json find_sample(const auto& samples, size_t second_index) {
    return samples.contains(second_index) ? Json(samples.at(second_index)) : Json();
}

Json describe_timeline(const PhaseResult& result) {
    Json timeline = Json::array();
    const size_t second_count = std::chrono::ceil<std::chrono::seconds>(result.statistics.duration).count();
    for (size_t index = 0; index < second_count; ++index) {
        const auto& seconds = result.statistics.seconds;
        const SecondStatistics second = index < seconds.size() ? seconds[index] : SecondStatistics{};
        timeline.push_back({{"reply_count", second.reply_count},
                            {"p99_us", second.latency.get_percentile_us(0.99)},
                            {"max_us", second.latency.get_maximum_us()},
                            {"unflushed_bytes", find_sample(result.unflushed_bytes, index)},
                            {"stolen_cpus", find_sample(result.stolen_cpus, index)}});
    }
    return timeline;
}

uint64_t find_worst_second_p99(const PhaseStatistics& statistics) {
    uint64_t worst = 0;
    for (const SecondStatistics& second : statistics.seconds) {
        worst = std::max(worst, second.latency.get_percentile_us(0.99));
    }
    return worst;
}

Json describe_worst_volume(const PhaseStatistics& statistics) {
    const auto worst = std::ranges::max_element(statistics.volume_latencies, {},
                                                [](const auto& entry) { return entry.second.get_percentile_us(0.99); });
    return {{"name", worst->first}, {"p99_us", worst->second.get_percentile_us(0.99)}};
}

// The least-squares slope.
Json compute_trend(const std::map<size_t, uint64_t>& samples) {
    if (samples.size() < 2) return nullptr;
    double mean_index = 0;
    for (const auto& [index, value] : samples) mean_index += static_cast<double>(index) / samples.size();
    double covariance = 0;
    double variance = 0;
    for (const auto& [index, value] : samples) {
        covariance += (index - mean_index) * value;
        variance += (index - mean_index) * (index - mean_index);
    }
    return std::llround(covariance / variance);
}

std::string format_figure(const Json& value, double scale = 1) {
    return value.is_null() ? "n/a" : fmt::format("{:.2f}", value.get<double>() * scale);
}

std::string format_latency(std::string_view label, const Json& latency) {
    if (latency.at("count") == 0) return "";
    return fmt::format("  {:<16}p50 {} us, p99 {} us, p99.9 {} us, max {} us\n", label, latency.at("p50").dump(),
                       latency.at("p99").dump(), latency.at("p999").dump(), latency.at("max").dump());
}

std::string format_server_usage(const Json& server) {
    return fmt::format(
        "  server CPU      {} us per request (controllers {}, drives {}, object store {})\n"
        "  flush           write amplification {}, {}% absorbed as overwrites, {} object requests per GB\n"
        "  hypervisor      withheld {} CPUs from this machine\n",
        format_figure(server.at("cpu_us_per_request")), format_figure(server.at("controller_cpu_us_per_request")),
        format_figure(server.at("drive_cpu_us_per_request")),
        format_figure(server.at("object_store_cpu_us_per_request")), format_figure(server.at("write_amplification")),
        format_figure(server.at("overwrite_share"), 100), format_figure(server.at("object_requests_per_gb")),
        format_figure(server.at("stolen_cpus")));
}

std::string format_stages(std::string_view label, const Json& stages) {
    std::vector<std::string> parts;
    for (const auto& [stage, microseconds] : stages.items()) {
        if (microseconds != 0) parts.push_back(fmt::format("{} {} us", stage, microseconds.dump()));
    }
    return parts.empty() ? "" : fmt::format("  {:<16}{}\n", label, fmt::join(parts, ", "));
}

std::string format_phase(const Json& phase) {
    std::string text = phase.at("offered_rate").is_null()
                           ? "Queue depth " + phase.at("queue_depth").dump()
                           : "Offered " + phase.at("offered_rate").dump() + " requests/s";
    text += fmt::format(" for {} s\n  achieved        {} requests/s, {} MB/s; {} never sent, {} resent\n",
                        format_figure(phase.at("duration_seconds")), phase.at("achieved_rate").dump(),
                        format_figure(phase.at("bytes_per_second"), 1e-6), phase.at("unsent_count").dump(),
                        phase.at("resent_count").dump());
    text += format_latency("writes", phase.at("write_latency_us"));
    text += format_latency("reads", phase.at("read_latency_us"));
    for (const auto& [name, stream] : phase.at("database").items()) {
        const std::string label =
            fmt::format("  {:<22}{:>8} MB/s, ", name, format_figure(stream.at("bytes_per_second"), 1e-6));
        text += format_latency(label, stream.at("latency_us"));
    }
    text += format_latency("send delay", phase.at("send_delay_us"));
    text += fmt::format("  worst p99       {} us in one second, {} us on volume {}\n  longest stall   {} ms\n",
                        phase.at("worst_second_p99_us").dump(), phase.at("worst_volume").at("p99_us").dump(),
                        phase.at("worst_volume").at("name").get<std::string>(),
                        format_figure(phase.at("longest_stall_seconds"), 1e3));
    text += format_stages("mean write", phase.at("write_stages_us").at("all"));
    text += format_stages("slowest 1%", phase.at("write_stages_us").at("slowest_percent"));
    text += format_server_usage(phase.at("server"));
    return text +
           fmt::format("  unflushed trend {} MB/s\n", format_figure(phase.at("unflushed_bytes_per_second"), 1e-6));
}

}  // namespace

Json describe_workload(const Workload& workload) {
    return {{"request_size", workload.is_database ? Json() : Json(workload.request_size)},
            {"working_set_bytes", workload.working_set_size},
            {"skew", workload.skew},
            {"is_sequential", workload.is_sequential},
            {"is_compressible", workload.is_compressible},
            {"is_database", workload.is_database}};
}

Json describe_phase(const PhaseResult& result, const Workload& workload) {
    const PhaseStatistics& statistics = result.statistics;
    const double duration = statistics.duration / 1.0s;
    const bool is_open_loop = result.phase.rate > 0;
    return {{"offered_rate", is_open_loop ? Json(std::llround(result.phase.rate)) : Json()},
            {"queue_depth", is_open_loop ? Json() : Json(result.phase.queue_depth)},
            {"read_share", result.phase.mix.read_share},
            {"zero_share", result.phase.mix.zero_share},
            {"repeat_share", result.phase.mix.repeat_share},
            {"start_unix_time", result.start_time.time_since_epoch() / 1.0s},
            {"duration_seconds", duration},
            {"achieved_rate", compute_rate(statistics.reply_count, statistics.duration)},
            {"bytes_per_second", compute_rate(statistics.transferred_bytes, statistics.duration)},
            {"unsent_count", statistics.unsent_count},
            {"resent_count", statistics.resent_count},
            {"write_latency_us", describe_latency(statistics.write_latency)},
            {"read_latency_us", describe_latency(statistics.read_latency)},
            {"send_delay_us", describe_latency(statistics.send_delay)},
            {"worst_second_p99_us", find_worst_second_p99(statistics)},
            {"worst_volume", describe_worst_volume(statistics)},
            {"longest_stall_seconds", statistics.longest_stall / 1.0s},
            {"last_stall_end_seconds", statistics.last_stall_end / 1.0s},
            {"database", workload.is_database ? describe_database_streams(result) : Json()},
            {"server", result.server_usage},
            {"busy_shares", result.busy_shares},
            {"stall_shares", result.stall_shares},
            {"write_stages_us", result.write_stages},
            {"unflushed_bytes_per_second", compute_trend(result.unflushed_bytes)},
            {"timeline", describe_timeline(result)}};
}

std::string format_report(const Json& report) {
    std::string text;
    for (const Json& phase : report.at("phases")) text += format_phase(phase);
    return text + fmt::format("Read back and verified {} on {} volumes{}\n",
                              format_approximate_size(report.at("verified_bytes")), report.at("volume_count").dump(),
                              report.at("is_history_checked") == true ? "; the history is linearizable" : "");
}

}  // namespace vdarray
