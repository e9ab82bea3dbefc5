#include <gtest/gtest.h>

#include "admin/health.h"
#include "catalog/snapshot_edits.h"
#include "simulation/local_checkpoint_schedules.h"
#include "simulation/restore_checks.h"

namespace vdarray {
namespace {

// The parameter is the segment width.
class LocalCheckpointTest : public testing::TestWithParam<size_t> {
protected:
    static RunOptions apply_width(RunOptions options) {
        return GetParam() == kWideSegmentWidth ? add_wide_segments(std::move(options)) : options;
    }

    static void run_steps(
        std::function<void(Script&)> steps, Duration flush_age = 100ms,
        RunContext::TunablesEditor edit_tunables = [](Tunables&) {}) {
        RunOptions options = make_run_options(
            {.steps = std::move(steps), .drive_group_count = GetParam() / kDriveGroupSize, .flush_age = flush_age});
        options.edit_tunables = [configure = options.edit_tunables, edit_tunables](Tunables& tunables) {
            configure(tunables);
            edit_tunables(tunables);
        };
        for (uint64_t seed = 1; seed <= 3; ++seed)
            EXPECT_EQ(run_seed(seed, apply_width(options)).violation, std::nullopt) << "seed " << seed;
    }

    static double count_returns(Script& script) {
        return sum_controller_counters(script.scenario, "checkpoint_returns_total");
    }

    static SpaceUsage get_usage(Script& script) { return script.scenario.get_status(0).value().shards.at(0).usage; }

    // Calls `step` before each of 12 overwrites, while a restore point waits for the bucket. Returns the usage after
    // the first 3, and at the end.
    static std::pair<SpaceUsage, SpaceUsage> overwrite_during_outage(Script& script, std::function<void(int)> step) {
        build_local_checkpoint(script);
        script.wait_for(10s);
        SpaceUsage early_usage;
        for (int round = 0; round < 12; ++round) {
            step(round);
            script.write(script.connect(0));
            script.wait_for(8s);
            if (round == 2) early_usage = get_usage(script);
        }
        return {early_usage, get_usage(script)};
    }

