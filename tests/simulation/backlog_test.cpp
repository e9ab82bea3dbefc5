// `benchmarks/run.py peak store-pause-5s` at a small scale, with a bucket whose bandwidth limits flush.
#include <gtest/gtest.h>

#include "simulation/script.h"

namespace vdarray {
namespace {

constexpr uint32_t kShardCount = 8;
constexpr uint64_t kActiveSize = 5 * kMiB;
constexpr double kLiveFraction = 0.53;
constexpr double kUploadRate = 1500;  // Blocks per second. Collection leaves about 975 of them to flush.

// Random 4 KiB writes to every shard. Latency counts from a write's scheduled arrival.
class BacklogLoad {
public:
    explicit BacklogLoad(Script& script) : script_(script) {
        for (ShardId shard = 0; shard < kShardCount; ++shard) connections_.push_back(script.connect(1, shard));
    }

    // Skips the arrivals that would exceed `max_open_count`.
    void run_phase(double rate, Duration duration, size_t max_open_count = SIZE_MAX) {
        TaskScope arrivals(context_.client.executor);
        arrivals.spawn(run_arrivals(std::chrono::duration_cast<Duration>(1s / rate), max_open_count));
        script_.wait_for(duration);
    }

    // Of the writes that were answered since the previous call.
    Duration take_max_latency() { return std::exchange(max_latency_, {}); }
    size_t get_open_count() const { return writes_.get_task_count(); }

private:
    Task<> run_arrivals(Duration interval, size_t max_open_count) {
        while (true) {
            if (writes_.get_task_count() < max_open_count) writes_.spawn(write_block());
            co_await sleep_for(interval);
        }
    }

    Task<> write_block() {
        RecordedConnection& connection = *connections_[context_.random.generate_below(kShardCount)];
        const uint64_t offset = connection.get_volume().size_bytes - kActiveSize +
                                context_.random.generate_below(kActiveSize / kBlockSize) * kBlockSize;
        const Duration start_time = context_.get_time();
        EXPECT_EQ((co_await connection.submit({BlockOperation::kWrite, offset, kBlockSize})).status(), Status());
        max_latency_ = std::max(max_latency_, context_.get_time() - start_time);
    }

    Script& script_;
    RunContext& context_ = script_.context;
    std::vector<RecordedConnection*> connections_;
    Duration max_latency_{};
    TaskScope writes_{context_.client.executor};
};

void run_backlog_steps(const std::function<void(Script&, BacklogLoad&)>& steps) {
    RunOptions options = make_run_options({.shard_count = kShardCount, .flush_age = 10s, .log_size = 24 * kMiB});
    options.schedule = [&](Scenario& scenario) {
        Script script(scenario);
        script.context.simulation.get_bucket().strip_upload_bandwidth =
            kUploadRate * kBlockSize * kDriveGroupSize / kNarrowDataStripCount;
        BacklogLoad load(script);
        steps(script, load);
    };
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.bucket_latency = {.minimum = 20ms, .maximum = 40ms};
        tunables.listing_page_size = 1000;
        tunables.workload.active_size = kActiveSize;
        tunables.workload.is_compressible = false;
        tunables.config.controller.write_buffer_size = 10 * kMiB;
        tunables.config.controller.map_cache_size = kMiB;
        tunables.config.store.collection_step_size = kGiB;
        tunables.config.store.strip_size = 32 * kKiB;
        tunables.config.drive.scrub_interval = 24h;
        tunables.config.drive.data_capacity = kShardCount * kActiveSize / kLiveFraction / kNarrowDataStripCount;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

TEST(BacklogTest, BacklogOfAnOverloadAndABucketOutageDrainsUnderLoad) {
    run_backlog_steps([](Script& script, BacklogLoad& load) {
        constexpr double kWriteRate = kUploadRate / 2;
        load.run_phase(kWriteRate, 25s);
        load.run_phase(2 * kUploadRate, 12s, /*max_open_count=*/64);
        script.set_bucket_reachable(false);
        load.run_phase(kWriteRate, 5s);
        EXPECT_GT(load.get_open_count(), kWriteRate) << "the logs did not fill";
        script.set_bucket_reachable(true);
        load.run_phase(kWriteRate, 60s);
        EXPECT_LT(load.take_max_latency() / 1ms, kProgressTimeout / 1ms);
        load.run_phase(kWriteRate, 5s);
        EXPECT_LT(load.take_max_latency() / 1ms, 10);
        EXPECT_LT(load.get_open_count(), 10);
        const ArrayStatus status = script.scenario.get_status(1).value();
        for (const auto& shard : status.shards) EXPECT_LT(shard.usage.unflushed_bytes, kMiB);
    });
}

}  // namespace
}  // namespace vdarray
