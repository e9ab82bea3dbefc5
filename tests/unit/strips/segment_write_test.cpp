#include "segment/drive_group_deadline.h"
#include "strip_cluster.h"

namespace vdarray {
namespace {

class SegmentWrite : public StripCluster {
public:
    Duration measure_write(uint64_t number) {
        const Duration start_time = simulation.get_elapsed_time();
        write_segments(number, 1);
        return simulation.get_elapsed_time() - start_time;
    }
    Result<std::vector<ListedSegment>> list_segments() {
        return simulation.run_task(get_executor(), bulk_storage->list_segments(kShard, /*needs_all_strips=*/false));
    }
};

TEST_F(SegmentWrite, DrivesStoreAndUploadTheirOwnStrips) {
    write_segments(0, 10);
    EXPECT_EQ(count_strip_objects(), 10 * kDriveGroupSize);
    EXPECT_EQ(get_controller_counter("segment_direct_uploads_total"), 0);
    for (size_t drive = 0; drive < kDriveGroupSize; ++drive) EXPECT_TRUE(is_in_sync(drive));
}

TEST_F(SegmentWrite, SmallSegmentMakesSmallStripsWithValidParity) {
    SegmentData data(kNarrowSegmentWidth, kMiB);
    data.append_bytes(0, get_payload(0, 0).get_slice(0, 100));
    data.append_bytes(1, get_payload(0, 1).get_slice(0, 7));
    simulation.run_task(get_executor(), bulk_storage->write_segment(kShard, get_segment_id(0), std::move(data)));
    for (const StripKey& key : get_keys(0)) EXPECT_EQ(get_object(key).size(), 100 + kStripTrailerSize);
    EXPECT_EQ(get_object(get_keys(0)[1]).data()[7], 0);
    crash_drive(get_keys(0)[0].drive);
    bucket.faults.is_unreachable = true;
    EXPECT_TRUE(simulation.run_task(get_executor(), start_read(0, 0, {{0, 100}})).ok());
}

TEST_F(SegmentWrite, PausedDriveDelaysOneSegmentAndCatchesUpWithoutListing) {
    write_segments(0, 10);
    drives[2]->get_process().pause();
    EXPECT_LT(measure_write(10), 200ms);
    for (uint64_t number = 11; number < 30; ++number) EXPECT_LT(measure_write(number), 20ms);
    delete_segments(5, 10);
    simulation.run_for(60s);
    const uint64_t disturbance_count = live_set_sender->get_disturbance_count();
    drives[2]->get_process().resume();
    simulation.run_for(10s);
    EXPECT_EQ(directories[2]->files.size(), 20);
    EXPECT_GT(live_set_sender->get_disturbance_count(), disturbance_count);
    delete_orphans();
    EXPECT_TRUE(is_in_sync(2));
    EXPECT_EQ(count_strip_objects(), 20 * kDriveGroupSize);
    EXPECT_EQ(drives[2]->get_counter("strip_listings_total"), kStartupListingCount);
    EXPECT_EQ(drives[2]->get_counter("strip_refilled_bytes_total"), 15 * kStripSize);
}

TEST_F(SegmentWrite, RepeatedShortPausesDoNotStallWrites) {
    uint64_t number = 0;
    for (int round = 0; round < 10; ++round) {
        for (const auto& [is_paused, duration] : {std::pair(true, 200ms), std::pair(false, 800ms)}) {
            is_paused ? drives[4]->get_process().pause() : drives[4]->get_process().resume();
            const Duration end_time = simulation.get_elapsed_time() + duration;
            while (simulation.get_elapsed_time() < end_time) EXPECT_LT(measure_write(number++), 200ms);
        }
    }
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(drives[4]->get_counter("strip_listings_total"), kStartupListingCount);
}

TEST_F(SegmentWrite, DelayedWriteOfADeletedSegmentLeavesAtMostAnOrphanedObject) {
    write_segments(0, 1);
    drives[1]->get_process().pause();
    write_segments(1, 1);
    delete_segments(1, 1);
    drives[1]->get_process().resume();
    simulation.run_for(5s);
    EXPECT_EQ(directories[1]->files.size(), 1);
    delete_orphans();
    EXPECT_EQ(count_strip_objects(), kDriveGroupSize);
    EXPECT_TRUE(is_in_sync(1));
}

TEST_F(SegmentWrite, CompletesWithEveryDriveSilent) {
    for (auto& drive : drives) drive->get_process().pause();
    write_segments(0, 3);
    delete_segments(0, 1);
    EXPECT_EQ(count_strip_objects(), 2 * kDriveGroupSize);
}

TEST_F(SegmentWrite, SlowObjectStoreDoesNotMakeDrivesLookSlow) {
    bucket.latency = {.minimum = 500ms, .maximum = 900ms};
    write_segments(0, 10);
    bucket.latency = {.minimum = 6s, .maximum = 10s};
    write_segments(10, 3);
    EXPECT_EQ(get_controller_counter("segment_direct_uploads_total"), 0);
}

TEST_F(SegmentWrite, HungDriveDoesNotDoubleThePauseOfTheObjectStore) {
    const PeakLatencies peaks(get_executor(), kDriveGroupSize);
    DriveGroupDeadline deadline(get_executor(), peaks, 0, kNarrowSegmentWidth);
    const Promise<bool> hung_request;
    const Future<bool> outcome = hung_request.get_future();
    deadline.add_outcome(hung_request);
    simulation.run_for(20s);
    for (size_t count = 1; count < kDriveGroupSize; ++count) deadline.record_completion();
    EXPECT_TRUE(simulation.run_until([&] { return outcome.is_ready(); }, 4s));
}

TEST_F(SegmentWrite, DelaysThatAllDrivesSufferInTurnStopCausingDirectUploads) {
    const auto write_during_pause = [&](uint64_t number) {
        SimulatedProcess& process = drives[number % kDriveGroupSize]->get_process();
        TaskScope scope(get_executor());
        process.pause();
        const Future<> write = start_task(scope, start_write(number));
        simulation.run_for(200ms);
        process.resume();
        EXPECT_TRUE(simulation.run_until([&] { return write.is_ready(); }, 1s));
    };
    for (uint64_t number = 0; number < kDriveGroupSize; ++number) write_during_pause(number);
    const double direct_upload_count = get_controller_counter("segment_direct_uploads_total");
    for (uint64_t number = kDriveGroupSize; number < 60; ++number) write_during_pause(number);
    EXPECT_EQ(get_controller_counter("segment_direct_uploads_total"), direct_upload_count);

    drives[2]->get_process().pause();
    EXPECT_LT(measure_write(60), 600ms);
    EXPECT_LT(measure_write(61), 20ms);
}

TEST_F(SegmentWrite, HedgedBulkReadDoesNotMakeWritesBypassTheDrive) {
    write_segments(0, 1);
    SimulatedProcess& process = drives[get_keys(0)[0].drive]->get_process();
    process.pause();
    EXPECT_TRUE(simulation.run_task(get_executor(), start_read(0, 0, {kBlock}, TrafficClass::kBulk)).ok());
    process.resume();
    write_segments(1, 5);
    EXPECT_EQ(get_controller_counter("segment_direct_uploads_total"), 0);
}

TEST_F(SegmentWrite, DriveThatLostPowerIsUsedAgainAfterItsRestart) {
    crash_drive(3, CrashMode::kPowerLoss);
    write_segments(0, 5);
    start_drive(3);
    simulation.run_for(10s);
    const double direct_upload_count = get_controller_counter("segment_direct_uploads_total");
    write_segments(5, 5);
    EXPECT_EQ(get_controller_counter("segment_direct_uploads_total"), direct_upload_count);
    EXPECT_TRUE(wait_until_in_sync());
}

TEST_F(SegmentWrite, DriveCatchesUpFromTheLiveSetOfANewOwner) {
    write_segments(0, 5);
    drives[5]->get_process().pause();
    write_segments(5, 5);
    delete_segments(0, 2);
    restart_controller();
    drives[5]->get_process().resume();
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(directories[5]->files.size(), 8);
}

TEST_F(SegmentWrite, DriveCatchesUpAfterMoreChangesThanOneMessageHolds) {
    write_segments(0, 5);
    drives[5]->get_process().pause();
    write_segments(5, 5);
    delete_segments(0, 2);
    delete_segments(100, 8 * UpdateLiveSet::kMaxChangeCount);
    drives[5]->get_process().resume();
    simulation.run_for(5s);
    EXPECT_EQ(directories[5]->files.size(), 8);
    delete_orphans();
    EXPECT_TRUE(wait_until_in_sync());
}

TEST_F(SegmentWrite, FullOrBrokenDiskStillUploadsAndIsRefilledLater) {
    directories[0]->capacity = 2 * kStripSize;
    directories[1]->error = absl::InternalError("I/O error");
    write_segments(0, 10);
    EXPECT_EQ(get_controller_counter("segment_direct_uploads_total"), 0);
    EXPECT_EQ(drives[0]->get_service().get_status().refill_remaining_bytes, 8 * kStripSize);
    expect_readable(0, 10);
    simulation.run_for(60s);
    EXPECT_LT(drives[1]->get_counter("strip_repair_retries_total"), 100);
    EXPECT_EQ(drives[1]->get_service().get_status().write_error, "I/O error");
    directories[0]->capacity = UINT64_MAX;
    directories[1]->error = {};
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(drives[1]->get_service().get_status().write_error, "");
}

TEST_F(SegmentWrite, HungDisksOfMostDrivesCountAsBroken) {
    constexpr size_t kHungDiskCount = 4;
    write_segments(0, 3);
    const LatencyModel usual_latency = directories[0]->latency;
    for (size_t index = 0; index < kHungDiskCount; ++index) directories[index]->latency = {2min, 2min};
    const Duration start_time = simulation.get_elapsed_time();
    write_segments(3, 10);
    delete_segments(0, 5);
    EXPECT_LT(simulation.get_elapsed_time() - start_time, 8s);
    simulation.run_for(1s);
    EXPECT_NE(drives[0]->get_service().get_status().write_error, "");
    for (size_t index = 0; index < kHungDiskCount; ++index) directories[index]->latency = usual_latency;
    simulation.run_for(3min);
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(directories[0]->files.size(), directories[kHungDiskCount]->files.size());
    EXPECT_EQ(drives[0]->get_service().get_status().write_error, "");
}

TEST_F(SegmentWrite, DriveAtItsCapacityStoresAStripWhenSpaceIsFreed) {
    config.drive.data_capacity = 2 * kStripSize;
    crash_drive(0);
    start_drive(0);
    ASSERT_TRUE(wait_until_in_sync());
    write_segments(0, 2);
    TaskScope scope(get_executor());
    const Future<> write = start_task(scope, start_write(2));
    simulation.run_for(50ms);
    ASSERT_EQ(directories[0]->files.size(), 2);
    commit_changes({{get_segment_id(0), 0}});
    ASSERT_TRUE(simulation.run_until([&] { return write.is_ready(); }));
    EXPECT_TRUE(
        directories[0]->files.contains(format_file_name({kShard.array_id, 0, kShard.shard, get_segment_id(2)})));
    EXPECT_EQ(drives[0]->get_counter("strip_local_write_errors_total"), 0);

    write_segments(3, 1);
    EXPECT_EQ(drives[0]->get_counter("strip_local_write_errors_total"), 1);
    EXPECT_EQ(get_controller_counter("segment_direct_uploads_total"), 0);
}

TEST_F(SegmentWrite, RemovalThatFailedOnABrokenDiskIsRepeated) {
    write_segments(0, 3);
    directories[1]->error = absl::InternalError("I/O error");
    delete_segments(0, 3);
    simulation.run_for(5s);
    EXPECT_EQ(directories[1]->files.size(), 3);
    directories[1]->error = {};
    simulation.run_for(2s);
    EXPECT_TRUE(directories[1]->files.empty());
    EXPECT_EQ(drives[1]->get_counter("strip_listings_total"), kStartupListingCount);
}

TEST_F(SegmentWrite, DriveStaysWithinItsDataCapacity) {
    config.drive.data_capacity = 3 * kStripSize;
    crash_drive(0);
    start_drive(0);
    simulation.run_for(1s);
    write_segments(0, 5);
    simulation.run_for(5s);
    EXPECT_EQ(directories[0]->files.size(), 3);
    delete_segments(0, 2);
    EXPECT_TRUE(wait_until_in_sync());
}

TEST_F(SegmentWrite, WaitsOutAnObjectStoreOutageWithFewRequests) {
    bucket.faults.error = absl::UnavailableError("503");
    TaskScope scope(get_executor());
    const Future<> write = start_task(scope, start_write(0));
    simulation.run_for(10min);
    EXPECT_FALSE(write.is_ready());
    EXPECT_LT(get_controller_counter("segment_object_retries_total"), kDriveGroupSize * 600);
    bucket.faults = {};
    EXPECT_TRUE(simulation.run_until([&] { return write.is_ready(); }, 3s));
    EXPECT_EQ(count_strip_objects(), kDriveGroupSize);
    EXPECT_TRUE(wait_until_in_sync());
}

TEST_F(SegmentWrite, ObjectStoreFaultsCostOnlyTime) {
    bucket.faults = {.error_probability = 0.2, .lost_reply_probability = 0.1, .late_effect_probability = 0.1};
    bucket.latency.spike_probability = 0.05;
    write_segments(0, 40);
    simulation.run_for(bucket.max_effect_delay + 2s);
    delete_segments(0, 20);
    expect_readable(20, 20);
    bucket.faults = {};
    simulation.run_for(30s);
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(count_strip_objects(), 20 * kDriveGroupSize);
}

TEST_F(SegmentWrite, SegmentOfAnUnknownDriveGroupIsNeitherListedNorRead) {
    for (const size_t drive_group : {1, 255}) {
        const SegmentId segment = SegmentId::make(Epoch{7}, 0, drive_group);
        bucket.objects[format_object_key({kShard.array_id, 0, kShard.shard, segment})] = get_payload(0, 0);
        EXPECT_TRUE(list_segments().value().empty());
        auto read = worker_storage->read_strip(kShard, {segment, 0, {kBlock}, [](ByteSpan) { return true; }});
        EXPECT_TRUE(absl::IsDataLoss(simulation.run_task(get_executor(), std::move(read)).status()));
    }
}

TEST_F(SegmentWrite, ListingIncludesPartialSegmentsAndIsNeverIncomplete) {
    write_segments(0, 10);
    for (size_t index = 1; index < kDriveGroupSize; ++index)
        bucket.objects.erase(format_object_key(get_keys(4)[index]));
    bucket.faults.error_probability = 0.4;
    int error_count = 0;
    for (int round = 0; round < 30; ++round) {
        const Result<std::vector<ListedSegment>> segments = list_segments();
        error_count += !segments.ok();
        EXPECT_TRUE(!segments.ok() || segments->size() == 10);
    }
    EXPECT_GT(error_count, 0);
    EXPECT_LT(error_count, 30);
}

}  // namespace
}  // namespace vdarray
