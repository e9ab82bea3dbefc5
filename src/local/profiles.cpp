#include "local/profiles.h"

#include <fmt/format.h>

#include "common/assert.h"
#include "common/config_file.h"
#include "common/thread_layout.h"

namespace vdarray {
namespace {

Profile make_dev_profile() {
    return {.name = "dev",
            .settings = {
                "array.shard_count=8",
                "controller.worker_count=2",
                "controller.reserve_failover_workers=false",
                "controller.background_thread_count=2",
                "controller.write_buffer_size=128MiB",
                "controller.map_cache_size=64MiB",
                "log.device_size=64MiB",
                "drive.data_capacity=8GiB",
                "store.strip_size=1MiB",
                "io.poll_duration=0",
                "preallocation.controller_memory=0",
                "preallocation.drive_memory=0",
            }};
}

// The reference configuration of docs/performance.md.
Profile make_saltmarsh_profile(size_t cpu_count) {
    // Two more workers take their CPUs from the background threads. See journal/reference-tail.md.
    constexpr size_t kMinCpuCountForTenWorkers = 32;
    return {.name = "saltmarsh",
            .settings =
                {
                    cpu_count >= kMinCpuCountForTenWorkers ? "controller.worker_count=10" : "controller.worker_count=8",
                    "controller.background_thread_count=6",
                    "controller.write_buffer_size=2GiB",
                    "controller.map_cache_size=4GiB",
                    "log.device_size=2GiB",
                    "drive.data_capacity=1.5GiB",
                    "store.strip_size=1MiB",
                    "preallocation.controller_memory=4GiB",
                    "preallocation.drive_memory=256MiB",
                    "preallocation.local_disk=1.5GiB",
                    "preallocation.bucket=36GiB",  // Restore points keep collected segments.
                    "injection.log_latency=200us",
                    "injection.log_jitter=30us",
                    "injection.log_stall_probability=0.001",
                    "injection.log_stall_duration=2ms",
                    "injection.log_queue_depth=32",
                    "injection.log_bandwidth=1GB",
                    "injection.object_latency=20ms",
                    "injection.object_jitter=10ms",
                    "injection.object_bandwidth=100MB",
                    "injection.object_error_probability=0.001",
                },
            .is_pinned = true};
}

}  // namespace

Result<Profile> find_profile(std::string_view name, size_t cpu_count) {
    for (const Profile& profile : {make_dev_profile(), make_saltmarsh_profile(cpu_count)}) {
        if (profile.name == name) return profile;
    }
    return make_error(StatusCode::kInvalidArgument, "unknown profile {:?}; use dev or saltmarsh", name);
}

void add_local_drives(Config& config, size_t drive_count) {
    for (size_t index = config.drives.size(); index < drive_count; ++index) {
        DriveNodeConfig& drive = config.drives.emplace_back();
        drive.name = fmt::format("drive-{:02}", index);
        drive.log_path = drive.name + "/log";
        drive.data_directory = drive.name + "/data";
    }
}

Config make_local_config(const Profile& profile, size_t drive_count) {
    Config config;
    config.array.secret_file = "array.secret";
    config.admin.token_file = "admin.token";
    config.encryption.key_file = "encryption.key";
    config.object_store.bucket = "vdarray";
    for (size_t index = 0; index < kControllerCount; ++index) {
        config.controllers.emplace_back().name = fmt::format("controller-{}", index);
    }
    add_local_drives(config, drive_count);
    for (const std::string& setting : profile.settings) {
        ASSERT_INVARIANT(apply_setting(config, setting).ok(), "profile {} has invalid setting {}", profile.name,
                         setting);
    }
    return config;
}

std::vector<int> assign_cpus(Config& config, const std::vector<int>& cpus) {
    constexpr size_t kMaxDriveCpuCount =
        kDriveGroupSize;  // The drives that share a CPU are then in different drive groups.
    constexpr size_t kMaxClientCpuCount = 5;
    // For the drives' log threads, the clients and the background threads together.
    constexpr size_t kMinRemainingCpuCount = 12;
    constexpr size_t kPreferredRemainingCpuCount = 17;
    // Reserved workers sleep while the other controller is up, so they can have the CPUs of its busy workers.
    const bool shares_worker_cpus = config.controller.reserve_failover_workers;
    Config::Controller settings = config.controller;
    const ThreadLayout layout(settings);
    const auto count_controller_cpus = [&] {
        return (shares_worker_cpus ? 1 : kControllerCount) * layout.get_thread_count();
    };
    if (!settings.append_thread_count) {
        settings.append_thread_count = layout.get_preferred_append_threads_per_set();
        if (cpus.size() < count_controller_cpus() + kPreferredRemainingCpuCount) settings.append_thread_count = 0;
    }
    const size_t thread_count = layout.get_thread_count();
    const bool is_pinned = cpus.size() >= count_controller_cpus() + kMinRemainingCpuCount;
    if (is_pinned && settings.append_thread_count == 0U) config.controller.append_thread_count = 0;

    // Foreground threads take the highest CPUs, as the kernel's own work tends to run on the lowest.
    std::vector<int> background_cpus = is_pinned ? cpus : std::vector<int>();
    const auto take_cpus = [&](size_t count) {
        const auto first = background_cpus.end() - std::min(count, background_cpus.size());
        std::vector<int> taken(first, background_cpus.end());
        background_cpus.erase(first, background_cpus.end());
        return taken;
    };
    config.controllers[0].foreground_cpus = take_cpus(thread_count);
    config.controllers[1].foreground_cpus =
        shares_worker_cpus ? config.controllers[0].foreground_cpus : take_cpus(thread_count);
    const size_t client_cpu_count = std::min(kMaxClientCpuCount, background_cpus.size() / 3);
    const size_t drive_cpu_count =
        std::clamp<size_t>((background_cpus.size() - client_cpu_count + 1) / 2, 1, kMaxDriveCpuCount);
    for (size_t index = 0; index < config.drives.size(); ++index) {
        config.drives[index].foreground_cpus =
            index < drive_cpu_count ? take_cpus(1) : config.drives[index % drive_cpu_count].foreground_cpus;
    }
    std::vector<int> client_cpus = take_cpus(client_cpu_count);
    visit_nodes(config, [&](NodeConfig& node) { node.background_cpus = background_cpus; });
    // A thread that changes its CPU loses its cache, so each drive prefers one, and they share the last for bursts.
    for (size_t index = 0; is_pinned && index < config.drives.size(); ++index) {
        config.drives[index].background_cpus = {background_cpus[index % (background_cpus.size() - 1)],
                                                background_cpus.back()};
    }
    config.io.poll_duration = is_pinned ? 1ms : 0ms;
    config.io.yield_when_idle = is_pinned;
    return client_cpus;
}

}  // namespace vdarray
