// Reads while the bucket does not answer, and a drive does not deliver its strips.
#include <gtest/gtest.h>

#include "simulation/local_checkpoint_schedules.h"

namespace vdarray {
namespace {

enum class DriveFault { kPaused, kRefilling, kFailedLocalDisk };

constexpr uint64_t kStripSize = 128 * kKiB;
constexpr uint64_t kDataSize = 2 * kWideSegmentWidth * kStripSize;

uint64_t get_data_offset(const RecordedConnection& connection) {
    return connection.get_volume().size_bytes - kDataSize;
}

void write_data(Script& script, RecordedConnection& connection) {
    for (uint64_t offset = 0; offset < kDataSize; offset += kMaxRecordPayload) {
        const Future<BlockResult> reply =
            connection.submit({BlockOperation::kWrite, get_data_offset(connection) + offset, kMaxRecordPayload});
        script.context.wait_until([&] { return reply.is_ready(); }, kProgressTimeout);
    }
}

// The reads of one size cover every data strip.
void expect_reads(Script& script, RecordedConnection& connection, uint32_t size, size_t drive) {
    for (uint64_t offset = 0; offset + size <= kDataSize; offset += std::max<uint64_t>(size, kStripSize * 3 / 4)) {
        const Future<BlockResult> reply =
            connection.submit({BlockOperation::kRead, get_data_offset(connection) + offset, size});
        if (!script.context.wait_until([&] { return reply.is_ready(); }, kProgressTimeout)) {
            script.context.abort_run("progress without bucket",
                                     fmt::format("drive={} offset={} size={}: the read waits", drive, offset, size));
        }
    }
}

void read_with_each_faulty_drive(DriveFault fault, Script& script) {
    std::vector<RecordedConnection*> connections;
    for (uint32_t shard = 0; shard < script.context.config.array.shard_count; ++shard) {
        connections.push_back(script.connect(shard % kControllerCount, shard));
        write_data(script, *connections.back());
    }
    script.wait_for(3s);
    script.set_bucket_reachable(false);
    for (size_t index = 0; index < script.scenario.array.drives.size(); ++index) {
        SimulatedDirectory& directory = script.scenario.array.drives[index].directory;
        const auto files = directory.files;
        if (fault == DriveFault::kFailedLocalDisk) directory.error = absl::InternalError("injected local disk error");
        for (const uint32_t size : {512 * uint64_t{1}, 4 * kKiB, 32 * kKiB, 36 * kKiB, kMiB}) {
            if (fault == DriveFault::kRefilling) directory.files.clear();
            const Script::FaultId pause =
                fault == DriveFault::kPaused ? script.injector.pause_drive(index, ClockMode::kRunning) : 0;
            for (RecordedConnection* connection : connections) expect_reads(script, *connection, size, index);
            script.injector.heal(pause);
            script.wait_for(10ms);
        }
        directory.error = Status();
        directory.files = files;
        script.wait_for(100ms);
    }
    EXPECT_GT(sum_controller_counters(script.scenario, "segment_parity_reads_total"), 0);
    EXPECT_EQ(sum_controller_counters(script.scenario, "segment_object_reads_total"), 0);
}

// The first parameter is the number of drives.
class DegradedReadTest : public testing::TestWithParam<std::tuple<size_t, DriveFault>> {};

TEST_P(DegradedReadTest, EverySizeIsRebuiltFromParityWithAnyFaultyDrive) {
    const auto [drive_count, fault] = GetParam();
    RunOptions options = make_run_options({.steps = std::bind_front(read_with_each_faulty_drive, fault),
                                           .shard_count = static_cast<uint32_t>(drive_count / kDriveGroupSize),
                                           .drive_group_count = drive_count / kDriveGroupSize,
                                           .flush_age = 1s,
                                           .log_size = 32 * kMiB});
    // Each worker then has log connections to only a part of the drives.
    options.edit_tunables = [edit_tunables = options.edit_tunables](Tunables& tunables) {
        edit_tunables(tunables);
        tunables.config.controller.worker_count = 4;
        tunables.config.store.segment_width = kWideSegmentWidth;
        tunables.config.store.strip_size = kStripSize;
        tunables.workload.active_size = kDataSize;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Faults, DegradedReadTest,
                         testing::Combine(testing::Values(kWideSegmentWidth, 2 * kWideSegmentWidth),
                                          testing::Values(DriveFault::kPaused, DriveFault::kRefilling,
                                                          DriveFault::kFailedLocalDisk)));

// Each drive group is within its failure budget, so the reads should succeed. See journal/segment-width.md.
TEST(WideSegmentReadTest, ExpectedFailureThreeFailedDrivesOfTwoDriveGroupsStopNoReadInABucketOutage) {
    const auto steps = [](Script& script) {
        RecordedConnection& connection = *script.connect(0);
        write_data(script, connection);
        script.wait_for(3s);
        script.set_bucket_reachable(false);
        for (const size_t drive : {0, 1, 7}) script.injector.crash_drive(drive, CrashMode::kKill);
        expect_reads(script, connection, kMiB, /*drive=*/7);
    };
    RunOptions options =
        make_run_options({.steps = steps, .drive_group_count = 2, .flush_age = 1s, .log_size = 32 * kMiB});
    options.edit_tunables = [edit_tunables = options.edit_tunables](Tunables& tunables) {
        edit_tunables(tunables);
        tunables.workload.active_size = kDataSize;
    };
    EXPECT_TRUE(run_seed(1, add_wide_segments(options)).violation.value_or("").starts_with("progress without bucket"));
}

}  // namespace
}  // namespace vdarray
