#include <mimalloc.h>
#include <sanitizer/allocator_interface.h>

#include "strip_cluster.h"

namespace vdarray {
namespace {

#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr uint64_t kStripCount = 50'000;  // The full count takes over a minute with a sanitizer.

size_t get_heap_size() { return __sanitizer_get_current_allocated_bytes(); }
#else
constexpr uint64_t kStripCount = 950'000;

size_t get_heap_size() {
    const auto add_area = [](const mi_heap_t*, const mi_heap_area_t* area, void*, size_t, void* total) {
        *static_cast<size_t*>(total) += area->used * area->block_size;
        return true;
    };
    size_t total = 0;
    mi_heap_visit_blocks(mi_heap_get_default(), false, add_area, &total);
    return total;
}
#endif

class Refill : public StripCluster {
public:
    void restart_wiped(size_t drive) {
        crash_drive(drive);
        directories[drive]->files.clear();
        start_drive(drive);
    }
    LocalDiskStatus get_status(size_t drive) { return drives[drive]->get_service().get_status(); }
    void set_refill_rate(uint64_t strips_per_second) {
        config.drive.refill_min_rate = config.drive.refill_max_rate = strips_per_second * kStripSize;
    }
    // Gives drive 0 alone a live set of kStripCount empty strips of shard 0.
    void send_full_size_live_set() {
        const DriveNodeConfig& node = config.drives[0];
        ChannelHandler handler;
        const auto client = make_channel_client(controller->get_runtime(),
                                                {{node.host, node.bulk_port}, node.name, config.array.secret}, handler);
        ASSERT_TRUE(simulation.run_until([&] { return get_status(0).is_reconciled; }, 1h));
        UpdateLiveSet update{.array_id = kShard.array_id, .shard_count = 1};
        for (uint64_t index = 0; index < kStripCount; ++update.message_index) {
            update.changes.clear();
            for (; index < kStripCount && update.changes.size() < UpdateLiveSet::kMaxChangeCount; ++index) {
                update.changes.push_back({{Epoch{9}, index}, kStripTrailerSize});
            }
            if (index == kStripCount) update.segment_floor = SegmentId();
            ASSERT_TRUE(simulation.run_task(get_executor(), client->get_channel()->call(update)).ok());
        }
    }
    // Returns the bytes that drive 0 refills in one second during which appends take `append_latency`.
    double measure_refill(Duration append_latency) {
        const double start_bytes = drives[0]->get_counter("strip_refilled_bytes_total");
        for (int step = 0; step < 100; ++step) {
            drives[0]->get_service().record_append_latency(append_latency);
            simulation.run_for(10ms);
        }
        return drives[0]->get_counter("strip_refilled_bytes_total") - start_bytes;
    }
};

TEST_F(Refill, AnUploadWhoseReplyIsLostLeavesNoAbsentObject) {
    write_segments(0, 4);
    set_refill_rate(1);
    restart_wiped(0);
    ASSERT_TRUE(simulation.run_until([&] { return get_status(0).is_reconciled; }, 10s));
    const SegmentKeys keys = get_keys(3);
    const std::string name = format_object_key(*std::ranges::find(keys, 0, &StripKey::drive));
    bucket.objects.erase(name);
    bucket.on_request = [&](std::string_view method, const std::string& /*key*/) {
        bucket.faults.lost_reply_probability = method == "PUT" ? 1 : 0;
    };
    ASSERT_TRUE(simulation.run_until([&] { return bucket.objects.contains(name); }, 10s));
    simulation.run_for(30s);
    EXPECT_EQ(get_status(0).absent_object_count, 0);
}

TEST_F(Refill, SlowDiskWhoseQueueExceedsTheTimeoutReportsNoWriteError) {
    write_segments(0, 100);
    crash_drive(0);
    directories[0]->files.clear();
    directories[0]->write_bandwidth = 2 * kStripSize;
    start_drive(0);
    const auto has_write_error = [&] { return !drives[0]->get_service().get_status().write_error.empty(); };
    EXPECT_FALSE(simulation.run_until(has_write_error, 90s));
    EXPECT_TRUE(is_in_sync(0));
}

TEST_F(Refill, WriteThatSucceedsAfterItsTimeoutClearsTheWriteError) {
    directories[0]->write_bandwidth = kStripSize / 8;
    write_segments(0, 1);
    simulation.run_for(6s);
    EXPECT_NE(drives[0]->get_service().get_status().write_error, "");
    simulation.run_for(2min);
    EXPECT_TRUE(is_in_sync(0));
    EXPECT_EQ(drives[0]->get_service().get_status().write_error, "");
}

TEST_F(Refill, AListingThatPredatesAnUploadLeavesNoAbsentObject) {
    write_segments(0, 2);
    set_refill_rate(1);  // The audit queues the second strip before refill reaches it.
    const SegmentKeys keys = get_keys(1);
    const std::string name = format_object_key(*std::ranges::find(keys, 0, &StripKey::drive));
    bucket.objects.erase(name);
    bucket.on_change = [&](const std::string& /*key*/, const Buffer* /*data*/) {
        directories[0]->latency = {.minimum = 10s, .maximum = 10s};
    };
    restart_wiped(0);
    ASSERT_TRUE(simulation.run_until(
        [&] { return bucket.objects.contains(name) && get_status(0).absent_object_count == 0; }, 10s));
    // The repair is now writing the local copy.
    auto object = bucket.objects.extract(name);
    ASSERT_TRUE(simulation.run_until([&] { return get_status(0).absent_object_count == 1; }, 9s));
    bucket.objects.insert(std::move(object));
    directories[0]->latency = {};
    simulation.run_for(30s);
    EXPECT_EQ(get_status(0).absent_object_count, 0);
}

TEST_F(Refill, StripsWithoutAnyCopyAreRebuiltAtTheRefillRate) {
    write_segments(0, 100);
    set_refill_rate(10);
    std::erase_if(bucket.objects,
                  [](const auto& object) { return object.first.starts_with(get_drive_prefix(kShard.array_id, 0)); });
    restart_wiped(0);
    simulation.run_for(5s);
    EXPECT_NEAR(get_status(0).used_bytes, 45 * kStripSize, 10 * kStripSize);
    EXPECT_TRUE(wait_until_in_sync());
}

TEST_F(Refill, WipedDriveReportsProgressAndResumesAfterARestart) {
    write_segments(0, 100);
    set_refill_rate(20);
    restart_wiped(0);
    EXPECT_FALSE(get_status(0).is_reconciled);
    simulation.run_for(2500ms);
    const LocalDiskStatus status = get_status(0);
    EXPECT_TRUE(status.is_reconciled);
    EXPECT_EQ(status.used_bytes + status.refill_remaining_bytes, 100 * kStripSize);
    EXPECT_NEAR(status.refill_bytes_per_second, 20 * kStripSize, 2 * kStripSize);

    crash_drive(0);
    const size_t missing_count = 100 - directories[0]->files.size();
    EXPECT_NEAR(missing_count, 50, 5);
    start_drive(0);
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(drives[0]->get_counter("strip_refilled_bytes_total"), missing_count * kStripSize);
}

TEST_F(Refill, RateFollowsAppendLatencyAboveTheMinimum) {
    write_segments(0, 500);
    config.drive.refill_min_rate = 20 * kStripSize;
    config.drive.refill_max_rate = 100 * kStripSize;
    restart_wiped(0);
    measure_refill(100us);
    EXPECT_NEAR(measure_refill(100us), 100 * kStripSize, 5 * kStripSize);
    measure_refill(5ms);
    EXPECT_NEAR(measure_refill(5ms), 20 * kStripSize, 2 * kStripSize);
}

TEST_F(Refill, ConcurrentWritesDeletionsAndFailuresLoseNothing) {
    write_segments(0, 100);
    set_refill_rate(100);
    restart_wiped(0);
    for (uint64_t step = 0; step < 80; ++step) {
        if (step == 20) crash_drive(1);
        if (step % 7 == 6) crash_drive(0), start_drive(0);
        if (step == 50) directories[1]->files.clear(), start_drive(1);
        write_segments(100 + step, 1);
        delete_segments(step, 1);
        expect_readable(99 + step, 2);
    }
    simulation.run_for(10s);
    ASSERT_TRUE(wait_until_in_sync());
    EXPECT_EQ(count_strip_objects(), 100 * kDriveGroupSize);
    crash_drive(2);
    crash_drive(3);
    bucket.faults.is_unreachable = true;
    expect_readable(80, 100);
}

TEST_F(Refill, NoticesADirectoryThatIsWipedWhileItRuns) {
    write_segments(0, 50);
    directories[4]->files.clear();
    EXPECT_TRUE(wait_until_in_sync(5s));
}

TEST_F(Refill, DiskThatCouldNotBeListedAtStartDropsDeletedStripsOnceItRecovers) {
    write_segments(0, 10);
    const std::map<std::string, Buffer> old_files = directories[0]->files;
    delete_segments(0, 5);
    crash_drive(0);
    directories[0]->files = old_files;
    directories[0]->error = absl::InternalError("EIO");
    start_drive(0);
    simulation.run_for(30s);
    EXPECT_EQ(drives[0]->get_counter("strip_listings_total"), kStartupListingCount);
    directories[0]->error = {};
    EXPECT_TRUE(wait_until_in_sync());
}

TEST_F(Refill, RestartReplacesFilesThatACrashDamaged) {
    write_segments(0, 50);
    crash_drive(2, CrashMode::kPowerLoss);
    directories[2]->damage_files(0.5);
    start_drive(2);
    EXPECT_TRUE(wait_until_in_sync());
}

TEST_F(Refill, RestartVerifiesOldStripsThatWereRefilledLast) {
    write_segments(0, 100);
    std::map<std::string, Buffer>& files = directories[2]->files;
    const auto [name, strip] = *files.begin();
    files.erase(name);
    ASSERT_TRUE(wait_until_in_sync());
    crash_drive(2, CrashMode::kPowerLoss);
    files.at(name) = Buffer::allocate_zeroed(strip.size());
    start_drive(2);
    simulation.run_for(10s);
    EXPECT_TRUE(std::ranges::equal(files.at(name), strip));
}

TEST_F(Refill, DamageThatAReadReportsDuringTheVerificationAfterARestartIsRepaired) {
    write_segments(0, 400);
    set_refill_rate(20);
    crash_drive(0);
    start_drive(0);
    simulation.run_for(3s);
    const StripKey key{kShard.array_id, 0, kShard.shard,
                       get_segment_id(2 * kDriveGroupSize - kShard.shard % kDriveGroupSize)};
    flip_bit(get_file(key));
    expect_readable(0, 3 * kDriveGroupSize);
    simulation.run_for(30s);
    EXPECT_TRUE(is_valid_strip(get_file(key), key));
}

TEST_F(Refill, OldDiskDropsDeletedStripsAndKeepsForeignFiles) {
    write_segments(0, 10);
    std::map<std::string, Buffer> old_files = directories[0]->files;
    const std::vector<std::string> foreign_names = {format_file_name({kShard.array_id + 1, 0, kShard.shard, {}}),
                                                    format_file_name({kShard.array_id, 1, kShard.shard, {}}),
                                                    "notes.txt"};
    for (const std::string& name : foreign_names) old_files[name] = Buffer::allocate_zeroed(100);
    delete_segments(0, 5);
    write_segments(10, 5);
    crash_drive(0);
    directories[0]->files = old_files;
    start_drive(0);
    simulation.run_for(5s);
    EXPECT_EQ(get_status(0).foreign_strip_count, 2);
    for (const std::string& name : foreign_names) EXPECT_EQ(directories[0]->files.erase(name), 1);
    EXPECT_TRUE(is_in_sync(0));
    EXPECT_EQ(count_strip_objects(), 10 * kDriveGroupSize);
    EXPECT_EQ(drives[0]->get_counter("strip_dropped_total"), 5);
}

TEST_F(Refill, AuditListsKeyRangesConcurrentlyAndFindsEveryAbsentObject) {
    constexpr size_t kSegmentCount = 600;
    write_segments(0, kSegmentCount);
    crash_drive(0);
    // A stride of 5 puts an absent object at every position within a range of 24 keys.
    std::erase_if(bucket.objects, [](const auto& object) {
        const std::optional<StripKey> key = parse_object_key(object.first);
        return key && key->drive == 0 && key->segment.number % 5 == 4;
    });
    bucket.latency = {.minimum = 100ms, .maximum = 100ms, .spike_maximum = 100ms};
    start_drive(0);
    // A serial listing of the 160 pages takes 16 s.
    ASSERT_TRUE(simulation.run_until(
        [&] { return get_status(0).is_reconciled && get_status(0).absent_object_count == 0; }, 5s));
    EXPECT_EQ(count_strip_objects(), kSegmentCount * kDriveGroupSize);
}

TEST_F(Refill, FailedOrEmptyListingDropsNothing) {
    write_segments(0, 30);
    crash_drive(0);
    start_drive(0);
    simulation.run_for(20ms);
    bucket.faults.error = absl::UnavailableError("500");
    simulation.run_for(60s);
    EXPECT_FALSE(get_status(0).is_reconciled);
    EXPECT_EQ(directories[0]->files.size(), 30);

    bucket.faults = {};
    std::erase_if(bucket.objects, [](const auto& object) { return parse_object_key(object.first).has_value(); });
    config.drive.scrub_interval = 20s;
    crash_drive(0);
    start_drive(0);
    simulation.run_for(60s);
    EXPECT_EQ(directories[0]->files.size(), 30);
}

TEST_F(Refill, UploadsEveryStripAgainSoonAfterTheBucketIsEmptied) {
    write_segments(0, 30);
    bucket.objects.clear();
    write_segments(30, 1);
    simulation.run_for(7s);
    EXPECT_EQ(count_strip_objects(), 31 * kDriveGroupSize);
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(drives[0]->get_counter("strip_dropped_total"), 0);
}

TEST_F(Refill, RebuildsStripsWithoutAnyCopyOnceTheOtherDrivesHaveUploadedTheirs) {
    write_segments(0, 30);
    bucket.objects.clear();
    restart_wiped(0);
    restart_wiped(1);
    simulation.run_for(10s);
    EXPECT_EQ(count_strip_objects(), 30 * kDriveGroupSize);
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_FALSE(live_set_sender->get_report().has_missing_copies);
}

// The scan yields, so the size that it listed can predate a repair.
TEST_F(Refill, ScanDuringRepairsRemovesNoValidFile) {
    write_segments(0, 20);
    SimulatedDirectory& directory = *directories[0];
    for (uint64_t number = 0; number < 40'000; ++number) {
        directory.files[format_file_name({kShard.array_id, 1, 0, {Epoch{1}, number}})] = Buffer();
    }
    directory.latency = {.minimum = 1us, .maximum = 1us};
    bucket.latency = directory.latency;
    directory.on_removal = [](const std::string& name, const Buffer& data) {
        EXPECT_FALSE(is_valid_strip(data, parse_file_name(name).value())) << name;
    };
    for (int round = 0; round < 10; ++round) {
        for (uint64_t number = 0; number < 20; ++number) {
            const std::string name = format_file_name({kShard.array_id, 0, kShard.shard, get_segment_id(number)});
            directory.files[name] = directory.files.at(name).get_slice(0, 100);
            if (number % 2 == 0) directory.files.erase(name);
        }
        expect_readable(0, 20);
        simulation.run_for(3s);
    }
    EXPECT_EQ(drives[0]->get_counter("strip_repairs_total", {{"copy", "local"}}), 100);
}

TEST_F(Refill, DownloadsNoResurrectedObject) {
    write_segments(0, 10);
    const std::map<std::string, Buffer> old_objects = bucket.objects;
    delete_segments(0, 5);
    bucket.objects = old_objects;
    restart_wiped(0);
    simulation.run_for(10s);
    EXPECT_EQ(drives[0]->get_counter("strip_refilled_bytes_total"), 5 * kStripSize);
}

TEST_F(Refill, IdleDriveSendsOneRequestPerFiveSeconds) {
    bucket.page_size = 1000;
    write_segments(0, 2500);
    size_t request_count = 0;
    bucket.on_request = [&](std::string_view /*method*/, const std::string& /*key*/) { ++request_count; };
    simulation.run_for(100s);
    EXPECT_NEAR(request_count, 20 * kDriveGroupSize, kDriveGroupSize);
}

TEST_F(Refill, RestartUploadsEveryStripToAnEmptyBucket) {
    write_segments(0, 30);
    bucket.objects.clear();
    crash_drive(0);
    start_drive(0);
    simulation.run_for(10s);
    EXPECT_EQ(count_strip_objects(), 30 * kDriveGroupSize);
    EXPECT_TRUE(is_in_sync(0));
    EXPECT_EQ(get_status(0).repaired_strip_count, 30);
}

TEST_F(Refill, UnreadableObjectStopsNeitherRefillNorScrub) {
    write_segments(0, 50);
    const auto get_key = [this](uint64_t number) {
        return StripKey{kShard.array_id, 0, kShard.shard, get_segment_id(number)};
    };
    bucket.faults.unreadable_key = format_object_key(get_key(0));
    flip_bit(get_file(get_key(0)));
    crash_drive(0);
    for (uint64_t number = 10; number < 50; ++number) directories[0]->files.erase(format_file_name(get_key(number)));
    set_refill_rate(20);
    start_drive(0);
    simulation.run_for(10s);
    ASSERT_EQ(directories[0]->files.size(), 50);

    flip_bit(get_object(get_key(1)));
    config.drive.scrub_interval = 20s;
    simulation.run_for(25s);
    EXPECT_TRUE(is_valid_strip(get_object(get_key(1)), get_key(1)));

    config.drive.scrub_interval = 1000h;
    bucket.faults = {};
    EXPECT_TRUE(wait_until_in_sync());
}

TEST_F(Refill, CompletesDespiteObjectStoreFaults) {
    write_segments(0, 100);
    bucket.faults = {.error_probability = 0.3, .lost_reply_probability = 0.05};
    restart_wiped(0);
    EXPECT_TRUE(wait_until_in_sync(2min));
}

TEST_F(Refill, RebuildsDamagedObjectsFromParity) {
    write_segments(0, 10);
    const SegmentKeys keys = get_keys(find_segment_on(0));
    flip_bit(get_object(keys[0]));
    get_object(keys[1]) = get_object(keys[1]).get_slice(0, 1000);
    restart_wiped(0);
    restart_wiped(1);
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(get_status(0).repaired_strip_count, 1);
    EXPECT_EQ(get_status(1).repaired_strip_count, 1);
}

TEST_F(Refill, ScrubReturnsToOldStripsWhileNewOnesArriveFaster) {
    write_segments(0, 5);
    config.drive.scrub_interval = 20s;
    for (uint64_t number = 5; number < 305; ++number) {
        if (number == 105) flip_bit(get_object(get_keys(0)[0]));
        write_segments(number, 1);
        if (number >= 15) delete_segments(number - 10, 1);
        simulation.run_for(200ms);
    }
    EXPECT_TRUE(is_valid_strip(get_object(get_keys(0)[0]), get_keys(0)[0]));
}

TEST_F(Refill, ScrubRepairsDamageThatNobodyReads) {
    write_segments(0, 21);
    const std::map<std::string, Buffer> original_objects = bucket.objects;
    const auto get_key = [this](uint64_t number) {
        return get_keys(number)[get_strip_index({0, 0, kShard.shard, get_segment_id(number)})];
    };
    flip_bit(get_file(get_key(1)));
    flip_bit(get_file(get_key(2)), kStripSize - 1);
    flip_bit(get_object(get_key(3)));
    bucket.objects.erase(format_object_key(get_key(4)));
    flip_bit(get_file(get_key(5)));
    flip_bit(get_object(get_key(5)));
    config.drive.scrub_interval = 100s;
    simulation.run_for(50s);
    EXPECT_NEAR(drives[1]->get_counter("strip_verified_bytes_total"), 10 * kStripSize, kStripSize);
    simulation.run_for(60s);
    EXPECT_TRUE(is_in_sync(0));
    for (const auto& [name, object] : original_objects)
        EXPECT_TRUE(std::ranges::equal(bucket.objects.at(name), object));
    EXPECT_EQ(drives[0]->get_counter("strip_repairs_total", {{"copy", "local"}}), 3);
    EXPECT_EQ(drives[0]->get_counter("strip_repairs_total", {{"copy", "object"}}), 3);
    EXPECT_EQ(get_status(1).repaired_strip_count, 0);
}

// 8 TB of 8 MiB strips. They have no payload, and only the refilled drive's objects exist.
TEST_F(Refill, FullSizeDriveSurvivesARestartAndASecondFailureInBoundedMemory) {
    constexpr uint64_t kMaxBytesPerStrip = 100;
    write_segments(0, 10);
    for (uint64_t index = 0; index < kStripCount; ++index) {
        const StripKey key{kShard.array_id, 0, 0, {Epoch{9}, index}};
        const Buffer strip = Buffer::allocate(kStripTrailerSize);
        write_strip_trailer(strip.get_span(), key, 0);
        bucket.objects.emplace(format_object_key(key), strip);
    }
    bucket.page_size = 1000;
    bucket.faults.error_probability = 0.001;
    restart_wiped(0);
    send_full_size_live_set();
    ASSERT_TRUE(simulation.run_until([&] { return directories[0]->files.size() >= kStripCount / 2; }, 1h));
    crash_drive(1);
    expect_readable(0, 10);

    const size_t heap_size = get_heap_size();
    crash_drive(0);
    const size_t drive_heap_size = heap_size - get_heap_size();
    RecordProperty("drive_heap_size", std::to_string(drive_heap_size));
    EXPECT_GE(drive_heap_size, kStripCount * sizeof(StripKey));
    EXPECT_LE(drive_heap_size, kStripCount * kMaxBytesPerStrip);
    const uint64_t missing_count = kStripCount + 10 - directories[0]->files.size();
    start_drive(0);
    write_segments(10, 10);
    expect_readable(0, 20);
    send_full_size_live_set();
    while (directories[0]->files.size() < kStripCount + 20 && simulation.get_elapsed_time() < 2h)
        simulation.run_for(1s);
    EXPECT_TRUE(is_in_sync(0));
    EXPECT_LE(drives[0]->get_counter("strip_refilled_bytes_total"),
              missing_count * kStripTrailerSize + 20 * kStripSize);
    bucket.faults.is_unreachable = true;
    crash_drive(2);
    expect_readable(0, 20);
}

// A link that takes 500 ms for each 16 KiB strip is saturated, and delays the heartbeats of the drive.
TEST_F(Refill, ExpectedFailureSlowDownloadsLowerTheConcurrency) {
    write_segments(0, 300);
    size_t download_count = 0;
    bucket.on_request = [&](std::string_view method, const std::string& /*key*/) {
        download_count += method == "GET";
        const Duration latency = method == "GET" ? 500ms : 1ms;
        bucket.latency = {.minimum = latency, .maximum = latency};
    };
    restart_wiped(0);
    simulation.run_for(1s);
    download_count = 0;
    simulation.run_for(500ms);
    EXPECT_GE(download_count, 60);
    bucket.on_request = {};
}

}  // namespace
}  // namespace vdarray
