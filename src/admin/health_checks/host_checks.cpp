// NVMe hosts that would not resume I/O within 10 s of a controller failure.
#include <fmt/format.h>

#include <set>

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

// Linux 6.1 leaves a silent path after up to 2.5 keep-alive timeouts and 1 s.
constexpr Duration kMaxKeepAliveTimeout = 3s;
constexpr size_t kMaxListedHostCount = 10;

std::string get_host_label(const HostPath& path) {
    return path.host_name.empty() ? fmt::format("{:?}", path.nqn) : path.host_name;
}

std::vector<std::string> list_single_path_hosts(const ControllerStatus& controller, const ControllerStatus& peer) {
    std::set<std::string> labels;
    for (const HostPath& path : controller.host_paths) {
        if (path.may_have_volumes) labels.insert(get_host_label(path));
    }
    for (const HostPath& path : peer.host_paths) labels.erase(get_host_label(path));
    return {labels.begin(), labels.end()};
}

}  // namespace

std::string format_host_list(std::span<const std::string> labels) {
    const size_t listed_count = std::min(labels.size(), kMaxListedHostCount);
    const std::string remainder =
        listed_count < labels.size() ? fmt::format(" and {} more", labels.size() - listed_count) : "";
    return fmt::format("NVMe host(s) {}{}", fmt::join(labels.first(listed_count), ", "), remainder);
}

void check_hosts(HealthAssessment& assessment) {
    HealthReport& report = assessment.report;
    std::set<std::string> slow_hosts;
    for (size_t index = 0; index < kControllerCount; ++index) {
        const ControllerStatus& controller = assessment.status.controllers[index];
        const ControllerStatus& peer = assessment.status.controllers[1 - index];
        for (const HostPath& path : controller.host_paths) {
            if (path.keep_alive_timeout == 0s || path.keep_alive_timeout > kMaxKeepAliveTimeout) {
                slow_hosts.insert(get_host_label(path));
            }
        }
        if (is_serving(peer.state)) report.single_path_hosts[index] = list_single_path_hosts(controller, peer);
        if (report.single_path_hosts[index].empty()) continue;
        assessment.add_problem(
            Health::kHealthy,
            fmt::format("{} have only one path, to {}, and would lose their volumes with it",
                        format_host_list(report.single_path_hosts[index]), assessment.config.controllers[index].name),
            fmt::format("On each of them, run the line for {} that `vdarray host connect-command` prints.",
                        assessment.config.controllers[1 - index].name));
    }
    report.slow_failover_hosts.assign(slow_hosts.begin(), slow_hosts.end());
    if (slow_hosts.empty()) return;
    assessment.add_problem(
        Health::kHealthy,
        fmt::format("{} have a keep-alive timeout over {} s or none, so they can stall for over 10 s when a controller "
                    "goes silent",
                    format_host_list(report.slow_failover_hosts), kMaxKeepAliveTimeout / 1s),
        "On each of them, disconnect one path at a time, and connect it again with the options of "
        "`vdarray host connect-command`.");
}

}  // namespace vdarray
