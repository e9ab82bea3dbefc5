// A forced takeover after damage has destroyed every fragment of a record.
#include <gmock/gmock.h>

#include "admin/forced_takeover.h"
#include "admin/health.h"
#include "admin/holds.h"
#include "bench/nbd_client.h"
#include "drive/log_ring.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

// Offsets in a fragment.
constexpr size_t kChecksumOffset = offsetof(FragmentHeader, checksum);
constexpr size_t kRangeOffset = offsetof(FragmentHeader, record) + offsetof(RecordHeader, offset) + 1;
constexpr size_t kPayloadOffset = sizeof(FragmentHeader);

// Accesses the volume of shard 0 outside the checked history, which allows no I/O error.
class LostRecordScript {
public:
    explicit LostRecordScript(Script& started_script) : script(started_script) { connect(); }

    void connect() {
        const ControllerNodeConfig& node = script.context.config.controllers[1];
        const std::string& name = script.scenario.get_permanent_workloads().at(0)->get_record().volume.name;
        client_ = script.context
                      .try_run_task(connect_nbd(script.context.client.network, {node.host, node.nbd_port}, name),
                                    Script::kStepTimeout)
                      .value()
                      .value();
    }
    // The seed chooses the volume's size.
    void reserve_sectors(uint32_t sector_count) {
        const auto grow_volume = [sector_count](Catalog& catalog) {
            uint64_t& size = catalog.volumes.begin()->second.size_bytes;
            size = std::max<uint64_t>(size, round_up(sector_count * kSectorSize, kBlockSize));
            return Status();
        };
        ASSERT_TRUE(
            script.context.try_run_task(script.scenario.admin.update_catalog(grow_volume), Script::kStepTimeout));
        connect();
    }
    // A `value` of 0 discards the sectors.
    void write_sectors(uint32_t first_sector, uint32_t sector_count, uint8_t value) {
        BlockRequest request =
            make_request(value == 0 ? BlockOperation::kZero : BlockOperation::kWrite, first_sector, sector_count);
        if (value != 0) request.data = Buffer::copy_from(Bytes(request.length, value));
        EXPECT_TRUE(execute_request(std::move(request)).ok()) << "first_sector=" << first_sector;
    }
    // Returns one character per sector: its value, '0' for zeros, or '!' for an I/O error.
    std::string read_sectors(uint32_t sector_count) {
        std::string values;
        for (uint32_t sector = 0; sector < sector_count; ++sector) {
            const BlockResult data = execute_request(make_request(BlockOperation::kRead, sector, 1));
            EXPECT_FALSE(absl::IsUnavailable(data.status())) << "sector=" << sector;
            values += data.ok() ? std::max('0', static_cast<char>(data->data()[0])) : '!';
        }
        return values;
    }
    // Damages every unflushed record that starts at `first_sector`. Each log write must hold one record.
    void destroy_record(uint32_t first_sector, size_t damage_offset = kChecksumOffset, size_t intact_count = 0) {
        script.wait_for(1ms);  // A further fragment can be in flight when the write is acknowledged.
        size_t fragment_count = 0;
        for (SimulatedDrive& drive : script.scenario.array.drives) {
            for (const auto& [index, block] : SimulatedDevice::Contents(drive.device.contents)) {
                FragmentHeader header;
                std::memcpy(&header, block.data() + sizeof(LogWriteHeader), sizeof(header));
                if (index < kLogRingOffset / kBlockSize || header.record.sequence == 0 ||
                    header.record.offset != first_sector * kSectorSize)
                    continue;
                if (++fragment_count > intact_count)
                    drive.device.flip_bit(index * kBlockSize + sizeof(LogWriteHeader) + damage_offset);
            }
        }
        EXPECT_GE(fragment_count, kFenceQuorum);
    }
    // Controller 1 acquires the shard, and loads no record until the returned fault is healed.
    Script::FaultId fail_over_without_replay() {
        const Script::FaultId pause =
            script.injector.pause_controller_thread(1, 1 + script.context.config.controller.worker_count);
        script.injector.crash_controller(0, CrashMode::kKill);
        return pause;
    }
    void restart_all_nodes() {
        script.cut_power();
        script.injector.heal_all();
        script.wait_for(5s);
    }
    void send_forced_takeover(ForceTakeover command) {
        script.scenario.expect_within("advice", 20s, [this] {
            const ArrayStatus status = script.scenario.get_status(1).value();
            return assess_health(*status.config, status).can_force_takeover ? "" : "no forced takeover is advised";
        });
        script.scenario.array.controllers[1].post([command](ControllerNode& node) { node.force_takeover(command); });
        script.wait_for(5s);
    }
    void force_takeover() {
        send_forced_takeover({});
        connect();
    }
    void expect_refusal_and_drop_later_writes() {
        send_forced_takeover({});
        for (const Duration delay : {0s, 20s}) {  // The command expires meanwhile.
            script.wait_for(delay);
            const ArrayStatus status = script.scenario.get_status(1).value();
            EXPECT_FALSE(status.shards.at(0).owner);
            EXPECT_THAT(assess_health(*status.config, status).problems,
                        testing::Contains(testing::Field(&Problem::action, testing::HasSubstr("--drop-later-writes"))));
            EXPECT_EQ(plan_forced_takeover(status, /*may_drop_later_writes=*/false).status(),
                      make_later_writes_error());
        }
        send_forced_takeover({.may_drop_later_writes = true});
        connect();
    }
    // Checks the sectors now, and again after a flush and a power cut. Then restores the zeros that the history
    // expects.
    void expect_durable_sectors(const std::string& expected_values) {
        EXPECT_EQ(read_sectors(expected_values.size()), expected_values);
        script.set_bucket_reachable(true);
        script.wait_for(15s);
        script.injector.heal_all();
        script.wait_for(10s);
        script.cut_power();
        script.injector.heal_all();
        script.wait_for(15s);
        connect();
        EXPECT_EQ(read_sectors(expected_values.size()), expected_values);
        write_sectors(0, expected_values.size(), 0);
        EXPECT_EQ(read_sectors(expected_values.size()), std::string(expected_values.size(), '0'));
    }

