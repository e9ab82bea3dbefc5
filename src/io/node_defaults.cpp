#include "io/node_defaults.h"

#include <ifaddrs.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "common/thread_layout.h"
#include "io/cpu_affinity.h"

namespace vdarray {
namespace {

constexpr Duration kPollDuration = 1ms;
constexpr size_t kMinBackgroundCpuCount = 2;
constexpr int kControllerBackgroundCpuCount = 4;  // For 250,000 writes/s. Append threads get only further CPUs.
constexpr int kMaxBackgroundThreadCount = 8;
constexpr uint64_t kControllerWorkingMemory = 3 * kGiB;  // Collection, log fragments being loaded, and requests.
constexpr uint64_t kDriveWorkingMemory = 512 * kMiB;

std::set<std::string> list_local_hosts() {
    std::set<std::string> hosts;
    ifaddrs* entries = nullptr;
    if (::getifaddrs(&entries) != 0) return hosts;
    for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
        std::array<char, NI_MAXHOST> host{};
        if (entry->ifa_addr != nullptr && ::getnameinfo(entry->ifa_addr, sizeof(sockaddr_in6), host.data(), host.size(),
                                                        nullptr, 0, NI_NUMERICHOST) == 0) {
            hosts.emplace(host.data());
        }
    }
    ::freeifaddrs(entries);
    return hosts;
}

bool is_machine_shared(const Config& config, const NodeConfig& node, const NodeResources& resources) {
    bool is_shared = false;
    visit_nodes(config, [&](const NodeConfig& other) {
        is_shared |= &other != &node && (other.host == node.host || other.host.starts_with("127.") ||
                                         resources.local_hosts.contains(other.host));
    });
    return is_shared;
}

// Returns the resources that `node` can claim for itself.
NodeResources get_dedicated_resources(const Config& config, const NodeConfig& node, NodeResources resources) {
    if (is_machine_shared(config, node, resources)) return {};
    if (resources.has_cpu_quota || config.io.poll_duration == 0ns) resources.cpus.clear();
    return resources;
}

void choose_polling(Config::Io& io, NodeConfig& node, const NodeResources& resources, const CpuDemand& demand) {
    const bool has_enough_cpus = resources.cpus.size() >= demand.foreground_count + kMinBackgroundCpuCount;
    io.poll_duration = io.poll_duration.value_or(has_enough_cpus ? kPollDuration : 0ns);
    if (!has_enough_cpus || !node.foreground_cpus.empty() || !node.background_cpus.empty()) return;
    CpuDivision division = divide_cpus(resources.cpus, resources.topology, demand);
    node.foreground_cpus = std::move(division.foreground_cpus);
    node.background_cpus = std::move(division.background_cpus);
    io.yield_when_idle = true;
}

}  // namespace

// A container sees its own control group at the root. Without a limit, the files are absent or start with "max".
NodeResources detect_node_resources() {
    NodeResources resources{.cpus = get_allowed_cpus(),
                            .topology = detect_cpu_topology(),
                            .memory_bytes = static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE)),
                            .local_hosts = list_local_hosts()};
    if (uint64_t quota = 0, period = 0; std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period) {
        resources.has_cpu_quota = quota < period * resources.cpus.size();
    }
    if (uint64_t limit = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> limit) {
        resources.memory_bytes = std::min(resources.memory_bytes, limit);
    }
    return resources;
}

void apply_controller_defaults(Config& config, size_t index, const NodeResources& resources) {
    NodeConfig& node = config.controllers[index];
    Config::Controller& settings = config.controller;
    const NodeResources dedicated = get_dedicated_resources(config, node, resources);
    const int foreground_cpu_count = node.foreground_cpus.empty()
                                         ? std::ssize(dedicated.cpus) - kControllerBackgroundCpuCount
                                         : std::ssize(node.foreground_cpus);
    const ThreadLayout layout(settings);
    settings.append_thread_count = settings.append_thread_count.value_or(
        std::clamp<int>(foreground_cpu_count - static_cast<int>(layout.get_workers_per_set()), 0,
                        layout.get_preferred_append_threads_per_set()));
    // One set of threads sleeps while both controllers are up, so on a small machine the sets share their CPUs.
    const int cpu_count =
        std::clamp<int>(foreground_cpu_count, layout.get_threads_per_set(), layout.get_thread_count());
    settings.background_thread_count = settings.background_thread_count.value_or(
        std::clamp<int>(std::ssize(resources.cpus) - cpu_count, kMinBackgroundCpuCount, kMaxBackgroundThreadCount));
    choose_polling(config.io, node, dedicated,
                   {static_cast<size_t>(cpu_count), kControllerBackgroundCpuCount, index * cpu_count});
    config.io.yield_when_idle |=
        !node.foreground_cpus.empty() && node.foreground_cpus.size() < layout.get_thread_count();

    settings.memory_bytes = resources.memory_bytes;
    const uint64_t heap_size = kControllerCount * settings.write_buffer_size + kControllerWorkingMemory;
    std::optional<uint64_t>& memory = config.preallocation.controller_memory;
    memory = memory.value_or(std::min(heap_size, dedicated.memory_bytes / 4));
}

bool is_reserved_on_shared_cpu(const Config& config, size_t index, size_t position) {
    const ThreadLayout layout(config.controller);
    const NodeConfig& node = config.controllers[index];
    const NodeConfig& peer = config.controllers[(index + 1) % config.controllers.size()];
    if (layout.get_set_count() == 1 || position / layout.get_threads_per_set() == index) return false;
    if (node.foreground_cpus.empty() || node.background_cpus.empty() || config.io.poll_duration == 0ns) return false;
    return node.foreground_cpus.size() < layout.get_thread_count() ||
           (node.host == peer.host && node.foreground_cpus == peer.foreground_cpus);
}

void apply_drive_defaults(Config& config, size_t index, const NodeResources& resources) {
    const NodeResources dedicated = get_dedicated_resources(config, config.get_drive_node(index), resources);
    choose_polling(config.io, config.get_drive_node(index), dedicated, {1, kMinBackgroundCpuCount, index});
    std::optional<uint64_t>& memory = config.preallocation.drive_memory;
    memory = memory.value_or(std::min(kDriveWorkingMemory, dedicated.memory_bytes / 4));
}

}  // namespace vdarray
