#include "bench/server_usage.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include "common/files.h"
#include "io/busy_meter.h"
#include "local/process.h"

namespace vdarray {
namespace {

std::map<std::string, double> parse_metrics(const std::string& text) {
    std::map<std::string, double> metrics;
    for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
        double value = 0;
        if (line.front() == '#' || !absl::SimpleAtod(line.substr(line.rfind(' ') + 1), &value)) continue;
        metrics[std::string(line.substr(0, line.find_first_of("{ ")))] += value;
    }
    return metrics;
}

// Adds the metrics of threads and stages in `text`. `node` is ROLE/NODE.
void add_latency_metrics(const std::string& text, const std::string& node, ServerSample& sample) {
    for (const absl::string_view line : absl::StrSplit(text, '\n')) {
        const std::vector<std::string> parts = absl::StrSplit(line, '"');  // The label values have odd indexes.
        double value = 0;
        if (parts.size() < 3 || !absl::SimpleAtod(line.substr(line.rfind(' ') + 1), &value)) continue;
        const absl::string_view name = line.substr(0, line.find('{'));
        if (name == "vdarray_thread_busy_seconds_total") sample.busy_seconds[node + "/" + parts[1]] = value;
        if (name == "vdarray_thread_stall_seconds_total") sample.stall_seconds[node + "/" + parts[1]] = value;
        double min_latency = 0;
        if (!absl::SimpleAtod(parts[1], &min_latency)) continue;
        if (name == "vdarray_traced_writes_total") sample.write_stages[min_latency].write_count += value;
        if (name == "vdarray_write_stage_seconds_total" && parts.size() > 3)
            sample.write_stages[min_latency].seconds[parts[3]] += value;
    }
}

double get_counter_increase(const ServerSample& before, const ServerSample& after, const std::string& name) {
    const auto get_value = [full_name = "vdarray_" + name](const ServerSample& sample, const std::string& node) {
        const auto metrics = sample.nodes.find(node);
        return metrics != sample.nodes.end() && metrics->second.contains(full_name) ? metrics->second.at(full_name) : 0;
    };
    double total = 0;
    for (const auto& [node, metrics] : after.nodes) {
        const double first = get_value(before, node);
        const double last = get_value(after, node);
        total += last >= first ? last - first : last;  // A counter restarts with its process.
    }
    return total;
}

Json compute_ratio(double numerator, double denominator) {
    return denominator > 0 ? Json(std::round(numerator / denominator * 1000) / 1000) : Json();
}

}  // namespace

StealSample sample_steal_time() {
    constexpr size_t kStealTime = 8;  // Index into the first line of proc_stat(5).
    const std::vector<std::string> fields =
        absl::StrSplit(read_whole_file("/proc/stat").value_or(""), ' ', absl::SkipEmpty());
    return {fields.size() > kStealTime ? std::stod(fields[kStealTime]) / sysconf(_SC_CLK_TCK) : 0,
            std::chrono::steady_clock::now()};
}

double compute_stolen_cpus(const StealSample& before, const StealSample& after) {
    return std::round((after.cpu_seconds - before.cpu_seconds) / ((after.time - before.time) / 1.0s) * 100) / 100;
}

ServerSample sample_servers(const AdminClient& admin, const std::string& directory) {
    ServerSample sample{.steal = sample_steal_time()};
    if (const Result<ClusterFile> cluster = read_cluster_file(directory); !directory.empty() && cluster.ok()) {
        for (const ClusterNode& node : cluster->nodes) {
            const std::optional<double> cpu_seconds = read_cpu_seconds(node.process);
            if (cpu_seconds) sample.processes[node.process.pid] = {node.role, *cpu_seconds};
        }
    }
    for (const auto& [name, times] : BusyMeter::get_thread_times()) {
        sample.busy_seconds["bench/bench/" + name] = times.busy_time / 1.0s;
        sample.stall_seconds["bench/bench/" + name] = times.stall_time / 1.0s;
    }
    const Result<Json> status = admin.get_status();
    if (!status.ok()) return sample;
    for (const std::string role : {"controller", "drive"}) {
        for (const Json& node : status->at(role + "s")) {
            if (node.at("state") == "down") continue;
            const Result<std::string> text = admin.fetch_text(node.at("admin_url").get<std::string>() + "/metrics");
            if (!text.ok()) continue;
            const std::string name = node.at("name");
            sample.nodes[name] = parse_metrics(*text);
            add_latency_metrics(*text, fmt::format("{}/{}", role, name), sample);
        }
    }
    return sample;
}

Json describe_server_usage(const ServerSample& before, const ServerSample& after, uint64_t request_count) {
    std::map<NodeRole, double> cpu_us;
    double total_cpu_us = 0;
    for (const auto& [pid, usage] : after.processes) {
        const double initial = before.processes.contains(pid) ? before.processes.at(pid).cpu_seconds : 0;
        cpu_us[usage.role] += (usage.cpu_seconds - initial) * 1e6;
        total_cpu_us += (usage.cpu_seconds - initial) * 1e6;
    }
    const double divisor = after.processes.empty() ? 0 : request_count;
    const auto get_increase = std::bind_front(get_counter_increase, std::cref(before), std::cref(after));
    const double written_bytes = get_increase("store_user_bytes_total");
    return {
        {"cpu_us_per_request", compute_ratio(total_cpu_us, divisor)},
        {"controller_cpu_us_per_request", compute_ratio(cpu_us[NodeRole::kController], divisor)},
        {"drive_cpu_us_per_request", compute_ratio(cpu_us[NodeRole::kDrive], divisor)},
        {"object_store_cpu_us_per_request", compute_ratio(cpu_us[NodeRole::kObjectStore], divisor)},
        {"stolen_cpus", compute_stolen_cpus(before.steal, after.steal)},
        {"write_amplification", compute_ratio(get_increase("store_segment_bytes_total"), written_bytes)},
        {"overwrite_share", compute_ratio(get_increase("store_absorbed_bytes_total"), written_bytes)},
        {"object_requests_per_gb", compute_ratio(get_increase("object_store_requests_total"), written_bytes / 1e9)}};
}

Json describe_thread_shares(const ThreadSeconds& before, const ThreadSeconds& after, Duration duration) {
    Json shares = Json::object();
    for (const auto& [thread, seconds] : after) {
        const auto initial = before.find(thread);
        if (initial == before.end() || seconds < initial->second) continue;
        shares[thread] = std::round((seconds - initial->second) / (duration / 1.0s) * 1e5) / 1e5;
    }
    return shares;
}

}  // namespace vdarray