    Script& script;

private:
    static BlockRequest make_request(BlockOperation operation, uint32_t first_sector, uint32_t sector_count) {
        return {operation, first_sector * kSectorSize, static_cast<uint32_t>(sector_count * kSectorSize)};
    }
    BlockResult execute_request(BlockRequest request) {
        const auto result = std::make_shared<std::optional<BlockResult>>();
        client_->submit(std::move(request), [result](BlockResult reply) { *result = std::move(reply); });
        script.context.wait_until([&] { return result->has_value(); }, Script::kStepTimeout);
        return result->value_or(absl::UnavailableError("no reply"));
    }

    std::unique_ptr<BlockClient> client_;
};

void expect_success(const std::function<void(LostRecordScript&)>& steps,
                    DirectedSchedule schedule = {.log_size = 16 * kMiB}) {
    schedule.steps = [&](Script& script) {
        LostRecordScript volume(script);
        steps(volume);
    };
    for (const uint64_t seed : {1, 2, 3}) {
        EXPECT_EQ(run_seed(seed, make_run_options(schedule)).violation, std::nullopt) << "seed " << seed;
    }
}

TEST(LostRecordTest, ForcedTakeoverKeepsTheWritesBehindALostRecord) {
    for (const bool is_bucket_reachable : {true, false}) {
        SCOPED_TRACE(fmt::format("is_bucket_reachable={}", is_bucket_reachable));
        expect_success([&](LostRecordScript& volume) {
            volume.script.set_bucket_reachable(is_bucket_reachable);
            volume.write_sectors(0, 8, 'a');
            volume.write_sectors(8, 8, 'b');
            volume.destroy_record(0);
            const Script::FaultId pause = volume.fail_over_without_replay();
            volume.write_sectors(16, 8, 'c');
            volume.script.injector.heal(pause);
            volume.force_takeover();
            volume.expect_durable_sectors("!!!!!!!!bbbbbbbbcccccccc");
        });
    }
}