    static void expect_upload(Script& script) {
        script.set_bucket_reachable(true);
        script.injector.heal_all();
        script.scenario.expect_recovery();
        script.scenario.expect_within("restore point", 10s, [&] {
            const ShardStatus shard = script.scenario.get_status(0).value().shards.at(0);
            return shard.unuploaded_bytes == 0 && shard.restore_point_age == 0s ? "" : "it is not current";
        });
    }
};

TEST_P(LocalCheckpointTest, OnlyTheUploadTrimsTheLogAndAdvancesTheRestorePoint) {
    run_steps([](Script& script) {
        build_local_checkpoint(script);
        script.wait_for(10s);
        const ArrayStatus status = script.scenario.get_status(0).value();
        EXPECT_GE(status.shards.at(0).unuploaded_bytes, 4 * kMaxRecordPayload);
        EXPECT_GT(status.shards.at(0).restore_point_age, 10s);
        uint64_t log_used_bytes = 0;
        for (const DriveStatus& drive : status.drives) log_used_bytes += drive.report.log_used_bytes;
        EXPECT_GE(log_used_bytes, 4 * 2 * kMaxRecordPayload);
        expect_upload(script);
        EXPECT_EQ(count_returns(script), 0);
        expect_restore(script.scenario, /*is_flushed=*/true);
    });
}

TEST_P(LocalCheckpointTest, TakeoverReplaysNothingAndUploadsTheSegments) {
    run_steps([](Script& script) {
        take_over_a_local_checkpoint(script);
        expect_upload(script);
        expect_restore(script.scenario, /*is_flushed=*/true);
    });
}

TEST_P(LocalCheckpointTest, ReplayEndsWithoutTheBucket) {
    run_steps(
        [](Script& script) {
            script.set_bucket_reachable(false);
            RecordedConnection* connection = script.connect(0);
            for (size_t count = 0; count < 20; ++count) script.write(connection, count % 2);
            script.crash_controller(0);
            script.wait_for(8s);
            const ShardStatus shard = script.scenario.get_status(1).value().shards.at(0);
            EXPECT_EQ(shard.usage.unflushed_bytes, 0);
            EXPECT_GT(shard.unuploaded_bytes, 0);
            expect_reads_without_bucket(script, 1);
        },
        /*flush_age=*/2s);
}

TEST_P(LocalCheckpointTest, ControllerUploadsTheStripsOfTwoFailedDrives) {
    run_steps([](Script& script) {
        build_local_checkpoint(script);
        for (const size_t drive : {0, 1}) script.injector.crash_drive(drive, CrashMode::kKill);
        script.write(script.connect(0));
        script.crash_controller(0);
        script.wait_for(5s);
        expect_reads_without_bucket(script, 1);
        script.set_bucket_reachable(true);
        script.scenario.expect_within("upload", 10s, [&] {
            const ShardStatus shard = script.scenario.get_status(1).value().shards.at(0);
            return shard.unuploaded_bytes + shard.usage.unflushed_bytes == 0 ? "" : "it has not finished";
        });
        EXPECT_EQ(count_returns(script), 0);
    });
}

TEST_P(LocalCheckpointTest, WipedDisksAreRepairedWithoutTheBucket) {
    run_steps([](Script& script) {
        build_local_checkpoint(script);
        for (size_t drive = 0; drive < 6; drive += 2) {
            for (const size_t index : {drive, drive + 1}) script.scenario.array.drives[index].directory.files.clear();
            script.wait_for(15s);
        }
        expect_reads_without_bucket(script, 0);
        EXPECT_EQ(count_returns(script), 0);
    });
}

TEST_P(LocalCheckpointTest, LossOfThreeDisksReplaysTheLogWithoutTheBucket) {
    run_steps([](Script& script) {
        build_local_checkpoint(script);
        for (SimulatedDrive& drive : script.scenario.array.drives | std::views::take(3)) {
            // The map of the durable checkpoint stays readable.
            std::erase_if(drive.directory.files, [&](const auto& file) {
                return !script.context.simulation.get_bucket().objects.contains(
                    format_object_key(parse_file_name(file.first).value()));
            });
        }
        script.wait_for(15s);
        EXPECT_EQ(count_returns(script), 1);
        expect_reads_without_bucket(script, 0);
        expect_upload(script);
    });
}

TEST_P(LocalCheckpointTest, LostBacklogWithFourMembersReplaysTheLog) {
    const auto steps = [](Script& script) {
        const Script::FaultId partition = script.partition(0, {2, 3});
        build_local_checkpoint(script);
        script.restart_drives({0, 1}, LogDamage::kBlank);
        script.crash_controller(0);
        script.injector.heal(partition);
        script.wait_for(5s);
        script.restart_drives({2});
        script.wait_for(2s);
        for (SimulatedDrive& drive : script.scenario.array.drives) drive.directory.files.clear();
        expect_upload(script);
    };
    const RunOptions options =
        make_run_options({.steps = steps, .drive_group_count = GetParam() / kDriveGroupSize, .flush_age = 100ms});
    EXPECT_EQ(run_seed(1, apply_width(options)).violation, std::nullopt);
}

TEST_P(LocalCheckpointTest, SilentDamageBeyondParityReplaysTheLog) {
    run_steps([](Script& script) {
        build_local_checkpoint(script);
        for (SimulatedDrive& drive : script.scenario.array.drives) {
            for (auto& [name, data] : drive.directory.files) data = Buffer::copy_from(Bytes(data.size(), 0x55));
        }
        script.set_bucket_reachable(true);
        script.read(script.connect(0));
        expect_upload(script);
        EXPECT_GE(count_returns(script), 1);
    });
}

TEST_P(LocalCheckpointTest, PowerCutThatWipesEveryLocalDiskLosesNothing) {
    run_steps(wipe_every_local_disk_in_a_power_cut);
}

TEST_P(LocalCheckpointTest, OldDataSurvivesAnEmptiedBucketAndALostBacklog) {
    for (const bool has_takeover : {false, true})
        run_steps([&](Script& script) { lose_the_bucket_and_the_backlog_after_collection(script, has_takeover); });
}

// LiveDataMonitor checks the strips of the durable checkpoint.
TEST_P(LocalCheckpointTest, FullLocalDisksStopFlushAndKeepTheDurableCheckpoint) {
    static constexpr uint64_t kDataSize = 2 * kMiB;
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(0);
        const auto overwrite_data = [&] {
            const uint64_t end_offset = connection->get_volume().size_bytes;
            for (uint64_t offset = end_offset - kDataSize; offset < end_offset; offset += kMaxRecordPayload) {
                const auto reply = connection->submit({BlockOperation::kWrite, offset, kMaxRecordPayload});
                EXPECT_TRUE(script.context.wait_until([&] { return reply.is_ready(); }, kProgressTimeout));
                script.wait_for(200ms);
            }
            script.wait_for(10s);
        };
        overwrite_data();
        script.set_bucket_reachable(false);
        for (int count = 0; count < 2; ++count) overwrite_data();
        EXPECT_GT(get_usage(script).unflushed_bytes, 0);
        expect_reads_without_bucket(script, 0);
        expect_upload(script);
    };
    run_steps(steps, 1s, [](Tunables& tunables) {
        tunables.workload.active_size = kDataSize;
        tunables.config.store.strip_size = 16 * kKiB;
        tunables.config.drive.data_capacity = kDataSize * 7 / 4 / (GetParam() - kParityStripCount);
    });
}

// Fills a pool of `capacity_percent` of the data, and discards half of the data in an outage.
void discard_in_outage(uint64_t capacity_percent, bool is_expected_to_stay_full) {
    static constexpr uint64_t kDataSize = 2 * kMiB;
    const auto steps = [=](Script& script) {
        RecordedConnection* connection = script.connect(0);
        const uint64_t begin_offset = connection->get_volume().size_bytes - kDataSize;
        const auto execute_request = [&](BlockOperation operation, uint64_t offset, uint32_t length) {
            const auto reply = connection->submit({operation, begin_offset + offset, length});
            EXPECT_TRUE(script.context.wait_until([&] { return reply.is_ready(); }, kProgressTimeout));
        };
        const auto is_full = [&] { return script.scenario.get_status(0).value().shards.at(0).is_full; };
        for (uint64_t offset = 0; offset < kDataSize; offset += kMaxRecordPayload)
            execute_request(BlockOperation::kWrite, offset, kMaxRecordPayload);
        script.wait_for(30s);
        ASSERT_TRUE(is_full());
        script.set_bucket_reachable(false);
        for (uint64_t offset = 0; offset < kDataSize / 2; offset += kMaxRecordPayload) {
            execute_request(BlockOperation::kZero, offset, kMaxRecordPayload);
            script.wait_for(3s);
        }
        EXPECT_EQ(is_full(), is_expected_to_stay_full);
        script.set_bucket_reachable(true);
        script.wait_for(20s);
    };
    RunOptions options = make_run_options({.steps = steps, .flush_age = 1s});
    options.edit_tunables = [=, configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.workload.active_size = kDataSize;
        tunables.config.store.strip_size = 16 * kKiB;
        tunables.config.drive.data_capacity = kDataSize * capacity_percent / 100 / kNarrowDataStripCount;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

TEST(FullPoolOutageTest, DiscardsAreCountedWhileDeletionsWaitForTheBucket) {
    discard_in_outage(/*capacity_percent=*/110, /*is_expected_to_stay_full=*/false);
}

// The pool should no longer be full.
TEST(FullPoolOutageTest, ExpectedFailureDiscardsAreCountedWhileTheLocalDisksAreFull) {
    discard_in_outage(/*capacity_percent=*/95, /*is_expected_to_stay_full=*/true);
}

// A write should fail with ENOSPC, which is a violation. See journal/full-pool-after-bucket-outage.md.
TEST_P(LocalCheckpointTest, ExpectedFailureNewDataCannotExceedTheCapacityInAnOutage) {
    static constexpr uint64_t kCapacity = 2 * kMiB;
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(0);
        const auto write_data = [&](uint64_t size) {
            const uint64_t end_offset = connection->get_volume().size_bytes;
            for (uint64_t offset = end_offset - size; offset < end_offset; offset += kMaxRecordPayload) {
                const auto reply = connection->submit({BlockOperation::kWrite, offset, kMaxRecordPayload});
                ASSERT_TRUE(script.context.wait_until([&] { return reply.is_ready(); }, kProgressTimeout));
                script.wait_for(200ms);
            }
            script.wait_for(5s);
        };
        write_data(kCapacity / 2);
        script.set_bucket_reachable(false);
        for (int count = 0; count < 2; ++count) write_data(kCapacity / 2);
        write_data(kCapacity * 3 / 2);
    };
    run_steps(steps, 1s, [](Tunables& tunables) {
        tunables.workload.active_size = 2 * kCapacity;
        tunables.config.log.device_size = 32 * kMiB;
        tunables.config.store.strip_size = 16 * kKiB;
        tunables.config.drive.data_capacity = kCapacity / (GetParam() - kParityStripCount);
    });
}

TEST_P(LocalCheckpointTest, SnapshotsOfAnotherVolumeKeepNoBlocksWhileARestorePointIsPending) {
    run_steps([](Script& script) {
        VolumeAdmin& admin = script.scenario.admin;
        const VolumeId id = script.context.try_run_task(admin.create_volume(), 10s).value()->get_record().volume.id;
        const auto [early_usage, usage] = overwrite_during_outage(script, [&](int round) {
            const CatalogUpdate add_snapshot = [id, round](Catalog& catalog) {
                return request_snapshot(catalog, fmt::format("snapshot{}", round), {id}, /*time_ms=*/0);
            };
            EXPECT_TRUE(script.context.try_run_task(admin.update_catalog(add_snapshot), 10s));
            script.wait_for(1s);
        });
        EXPECT_LT(usage.live_bytes, early_usage.live_bytes * 3 / 2);
        expect_upload(script);
        expect_restore(script.scenario, /*is_flushed=*/true);
    });
}

TEST_P(LocalCheckpointTest, ReleasedPendingHoldsKeepNoSegments) {
    run_steps([](Script& script) {
        VolumeAdmin& admin = script.scenario.admin;
        const auto [early_usage, usage] = overwrite_during_outage(script, [&](int round) {
            const std::string name = fmt::format("hold{}", round);
            EXPECT_TRUE(script.context.try_run_task(admin.request_hold(name), 10s));
            script.wait_for(2s);
            script.context.try_run_task(admin.release_hold(name), 1s);  // Its removal needs the bucket.
        });
        EXPECT_LT(usage.stored_bytes, early_usage.stored_bytes * 3 / 2);
        expect_upload(script);
    });
}

TEST_P(LocalCheckpointTest, NoThirdDriveCanStopWhileTheBucketLacksTheBacklog) {
    run_steps([](Script& script) {
        const auto can_stop_drive = [&] {
            const ArrayStatus status = script.scenario.get_status(0).value();
            return assess_health(*status.config, status).drives[0].can_stop;
        };
        for (const size_t index : {1, 2})
            script.scenario.array.drives[index].directory.error = absl::InternalError("injected local disk error");
        script.write(script.connect(0));
        script.wait_for(5s);
        EXPECT_TRUE(can_stop_drive());
        auto& denials = script.context.simulation.get_bucket().faults.denials;
        denials = {{.operation = ObjectOperation::kPut, .prefix = get_strips_prefix(script.scenario.array_id)}};
        script.write(script.connect(0), 1);
        script.wait_for(2s);
        EXPECT_FALSE(can_stop_drive());
        denials.clear();
    });
}

TEST_P(LocalCheckpointTest, RandomFaultsDuringOutagesLoseNothing) {
    for (uint64_t seed = 1; seed <= 4; ++seed) {
        EXPECT_EQ(run_seed(seed, apply_width(make_random_local_checkpoint_options())).violation, std::nullopt)
            << "seed " << seed;
    }
}

INSTANTIATE_TEST_SUITE_P(Widths, LocalCheckpointTest, testing::Values(kNarrowSegmentWidth, kWideSegmentWidth),
                         testing::PrintToStringParamName());

// Every read should complete. In about 1 of 3 seeds one waits. See
// journal/full-local-disks-stop-writes-in-an-outage.md.
TEST(OverfilledDisksTest, ExpectedFailureOverwritesAtTheStartOfAnOutageAreReadableAfterThreeDrivesRestart) {
    static constexpr uint64_t kDataSize = 2 * kMiB;
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(0);
        const uint64_t first_offset = connection->get_volume().size_bytes - kDataSize;
        const auto run_request = [&](BlockOperation operation, uint64_t offset, uint32_t size) {
            const Future<BlockResult> reply = connection->submit({operation, first_offset + offset, size});
            if (!script.context.wait_until([&] { return reply.is_ready(); }, kProgressTimeout))
                script.context.abort_run(operation == BlockOperation::kRead ? "progress without bucket" : "schedule",
                                         fmt::format("the request at offset={} waits", offset));
        };
        for (uint64_t offset = 0; offset < kDataSize; offset += kMaxRecordPayload)
            run_request(BlockOperation::kWrite, offset, kMaxRecordPayload);
        script.wait_for(5s);
        for (int count = 0; count < 1200; ++count, script.wait_for(10ms)) {
            if (count == 400) script.set_bucket_reachable(false);
            run_request(BlockOperation::kWrite,
                        script.context.random.generate_below(kDataSize / kBlockSize) * kBlockSize, kBlockSize);
        }
        script.wait_for(5s);
        script.restart_drives({0, 1, 2});
        script.wait_for(10s);
        for (uint64_t offset = 0; offset < kDataSize; offset += kMaxRecordPayload)
            run_request(BlockOperation::kRead, offset, kMaxRecordPayload);
    };
    RunOptions options =
        make_run_options({.steps = steps, .drive_group_count = 2, .flush_age = 1s, .log_size = 32 * kMiB});
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.workload.active_size = kDataSize;
        tunables.config.store.strip_size = 32 * kKiB;
        tunables.config.drive.data_capacity = kDataSize * 3 / 2 / (kWideSegmentWidth - kParityStripCount);
    };
    for (uint64_t seed = 1; seed <= 40; ++seed) {
        if (run_seed(seed, add_wide_segments(options)).violation.value_or("").starts_with("progress without bucket"))
            return;
    }
    FAIL() << "every read completed";
}

}  // namespace
}  // namespace vdarray
