// Durations here are simulated, so they count round trips and timeouts, not the speed of the machine.
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "strip_cluster.h"

namespace vdarray {
namespace {

class StripReadTest : public StripCluster {
public:
    static constexpr uint64_t kSegmentCount = 14;

    StripReadTest() { write_segments(0, kSegmentCount); }

    double get_parity_read_count() { return get_controller_counter("segment_parity_reads_total"); }
    double get_object_read_count() { return get_controller_counter("segment_object_reads_total"); }
    void set_drive_delay(size_t drive, Duration delay) {
        simulation.get_network().set_extra_delay(config.drives[drive].host, "controller", delay);
    }
    Duration measure_slowest_read() {
        Duration slowest{};
        for (uint64_t index = 0; index < 500; ++index) {
            slowest = std::max(slowest, measure_read(index % kSegmentCount, index % kNarrowDataStripCount));
        }
        return slowest;
    }
    void read_while_drives_are_delayed_in_turn(Duration delay) {
        for (uint64_t index = 0; index < 3000; ++index) {
            const uint64_t segment = index % kSegmentCount;
            const size_t strip_index = index % kNarrowDataStripCount;
            const size_t drive = get_keys(segment)[strip_index].drive;
            if (index % 11 == 0) set_drive_delay(drive, delay);
            measure_read(segment, strip_index);
            set_drive_delay(drive, 0ms);
            simulation.run_for(5ms);
        }
    }

