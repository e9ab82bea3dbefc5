#include "simulation/setting_limits.h"

namespace vdarray {

constexpr uint64_t kTiB = 1024 * kGiB;

// Ordinary seeds reach the other lower limits, and store_settings_test.cpp combines those of the store.
std::vector<SettingLimit> list_setting_limits() {
    const std::vector<std::string> timing_checks = {
        "progress", "progress without bucket", "recovery",   "stability", "truthful status",
        "repair",   "clean storage",           "free space", "livelock"};
    return {
        {"MinFailureTimeout",
         [](Config& config) {
             config.array.heartbeat_interval = 1ms;
             config.array.failure_timeout = 10ms;
         },
         timing_checks, /*is_slow=*/true},
        {"MaxFailureTimeout",
         [](Config& config) {
             config.array.heartbeat_interval = 10s;
             config.array.failure_timeout = 10min;
         },
         timing_checks, /*is_slow=*/true},
        {"MaxHeartbeatIntervalForTimeout",
         [](Config& config) { config.array.heartbeat_interval = config.array.failure_timeout / 2; }},
        {"MaxWorkerCount", [](Config& config) { config.controller.worker_count = 64; }},
        {"MaxBackgroundThreadCount", [](Config& config) { config.controller.background_thread_count = 64; }},
        {"ReservedFailoverWorkers", [](Config& config) { config.controller.reserve_failover_workers = true; }},
        {"MaxBalanceThreshold", [](Config& config) { config.controller.balance_threshold = 10'000'000; }},
        {"MaxWriteBufferSize", [](Config& config) { config.controller.write_buffer_size = kTiB; }},
        {"MaxMapCacheSize", [](Config& config) { config.controller.map_cache_size = kTiB; }},
        // A drive with a damaged log scans its whole device.
        {"MaxLogDeviceSize", [](Config& config) { config.log.device_size = kTiB; }, {"progress", "recovery"}},
        {"MaxBatchInterval", [](Config& config) { config.log.batch_interval = 10ms; }},
        {"MaxDataCapacity", [](Config& config) { config.drive.data_capacity = 1024 * kTiB; }},
        {"MinRefillRate",
         [](Config& config) { config.drive.refill_min_rate = config.drive.refill_max_rate = kKiB; },
         {"recovery", "repair", "clean storage"}},
        {"MaxRefillRate", [](Config& config) { config.drive.refill_min_rate = config.drive.refill_max_rate = kTiB; }},
        {"MinAppendLatencyTarget", [](Config& config) { config.drive.append_latency_target = 1us; }},
        {"MaxAppendLatencyTarget", [](Config& config) { config.drive.append_latency_target = 1min; }},
        {"MinScrubInterval", [](Config& config) { config.drive.scrub_interval = 1s; }},
        {"MaxScrubInterval", [](Config& config) { config.drive.scrub_interval = 8760h; }},
    };
}

RunOptions make_limit_options(const SettingLimit& limit) {
    const auto edit_tunables = [edit_config = limit.edit_config](Tunables& tunables) {
        edit_config(tunables.config);
        // Latency without a fault must not look like a failure.
        const Duration max_latency = tunables.config.array.failure_timeout / 20;
        for (LatencyModel* latency : {&tunables.network.latency, &tunables.disk_latency}) {
            latency->maximum = std::min(latency->maximum, max_latency);
            latency->spike_maximum = std::min(latency->spike_maximum, max_latency);
        }
    };
    return {.edit_tunables = edit_tunables, .inapplicable_checks = limit.inapplicable_checks};
}

}  // namespace vdarray