TEST(LostRecordTest, HoldIsPartialUntilTheLostSectorsAreOverwritten) {
    expect_success([](LostRecordScript& volume) {
        Script& script = volume.script;
        const auto create_hold = [&](const std::string& name) {
            const auto update = [&](ControllerNode& node) {
                return node.update_catalog(
                    [&](Catalog& catalog) { return add_hold(catalog, /*id=*/catalog.version, name, 0); });
            };
            EXPECT_TRUE(
                script.context.try_run_task(script.scenario.array.controllers[1].call(update), 5s).value()->ok());
            script.wait_for(20s);
            return script.scenario.get_status(1).value().catalog->holds.rbegin()->second.state;
        };
        volume.write_sectors(0, 8, 'a');
        volume.write_sectors(8, 8, 'b');
        volume.destroy_record(0);
        script.injector.heal(volume.fail_over_without_replay());
        volume.force_takeover();
        EXPECT_EQ(create_hold("first"), HoldState::kPartial);
        volume.write_sectors(0, 16, 0);
        EXPECT_EQ(create_hold("second"), HoldState::kActive);
    });
}

TEST(LostRecordTest, OneCommandLosesOnlyTheSectorsWhoseLatestWriteIsLost) {
    expect_success([](LostRecordScript& volume) {
        volume.write_sectors(0, 24, 'a');
        volume.write_sectors(6, 5, 'b');
        volume.write_sectors(12, 2, 0);
        volume.write_sectors(7, 1, 'c');
        volume.write_sectors(20, 2, 'd');
        for (const uint32_t first_sector : {6, 12, 20}) volume.destroy_record(first_sector);
        volume.script.injector.heal(volume.fail_over_without_replay());
        volume.force_takeover();
        volume.write_sectors(9, 1, 'e');
        volume.expect_durable_sectors("aaaaaa!c!e!a00aaaaaa!!aa");
    });
}

TEST(LostRecordTest, StatusNamesTheVolumeBeforeAnyReadFails) {
    expect_success([](LostRecordScript& volume) {
        volume.script.set_bucket_reachable(false);
        volume.write_sectors(0, 8, 'a');
        volume.write_sectors(8, 8, 'b');
        volume.destroy_record(0);
        volume.script.injector.heal(volume.fail_over_without_replay());
        volume.force_takeover();
        volume.script.set_bucket_reachable(true);
        volume.script.wait_for(20s);
        EXPECT_EQ(volume.script.scenario.get_status(1).value().shards[0].redundancy.unreadable_volumes.size(), 1);
        volume.write_sectors(0, 16, 0);
    });
}

TEST(LostRecordTest, StatusNamesTheVolumeWhileAnUnflushedLostWriteIsNotOverwritten) {
    expect_success(
        [](LostRecordScript& volume) {
            const auto count_unreadable_volumes = [&] {
                volume.script.wait_for(2s);
                return volume.script.scenario.get_status(1).value().shards[0].redundancy.unreadable_volumes.size();
            };
            volume.script.set_bucket_reachable(false);
            volume.write_sectors(0, 8, 'a');
            volume.write_sectors(8, 8, 'b');
            volume.destroy_record(0);
            volume.script.injector.heal(volume.fail_over_without_replay());
            volume.force_takeover();
            volume.write_sectors(1, 15, 0);
            EXPECT_EQ(count_unreadable_volumes(), 1);
            volume.write_sectors(0, 1, 0);
            EXPECT_EQ(count_unreadable_volumes(), 0);
            volume.script.set_bucket_reachable(true);
        },
        {.log_size = 16 * kMiB, .is_flush_waiting_for_bucket = true});
}

TEST(LostRecordTest, NewOwnerReportsNoCompleteResultBeforeItFindsAFlushedLostWrite) {
    expect_success([](LostRecordScript& volume) {
        volume.write_sectors(0, 8, 'a');
        volume.write_sectors(8, 8, 'b');
        volume.destroy_record(0);
        volume.script.injector.heal(volume.fail_over_without_replay());
        volume.force_takeover();
        volume.script.wait_for(15s);
        volume.script.injector.heal_all();  // The shard returns to controller 0.
        size_t wrong_status_count = 0;
        for (int count = 0; count < 600; ++count) {
            volume.script.wait_for(50ms);
            const ShardStatus shard = volume.script.scenario.get_status(1).value().shards.at(0);
            wrong_status_count +=
                shard.owner == 0 && !shard.redundancy.is_pending && shard.redundancy.unreadable_volumes.empty();
        }
        EXPECT_EQ(wrong_status_count, 0);
        const ShardStatus shard = volume.script.scenario.get_status(1).value().shards.at(0);
        EXPECT_EQ(shard.owner, 0);
        EXPECT_EQ(shard.redundancy.unreadable_volumes.size(), 1);
        volume.connect();
        volume.write_sectors(0, 16, 0);
    });
}