    const SegmentKeys keys = get_keys(0);
};

TEST_F(StripReadTest, HealthyReadUsesOneDrive) {
    expect_readable(0, kSegmentCount);
    EXPECT_EQ(get_controller_counter("segment_hedged_reads_total"), 0);
    EXPECT_EQ(get_parity_read_count(), 0);
    EXPECT_EQ(get_object_read_count(), 0);
}

TEST_F(StripReadTest, FrequentRebuildsSharePacketsAndSerialOnesDoNot) {
    constexpr size_t kReadCount = 2000;
    crash_drive(keys[0].drive);
    simulation.run_for(100ms);
    const auto count_packets = [&] {
        return simulation.get_network().count_packets("controller", config.drives[keys[1].drive].host);
    };
    TaskScope scope(get_executor());
    size_t success_count = 0;
    const uint64_t initial_packet_count = count_packets();
    for (size_t index = 0; index < kReadCount; ++index) {
        scope.spawn(
            forward_result(start_read(0, 0), [&](const Result<Buffer>& bytes) { success_count += bytes.ok(); }));
        simulation.run_for(40us);
    }
    ASSERT_TRUE(simulation.run_until([&] { return success_count == kReadCount; }, 1s));
    EXPECT_LT(count_packets() - initial_packet_count, kReadCount / 3);

    // The mean interval is still short, but a read that is alone must be sent at once.
    const uint64_t idle_packet_count = count_packets();
    scope.spawn(forward_result(start_read(0, 0), [](const Result<Buffer>&) {}));
    simulation.run_for(20us);
    EXPECT_GT(count_packets(), idle_packet_count);
}

TEST_F(StripReadTest, ManyRangesAreConcatenatedFromEverySource) {
    std::vector<ByteRange> ranges{{9000, 10}};
    for (uint32_t offset = 0; offset < 16000; offset += 40) ranges.push_back({offset, offset % 80 == 0 ? 40U : 25U});
    for (size_t index = 0; index < 4; ++index) {
        EXPECT_TRUE(simulation.run_task(get_executor(), start_read(0, 0, ranges, TrafficClass::kBulk)).ok());
        crash_drive(keys[index].drive);
    }
    EXPECT_EQ(get_parity_read_count(), 2);
    EXPECT_EQ(get_object_read_count(), 1);
}

TEST_F(StripReadTest, AnyTwoDrivesMayBeDownWithoutTheObjectStore) {
    bucket.faults.is_unreachable = true;
    for (size_t drive = 1; drive < kDriveGroupSize; ++drive) {
        crash_drive(0);
        crash_drive(drive);
        expect_readable(0, kSegmentCount);
        start_drive(0);
        start_drive(drive);
        simulation.run_for(1s);
    }
    EXPECT_EQ(get_object_read_count(), 0);
}

TEST_F(StripReadTest, PausedDriveCostsOneHedgeDelay) {
    measure_slowest_read();
    drives[3]->get_process().pause();
    EXPECT_LT(measure_slowest_read(), 2ms);
    EXPECT_EQ(get_controller_counter("segment_hedged_reads_total"), 1);
    drives[3]->get_process().resume();
    simulation.run_for(10ms);
    const double parity_read_count = get_parity_read_count();
    measure_slowest_read();
    EXPECT_EQ(get_parity_read_count(), parity_read_count);
}

TEST_F(StripReadTest, PermanentlySlowDriveAndAStoppedOneAreHidden) {
    measure_slowest_read();
    set_drive_delay(3, 20ms);
    crash_drive(4);
    EXPECT_LT(measure_slowest_read(), 2ms);
}

TEST_F(StripReadTest, RebuildAsksTheSixthDriveIfOneOfTheFiveIsSilentOrDamaged) {
    crash_drive(keys[0].drive);
    simulation.run_for(100ms);
    drives[keys[1].drive]->get_process().pause();
    EXPECT_LT(measure_read(0, 0), 5ms);
    drives[keys[1].drive]->get_process().resume();
    simulation.run_for(100ms);
    flip_bit(get_file(keys[2]));
    EXPECT_LT(measure_read(0, 0), 2ms);
    EXPECT_EQ(get_object_read_count(), 0);
}

TEST_F(StripReadTest, SlowLocalDiskDoesNotCloseASharedChannel) {
    const DriveNodeConfig& node = config.drives[keys[0].drive];
    DriveLink link(get_executor());
    const auto client = make_channel_client(controller->get_runtime(),
                                            {{node.host, node.log_port}, node.name, config.array.secret}, link);
    ASSERT_TRUE(simulation.run_until([&] { return link.get_state() == DriveLink::State::kResponsive; }));
    const std::shared_ptr<Channel> channel = client->get_channel()->shared_from_this();

    directories[keys[0].drive]->latency = {.minimum = 20s, .maximum = 20s};
    DriveCall(link, ReadStrip{keys[0], {kBlock}}, {}, kBlock.length, [](const std::optional<Buffer>&) {
    }).mark_overdue();
    simulation.run_for(2s);
    EXPECT_EQ(link.get_state(), DriveLink::State::kUnavailable);
    simulation.run_for(2s);
    EXPECT_EQ(link.get_state(), DriveLink::State::kResponsive);
    simulation.run_for(20s);
    EXPECT_TRUE(channel->is_open());
}

TEST_F(StripReadTest, SlowNetworkCausesNoHedging) {
    for (const Duration delay : {Duration(600us), Duration(10ms)}) {
        for (size_t drive = 0; drive < kDriveGroupSize; ++drive) set_drive_delay(drive, delay);
        measure_slowest_read();
        const double hedge_count = get_controller_counter("segment_hedged_reads_total");
        measure_slowest_read();
        EXPECT_EQ(get_controller_counter("segment_hedged_reads_total"), hedge_count);
    }
}

TEST_F(StripReadTest, SuddenOverloadOfAllDrivesCausesFewRebuilds) {
    measure_slowest_read();
    for (size_t drive = 0; drive < kDriveGroupSize; ++drive) set_drive_delay(drive, 20ms);
    TaskScope scope(get_executor());
    int success_count = 0;
    for (uint64_t index = 0; index < 2000; ++index) {
        scope.spawn(forward_result(start_read(index % kSegmentCount, index % kNarrowDataStripCount),
                                   [&](const Result<Buffer>& bytes) { success_count += bytes.ok(); }));
        simulation.run_for(20us);
    }
    EXPECT_TRUE(simulation.run_until([&] { return success_count == 2000; }));
    EXPECT_LT(get_controller_counter("segment_hedged_reads_total") + get_parity_read_count(), 40);
    EXPECT_EQ(get_object_read_count(), 0);
}

TEST_F(StripReadTest, BriefDelaysOfAllDrivesInTurnCauseFewRebuilds) {
    measure_slowest_read();
    read_while_drives_are_delayed_in_turn(2ms);
    EXPECT_LT(get_parity_read_count(), 20);

    for (int round = 0; round < 20; ++round) measure_slowest_read();
    drives[3]->get_process().pause();
    EXPECT_LT(measure_slowest_read(), 2ms);
}

TEST_F(StripReadTest, ExpectedFailureHedgeDelayFallsWhileNothingIsRead) {
    read_while_drives_are_delayed_in_turn(10ms);
    simulation.run_for(60s);
    drives[3]->get_process().pause();
    EXPECT_GT(measure_slowest_read(), 5ms) << "the bug is fixed: expect under 2 ms";
}

TEST_F(StripReadTest, ThreeSilentDrivesFallBackToTheObjectStore) {
    for (size_t index = 0; index < 3; ++index) drives[keys[index].drive]->get_process().pause();
    EXPECT_LT(measure_read(0, 0), 300ms);
    EXPECT_LT(measure_read(0, 1), 20ms);
    EXPECT_EQ(get_object_read_count(), 2);
}

TEST_F(StripReadTest, ObjectThatHangsOrFailsIsRebuiltFromTheOthers) {
    for (size_t drive = 0; drive < kDriveGroupSize; ++drive) crash_drive(drive);
    bucket.faults.denials = {{.prefix = format_object_key(keys[0]), .is_silent = true}};
    for (const Duration timeout : {Duration(15s), Duration(1ms)}) {
        bucket.timeout = timeout;
        const auto result = simulation.try_run_task(get_executor(), start_read(0, 0), 2s);
        EXPECT_TRUE(result && result->ok()) << timeout / 1ms;
    }
}

TEST_F(StripReadTest, WaitsForAnySourceToReturn) {
    for (size_t index = 0; index < 3; ++index) crash_drive(keys[index].drive);
    bucket.faults.is_unreachable = true;
    TaskScope scope(get_executor());
    Future<Result<Buffer>> read = start_task(scope, start_read(0, 0));
    simulation.run_for(60s);
    EXPECT_FALSE(read.is_ready());
    start_drive(keys[1].drive);
    EXPECT_TRUE(simulation.run_task(get_executor(), std::move(read)).ok());
}

TEST_F(StripReadTest, AsksAReturningDriveWhileTheObjectStoreIsSilent) {
    for (size_t index = 0; index < 3; ++index) crash_drive(keys[index].drive);
    bucket.latency = {.minimum = 60s, .maximum = 60s};
    TaskScope scope(get_executor());
    Future<Result<Buffer>> read = start_task(scope, start_read(0, 0));
    simulation.run_for(1s);
    start_drive(keys[1].drive);
    EXPECT_TRUE(simulation.run_until([&] { return read.is_ready(); }, 2s));
}

TEST_F(StripReadTest, WaitsForFailingLocalDisksIfTheObjectsAreAbsent) {
    bucket.objects.clear();
    for (SimulatedDirectory* directory : directories) directory->error = absl::InternalError("injected read error");
    Timer repair(get_executor());
    repair.start(3s, [this] {
        for (SimulatedDirectory* directory : directories) directory->error = {};
    });
    EXPECT_EQ(read_block(0, 0), Status());
}

TEST_F(StripReadTest, CombinesAnObjectWithADriveThatAnswersAfterTheBucket) {
    for (size_t index = 0; index < kDriveGroupSize; ++index) {
        if (index != 1) bucket.objects.erase(format_object_key(keys[index]));
        if (index < 3) directories[keys[index].drive]->error = absl::InternalError("injected read error");
    }
    set_drive_delay(keys[6].drive, 80ms);
    bucket.faults.is_full = true;
    EXPECT_EQ(
        simulation.try_run_task(get_executor(), start_read(0, 0), 2s).value_or(absl::UnknownError("timeout")).status(),
        Status());
}

// An expected failure: the read fails instead of waiting for the objects, which the bucket only hides.
TEST_F(StripReadTest, FailsWhileEverySourceFalselyDeniesAStrip) {
    auto hidden_objects = std::exchange(bucket.objects, {});
    for (SimulatedDirectory* directory : directories) directory->files.clear();
    EXPECT_TRUE(absl::IsNotFound(read_block(0, 0)));
    bucket.objects = std::move(hidden_objects);
    EXPECT_EQ(read_block(0, 0), Status());
}

TEST_F(StripReadTest, WaitsForSilentDrivesIfTheirObjectsAreDamaged) {
    for (const uint32_t index : {0, 1, 2}) {
        crash_drive(keys[index].drive);
        flip_bit(get_object(keys[index]), kBlock.offset + index);
    }
    EXPECT_FALSE(simulation.try_run_task(get_executor(), start_read(0, 0), 30s));
    start_drive(keys[1].drive);
    EXPECT_EQ(read_block(0, 0), Status());
}

TEST_F(StripReadTest, TwoDamagedStripsAreRebuiltRepairedAndCounted) {
    flip_bit(get_file(keys[0]));
    flip_bit(get_file(keys[1]));
    directories[keys[6].drive]->latency = {.minimum = 300us, .maximum = 300us};
    measure_read(0, 0);
    EXPECT_EQ(get_object_read_count(), 0);
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(drives[keys[0].drive]->get_service().get_status().repaired_strip_count, 1);
    EXPECT_EQ(drives[keys[1].drive]->get_service().get_status().repaired_strip_count, 1);
}

TEST_F(StripReadTest, CombinesDrivesAndObjectsWhenNeitherSuffices) {
    for (const size_t index : {0, 1, 2}) flip_bit(get_file(keys[index]));
    for (const size_t index : {0, 3, 4}) flip_bit(get_object(keys[index]));
    measure_read(0, 0);
}

TEST_F(StripReadTest, ReportsDataLossWhenNoSourceIsValid) {
    for (const uint32_t index : {0, 1, 2}) {
        flip_bit(get_file(keys[index]), kBlock.offset + index);
        flip_bit(get_object(keys[index]), kBlock.offset + index);
    }
    EXPECT_TRUE(absl::IsDataLoss(read_block(0, 0)));
    simulation.run_for(3s);
    EXPECT_GT(drives[keys[0].drive]->get_counter("strip_unrecoverable_total"), 0);
    EXPECT_GT(drives[keys[0].drive]->get_service().get_status().lost_strip_count, 0);
    EXPECT_EQ(live_set_sender->get_report().unreadable_segments, std::set{get_segment_id(0)});
    EXPECT_TRUE(simulation.run_task(get_executor(), start_read(0, 0, {{0, kBlockSize}})).ok());
}

// No drive receives a live set after segment 0 has lost its objects and the local copy of its first strip.
class StaleLiveSetTest : public StripReadTest {
public:
    StaleLiveSetTest() {
        simulation.run_for(2s);
        live_set_sender.reset();
        for (const StripKey& key : keys) {
            if (key != keys[0]) crash_drive(key.drive);
            bucket.objects.erase(format_object_key(key));
        }
        directories[keys[0].drive]->files.erase(format_file_name(keys[0]));
        simulation.run_for(30s);
    }

