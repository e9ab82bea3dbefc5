// Every kind of flow shares one connection per volume and controller, and together they saturate the log devices.
#include <gtest/gtest.h>

#include "simulation/script.h"

namespace vdarray {
namespace {

constexpr uint64_t kLogBandwidth = 8 * kMiB;
constexpr Duration kNetworkLatency = 1ms;  // Bounds the rate of reads, and so the number of events.
constexpr Duration kLoadDuration = 2s;
constexpr uint64_t kRegionSize = 2 * kMiB;  // Of each flow.
constexpr uint32_t kShardCount = 2;

struct FlowPattern {
    std::string_view name;
    BlockOperation operation = BlockOperation::kWrite;
    uint32_t length = 0;
    uint32_t stride = 0;
    size_t queue_depth = 1;
};

constexpr std::array kFlowPatterns{
    FlowPattern{"log", BlockOperation::kWrite, 8 * kKiB, 8 * kKiB - kSectorSize, 1},
    FlowPattern{"saturating log", BlockOperation::kWrite, 32 * kKiB, 32 * kKiB - kSectorSize, 4},
    FlowPattern{"checkpoint", BlockOperation::kWrite, 16 * kKiB, 48 * kKiB, 32},
    FlowPattern{"bulk load", BlockOperation::kWrite, 128 * kKiB, 128 * kKiB, 4},
    FlowPattern{"discard", BlockOperation::kZero, 16 * kKiB, 32 * kKiB, 8},
    FlowPattern{"page reads", BlockOperation::kRead, 8 * kKiB, 40 * kKiB, 2},
    FlowPattern{"backup", BlockOperation::kRead, 192 * kKiB, 192 * kKiB, 2},
};

struct FlowProgress {
    std::string name;
    size_t reply_count = 0;
    Duration last_reply_time{};
    Duration longest_stall{};
    uint64_t next_offset = 0;  // In the flow's region.
};

Task<> run_flow(RunContext& context, RecordedConnection& connection, FlowPattern pattern, uint64_t region_offset,
                FlowProgress& progress) {
    for (const Duration end_time = context.get_time() + kLoadDuration; context.get_time() < end_time;) {
        if (progress.next_offset + pattern.length > kRegionSize) progress.next_offset = 0;
        const uint64_t offset = std::exchange(progress.next_offset, progress.next_offset + pattern.stride);
        const BlockResult result =
            co_await connection.submit({pattern.operation, region_offset + offset, pattern.length});
        EXPECT_EQ(result.status(), Status()) << progress.name;
        if (!result.ok()) break;
        const Duration stall = context.get_time() - std::exchange(progress.last_reply_time, context.get_time());
        progress.longest_stall = std::max(progress.longest_stall, stall);
        ++progress.reply_count;
    }
}

void run_all_flows(Script& script) {
    RunContext& context = script.context;
    std::vector<RecordedConnection*> connections;
    for (size_t index = 0; index < kShardCount * kControllerCount; ++index) {
        connections.push_back(script.connect(index % kControllerCount, index / kControllerCount));
        ASSERT_NE(connections.back(), nullptr);
    }
    for (SimulatedDrive& drive : script.scenario.array.drives) drive.device.write_bandwidth = kLogBandwidth;

    std::deque<FlowProgress> flows;
    TaskScope requests(context.client.executor);
    for (RecordedConnection* connection : connections) {
        const Volume& volume = connection->get_volume();
        uint64_t region_offset = volume.size_bytes - connection->get_controller() * kFlowPatterns.size() * kRegionSize;
        for (const FlowPattern& pattern : kFlowPatterns) {
            region_offset -= kRegionSize;
            flows.push_back({.name = fmt::format("{} of {} through controller {}", pattern.name, volume.name,
                                                 connection->get_controller()),
                             .last_reply_time = context.get_time()});
            for (size_t count = 0; count < pattern.queue_depth; ++count) {
                requests.spawn(run_flow(context, *connection, pattern, region_offset, flows.back()));
            }
        }
    }
    ASSERT_TRUE(context.wait_until([&] { return requests.get_task_count() == 0; }, 2 * kLoadDuration));
    for (const FlowProgress& flow : flows) {
        EXPECT_LT(flow.longest_stall / 1ms, kLoadDuration / 3 / 1ms)
            << flow.name << " had " << flow.reply_count << " replies";
    }
}

// The parameter is WorkloadOptions::uses_nvme.
class StarvationTest : public testing::TestWithParam<bool> {};

TEST_P(StarvationTest, EveryFlowProgressesOnSaturatedLogDevices) {
    RunOptions options = make_run_options({.steps = run_all_flows, .shard_count = kShardCount, .flush_age = 1s});
    options.edit_tunables = [edit_directed_tunables = options.edit_tunables](Tunables& tunables) {
        edit_directed_tunables(tunables);
        tunables.workload.active_size = kControllerCount * kFlowPatterns.size() * kRegionSize;
        tunables.workload.uses_nvme = GetParam();
        tunables.network = {.latency = {.minimum = kNetworkLatency, .maximum = kNetworkLatency + 100us}};
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Protocols, StarvationTest, testing::Bool());

}  // namespace
}  // namespace vdarray