TEST(LostRecordTest, WritesBehindALostRecordSurviveARestartOfItsDrives) {
    for (const size_t damage_offset : {kChecksumOffset, kPayloadOffset}) {
        SCOPED_TRACE(fmt::format("damage_offset={}", damage_offset));
        expect_success([&](LostRecordScript& volume) {
            volume.write_sectors(0, 1, 'a');
            volume.write_sectors(1, 1, 'b');
            volume.write_sectors(2, 1, 'c');
            volume.write_sectors(3, 1, 'd');
            for (const uint32_t first_sector : {0, 2}) volume.destroy_record(first_sector, damage_offset);
            volume.restart_all_nodes();
            volume.restart_all_nodes();
            volume.force_takeover();
            volume.expect_durable_sectors("!b!d");
        });
    }
}

TEST(LostRecordTest, OneIntactFragmentIdentifiesALostRecordAfterARestart) {
    expect_success([](LostRecordScript& volume) {
        volume.write_sectors(0, 1, 'a');
        volume.destroy_record(0, kRangeOffset, /*intact_count=*/1);
        volume.write_sectors(1, 1, 'b');
        volume.restart_all_nodes();
        volume.force_takeover();
        volume.expect_durable_sectors("!b");
    });
}

// No drive knows the range of the lost record any more, so only the records before it form a valid state.
TEST(LostRecordTest, WritesBehindARecordWithoutAnyHeaderAreDroppedOnlyOnRequest) {
    expect_success([](LostRecordScript& volume) {
        volume.write_sectors(0, 1, 'a');
        volume.destroy_record(0, kRangeOffset);
        volume.write_sectors(1, 1, 'b');
        volume.restart_all_nodes();
        volume.expect_refusal_and_drop_later_writes();
        EXPECT_EQ(volume.read_sectors(2), "00");
    });
}

TEST(LostRecordTest, WritesBehindManyLostRecordsAreKept) {
    expect_success([](LostRecordScript& volume) {
        volume.script.set_bucket_reachable(false);
        for (int count = 0; count < 1100; ++count) volume.write_sectors(0, 1, 'a');
        volume.write_sectors(1, 1, 'b');
        volume.destroy_record(0);
        volume.script.injector.heal(volume.fail_over_without_replay());
        volume.force_takeover();
        volume.expect_durable_sectors("!b");
    });
}

TEST(LostRecordTest, WritesBetweenManyRunsOfLostRecordsAreKept) {
    constexpr uint32_t kRunCount = 300;
    expect_success([](LostRecordScript& volume) {
        volume.reserve_sectors(1 + kRunCount);
        volume.script.set_bucket_reachable(false);
        for (uint32_t sector = 1; sector <= kRunCount; ++sector) {
            volume.write_sectors(0, 1, 'a');
            volume.write_sectors(sector, 1, 'b');
        }
        volume.destroy_record(0);
        volume.script.injector.heal(volume.fail_over_without_replay());
        volume.force_takeover();
        volume.expect_durable_sectors('!' + std::string(kRunCount, 'b'));
    });
}

// The root has too few ranges for these runs, and the logs have no room for copies of the records between them.
TEST(LostRecordTest, WritesBehindLostRecordsInFullLogsAreDroppedOnlyOnRequest) {
    expect_success(
        [](LostRecordScript& volume) {
            volume.script.set_bucket_reachable(false);
            for (int count = 0; count < 1900; ++count) {
                volume.write_sectors(0, 1, 'a');
                volume.write_sectors(1, 14, 'b');  // Partial blocks are not compressed.
            }
            volume.destroy_record(0);
            volume.script.injector.heal(volume.fail_over_without_replay());
            volume.expect_refusal_and_drop_later_writes();
            EXPECT_EQ(volume.read_sectors(2), "00");
        },
        {.log_size = 16 * kMiB, .is_flush_waiting_for_bucket = true});
}

}  // namespace
}  // namespace vdarray