    uint64_t get_lost_count() { return drives[keys[0].drive]->get_service().get_status().lost_strip_count; }
    double get_unrecoverable_count() { return drives[keys[0].drive]->get_counter("strip_unrecoverable_total"); }
};

TEST_F(StaleLiveSetTest, DeletedStripIsNotCountedAsUnrecoverable) {
    ASSERT_EQ(get_lost_count(), 1);
    restart_controller();
    commit_changes({{get_segment_id(0), 0}});
    simulation.run_for(90s);
    EXPECT_EQ(get_lost_count(), 0);
    EXPECT_EQ(get_unrecoverable_count(), 0);
}

TEST_F(StaleLiveSetTest, LostStripIsCountedOnceWithoutAnOwner) {
    simulation.run_for(60s);
    EXPECT_EQ(get_unrecoverable_count(), 1);
    simulation.run_for(60s);
    EXPECT_EQ(get_unrecoverable_count(), 1);
}

TEST_F(StripReadTest, DeletedSegmentIsNotFoundAndIsNotRecreated) {
    delete_segments(0, 1);
    EXPECT_TRUE(absl::IsNotFound(read_block(0, 0)));
    simulation.run_for(5s);
    EXPECT_EQ(count_strip_objects(), (kSegmentCount - 1) * kDriveGroupSize);
    EXPECT_TRUE(wait_until_in_sync());
}

TEST_F(StripReadTest, BriefFailureOfLocalDisksWithAnEmptyBucketIsNoDeletion) {
    bucket.objects.clear();
    for (const size_t failed_count : {size_t{3}, kDriveGroupSize}) {
        for (size_t index = 0; index < failed_count; ++index) {
            directories[keys[index].drive]->error = absl::InternalError("injected read error");
        }
        Timer repair(get_executor());
        repair.start(bucket.latency.maximum * 2 + 10ms, [this] {
            for (SimulatedDirectory* directory : directories) directory->error = {};
        });
        EXPECT_EQ(read_block(0, 0), Status()) << "failed_count=" << failed_count;
    }
}

TEST_F(StripReadTest, CancelledReadsAndWritesLeaveTheStorageUsable) {
    drives[keys[0].drive]->get_process().pause();
    for (Duration timeout = 10us; timeout < 2ms; timeout += 50us) {
        simulation.try_run_task(get_executor(), start_read(0, 0), timeout);
        simulation.try_run_task(get_executor(), start_write(100), timeout);
    }
    drives[keys[0].drive]->get_process().resume();
    write_segments(100, 1);
    expect_readable(100, 1);
}

TEST_F(StripCluster, ReadThatTheBucketRefusesLogsOneWarningPerInterval) {
    write_segments(0, 1);
    for (size_t drive = 0; drive < kDriveGroupSize; ++drive) crash_drive(drive);
    bucket.faults.error = absl::PermissionDeniedError("AccessDenied");
    const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1000);
    spdlog::default_logger()->sinks().push_back(sink);
    spdlog::set_level(spdlog::level::warn);
    TaskScope scope(get_executor());
    scope.spawn(forward_result(start_read(0, 0), [](const Result<Buffer>&) { ADD_FAILURE(); }));
    simulation.run_for(15s);
    spdlog::default_logger()->sinks().pop_back();
    const auto is_read_warning = [](const std::string& line) {
        return line.find("retrying read") != std::string::npos && line.find("AccessDenied") != std::string::npos;
    };
    EXPECT_EQ(std::ranges::count_if(sink->last_formatted(), is_read_warning), 2);
}

TEST_F(StripReadTest, DeletionSkipsASegmentOfAnAbsentDriveGroup) {
    write_segments(1000, 1);
    const std::vector<SegmentId> segments{get_segment_id(1000), SegmentId::make(Epoch{7}, 1001, 1),
                                          SegmentId::make(Epoch{7}, 1002, kMaxDriveGroupCount - 1)};
    const size_t object_count = count_strip_objects();
    EXPECT_TRUE(simulation.run_task(get_executor(), bulk_storage->delete_segments(kShard, segments, 1)).empty());
    EXPECT_EQ(count_strip_objects(), object_count - kDriveGroupSize);
}

}  // namespace
}  // namespace vdarray
