#include "simulation/tunables.h"

namespace vdarray {
namespace {

Config generate_config(SimulationRandom& random, const WorkloadOptions& workload) {
    const size_t drive_group_count = random.choose_from({1, 1, 1, 2});
    Config config = make_base_config(drive_group_count);
    config.array.shard_count = drive_group_count == 2 ? 4 : random.choose_from({1, 2, 2, 3, 4});
    config.controller.worker_count = random.choose_from({1, 2, 2, 3});
    config.controller.balance_threshold = random.choose_from({0, 1, 1});
    config.controller.background_thread_count = random.choose_from({1, 1, 2});
    config.controller.write_buffer_size = random.choose_from({256 * kKiB, kMiB, 8 * kMiB});
    config.controller.map_cache_size = random.choose_from({16 * kKiB, kMiB});
    // The reserve, a quarter of the smallest log, has room for the largest record of every shard.
    const uint64_t min_log_size = 256 * kKiB * std::max<uint64_t>(2, config.array.shard_count / drive_group_count);
    config.log.device_size = random.choose_from({min_log_size, min_log_size, 2 * kMiB, 8 * kMiB});
    config.log.batch_interval = random.choose_from<Duration>({0us, 60us, 500us});
    config.store.collection_step_size = 2 * config.controller.map_cache_size;
    config.store.strip_size = random.choose_from({16 * kKiB, 32 * kKiB, 128 * kKiB});
    // At the smallest capacity, the volumes fill half of a drive group, apart from a few segments in flight per shard.
    const uint64_t volume_count = config.array.shard_count / drive_group_count + 1;
    const uint64_t min_capacity =
        volume_count * (2 * workload.active_size / kNarrowDataStripCount + 2 * config.store.strip_size);
    config.drive.data_capacity = min_capacity * random.choose_from({1, 1, 3, 1000});
    config.store.flush_age = random.choose_from<Duration>({200ms, 1s, 3s, 10s});
    return config;
}

WorkloadOptions generate_workload_options(SimulationRandom& random) {
    return {.active_size = random.choose_from({128 * kKiB, 256 * kKiB, 512 * kKiB}),
            .hot_size = random.choose_from({4 * kKiB, 16 * kKiB, 64 * kKiB}),
            .host_count = random.generate_between(2, 3),
            .queue_depth = random.generate_between(1, 4),
            .burst_size = random.choose_from<size_t>({8, 16, 48}),
            .think_time = random.choose_from<Duration>({40ms, 100ms}),
            .request_timeout = random.choose_from<Duration>({300ms, 1500ms, 3s}),
            .read_probability = random.choose_from({0.3, 0.5}),
            .zero_probability = random.choose_from({0.0, 0.05, 0.2}),
            .large_probability = random.choose_from({0.01, 0.05, 0.2}),
            .generation_probability = random.choose_from({0.0, 0.5, 1.0})};
}

}  // namespace

Config make_base_config(size_t drive_group_count) {
    Config config;
    for (size_t index = 0; index < kControllerCount; ++index) {
        ControllerNodeConfig& node = config.controllers.emplace_back();
        node.name = node.host = fmt::format("controller-{}", index);
    }
    for (size_t index = 0; index < drive_group_count * kDriveGroupSize; ++index) {
        DriveNodeConfig& node = config.drives.emplace_back();
        node.name = node.host = fmt::format("drive-{:02}", index);
    }
    config.array.secret = "simulated secret";
    config.admin.allow_plaintext = true;
    config.hosts = {.allow_unauthenticated = true, .allow_unrestricted_loopback = true};
    config.encryption.keys = {EncryptionKey{1}};
    config.controller.background_thread_count = config.controller.worker_count = 1;
    config.controller.reserve_failover_workers = false;
    config.controller.append_thread_count = 0;
    config.log.device_size = 8 * kMiB;
    config.drive.scrub_interval = 10s;
    config.store.strip_size = 128 * kKiB;
    config.store.segment_width = kNarrowSegmentWidth;
    return config;
}

Tunables generate_tunables(SimulationRandom& random) {
    using enum FaultScope;
    const WorkloadOptions workload = generate_workload_options(random);
    Tunables tunables{
        .config = generate_config(random, workload),
        .network = {.latency = {.minimum = 5us,
                                .maximum = random.choose_from<Duration>({20us, 200us, 2ms}),
                                .spike_probability = random.choose_from({0.0, 0.001, 0.02}),
                                .spike_maximum = 50ms},
                    .split_probability = random.choose_from({0.0, 0.05, 0.3}),
                    .window_size = random.choose_from({32 * kKiB, kMiB})},
        .disk_latency = {.minimum = 10us,
                         .maximum = random.choose_from<Duration>({50us, 500us, 5ms}),
                         .spike_probability = random.choose_from({0.0, 0.02}),
                         .spike_maximum = 50ms},
        .bucket_latency = {.minimum = 200us,
                           .maximum = random.choose_from<Duration>({1ms, 10ms, 40ms}),
                           .spike_probability = random.choose_from({0.0, 0.01}),
                           .spike_maximum = 300ms},
        .listing_page_size = random.choose_from<size_t>({3, 10, 1000}),
        .workload = workload,
        .has_drill = random.generate_bool(0.15),
        .has_volume_churn = random.generate_bool(0.4),
        .fault_scope = random.choose_from({kWithinBudget, kWithinBudget, kWithinBudget, kWithinBudget, kTransientExcess,
                                           kTransientExcess, kTransientExcess, kDataLoss})};
    if (random.generate_bool(0.25)) {
        tunables.added_drive_group_count = random.choose_from({1, 1, 2});
        Config& config = tunables.config;
        config.drives = make_base_config(config.get_drive_group_count() + tunables.added_drive_group_count).drives;
    }
    return tunables;
}

void add_bucket_outages(Tunables& tunables) {
    tunables.has_bucket_outages = true;
    tunables.config.controller.write_buffer_size = 128 * kKiB;
}

void make_flush_wait_for_bucket(Tunables& tunables) {
    tunables.config.injection.upload_wait_controller_mask = (1U << kControllerCount) - 1;
}

void use_wide_segments(Tunables& tunables) {
    Config& config = tunables.config;
    config.store.segment_width = kWideSegmentWidth;
    tunables.has_mixed_segment_widths = config.controller.worker_count == 1;
    if (config.get_drive_group_count() > 1) return;
    config.drives = make_base_config(config.controller.background_thread_count == 1U ? 2 : 3).drives;
}

std::string describe_tunables(const Tunables& tunables) {
    const Config& config = tunables.config;
    return fmt::format(
        "fault_scope={} nvme={} drives={} shards={} workers={} write_buffer={}KiB log={}KiB capacity={}KiB strip={}KiB "
        "flush_age={}ms active_size={}KiB request_timeout={}ms network={}us disk={}us bucket={}ms",
        static_cast<int>(tunables.fault_scope), tunables.workload.uses_nvme, config.drives.size(),
        config.array.shard_count, config.controller.worker_count, config.controller.write_buffer_size / kKiB,
        config.log.device_size / kKiB, config.drive.data_capacity / kKiB, config.store.strip_size / kKiB,
        config.store.flush_age / 1ms, tunables.workload.active_size / kKiB, tunables.workload.request_timeout / 1ms,
        tunables.network.latency.maximum / 1us, tunables.disk_latency.maximum / 1us,
        tunables.bucket_latency.maximum / 1ms);
}

}  // namespace vdarray
