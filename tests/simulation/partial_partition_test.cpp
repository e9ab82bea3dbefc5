#include <gtest/gtest.h>

#include "admin/health.h"
#include "format/object_keys.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

// Each controller reaches 5 drives, but for shard 1 one of those of controller 0 is not a member.
TEST(PartialPartitionTest, ShardsLeaveTheControllerThatReachesTooFewMembers) {
    const auto steps = [](Script& script) {
        script.scenario.start_load();
        script.wait_for(500ms);
        script.partition(1, {0, 1});
        script.restart_drives({1});
        script.wait_for(1s);
        script.partition(0, {4, 5});
        for (int count = 0; count < 20; ++count) {
            script.wait_for(1s);
            script.scenario.expect_progress();
        }
    };
    const RunOptions options =
        make_run_options({.steps = steps, .shard_count = 2, .log_size = 512 * kKiB, .has_hosts = true});
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

// Two old log devices leave a committed record on drives 2 to 4 only, behind a backlog that exceeds the write buffer.
// Each controller then reaches 5 drives, but those of the owner hold one fragment of the record.
TEST(PartialPartitionTest, OwnerThatReachesTooFewFragmentsOfARecordYields) {
    for (const bool has_peer_link : {false, true}) {
        const auto steps = [&](Script& script) {
            script.wait_for(8s);
            auto& denials = script.context.simulation.get_bucket().faults.denials;
            denials.push_back(
                {.operation = ObjectOperation::kPut, .prefix = get_strips_prefix(script.scenario.array_id) + "0"});
            RecordedConnection* connection = script.connect(0);
            for (int count = 0; count < 30; ++count) script.write(connection, 1);
            for (const size_t drive : {0, 1}) script.injector.save_log_device(drive);
            script.write_only_to(connection, {0, 1, 2, 3, 4});
            script.write(connection, 1);  // Shows that the previous record committed, so it is not repaired.
            script.cut_power({{0, LogDamage::kOld}, {1, LogDamage::kOld}});
            script.injector.heal_all();
            const auto find_lagging_members = [&](ControllerIndex controller) -> std::optional<uint8_t> {
                const std::optional<ArrayStatus> status = script.scenario.get_status(controller);
                if (!status || status->shards.empty() || status->shards[0].owner != controller) return std::nullopt;
                if (!status->shards[0].problem.empty()) return std::nullopt;
                return status->shards[0].lagging_member_mask;
            };
            script.scenario.expect_within("schedule", 10s, [&] {
                return find_lagging_members(0).value_or(0) != 0 ? "" : "controller 0 lists no lagging member";
            });
            script.partition(0, {2, 3});
            script.partition(1, {0, 1});
            if (!has_peer_link) script.partition_controllers();
            denials.clear();
            script.scenario.expect_within("progress", kProgressTimeout, [&] {
                return find_lagging_members(1) == 0 ? "" : "controller 1 has not flushed the record";
            });
        };
        RunOptions options =
            make_run_options({.steps = steps, .flush_age = 100ms, .is_flush_waiting_for_bucket = true});
        options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
            configure(tunables);
            tunables.config.controller.write_buffer_size = 256 * kKiB;
            tunables.config.drive.data_capacity = 64 * kMiB;
        };
        for (uint64_t seed = 1; seed <= 3; ++seed) {
            EXPECT_EQ(run_seed(seed, options).violation, std::nullopt)
                << "seed=" << seed << " has_peer_link=" << has_peer_link;
        }
    }
}

TEST(PartialPartitionTest, LeaderThatReachesTooFewMembersYieldsWithoutThePeerLink) {
    for (const bool is_first_leader_replaced : {false, true}) {
        const auto steps = [&](Script& script) {
            if (is_first_leader_replaced) {
                script.injector.heal_after(script.crash_controller(0), 2s);
                script.wait_for(3s);
                script.scenario.expect_recovery();
            }
            script.scenario.start_load();
            script.wait_for(500ms);
            script.partition(1, {0, 1});
            script.restart_drives({1});
            script.wait_for(2s);
            script.partition(0, {4, 5});
            script.partition_controllers();
            for (int count = 0; count < 10; ++count) {
                script.wait_for(1s);
                script.scenario.expect_progress();
            }
        };
        const RunOptions options = make_run_options({.steps = steps, .shard_count = 2, .has_hosts = true});
        for (uint64_t seed = 1; seed <= 3; ++seed)
            EXPECT_EQ(run_seed(seed, options).violation, std::nullopt)
                << "seed " << seed << ", is_first_leader_replaced=" << is_first_leader_replaced;
    }
}

// The leader keeps its epoch with 3 members, which are too few to admit the restarted drives.
TEST(PartialPartitionTest, LeaderWithThreeCatalogMembersYieldsToAPeerWithFive) {
    const auto steps = [](Script& script) {
        script.partition(1, {2, 5});
        script.partition(0, {1, 3});
        script.restart_drives({2, 5});
        script.scenario.start_load();
        script.scenario.expect_progress();
    };
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, make_run_options({.steps = steps, .shard_count = 2, .has_hosts = true})).violation,
                  std::nullopt)
            << "seed " << seed;
}

// Neither controller can serve drive group 1, and the volumes of drive group 0 must not be interrupted again and again.
TEST(PartialPartitionTest, LeadershipSettlesIfBothControllersReachTooFewMembers) {
    const auto steps = [](Script& script) {
        script.partition(0, {7});
        script.partition(1, {8});
        script.partition_controllers();
        script.restart_drives({9, 10, 11, 12});
        script.wait_for(30s);
        const auto get_view = [&] {
            return std::max(script.scenario.get_status(0).value().catalog_shard.epoch,
                            script.scenario.get_status(1).value().catalog_shard.epoch);
        };
        const Epoch view = get_view();
        EXPECT_NE(view, Epoch{});
        script.wait_for(30s);
        EXPECT_EQ(get_view(), view);
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 4, .drive_group_count = 2})).violation,
              std::nullopt);
}

// The hosts cancel their writes before array.failure_timeout has passed, which must not count as progress.
TEST(PartialPartitionTest, ShardsMoveAlthoughTheHostsKeepReconnecting) {
    const auto steps = [](Script& script) {
        script.scenario.start_load();
        script.wait_for(500ms);
        script.partition(1, {0, 1});
        script.partition(0, {4, 5});
        for (int count = 0; count < 20; ++count) {
            script.wait_for(1s);
            script.scenario.expect_progress();
        }
    };
    RunOptions options =
        make_run_options({.steps = steps, .shard_count = 2, .log_size = 512 * kKiB, .has_hosts = true});
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.workload.host_count = 1;
        tunables.workload.request_timeout = 300ms;
    };
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

// Controller 1 cannot flush, and so cannot admit drive 1. Controller 0 then reaches only 4 members of shard 1.
TEST(PartialPartitionTest, ControllerWithoutBucketAccessKeepsAShardUntilItsPeerCanAcquireIt) {
    const auto steps = [](Script& script) {
        const auto get_shard = [&] { return script.scenario.get_status(0).value().shards.at(1); };
        script.scenario.start_load();
        const Script::FaultId crash = script.injector.crash_drive(4, CrashMode::kKill);
        script.partition(0, {5});
        script.wait_for(4s);
        script.injector.deny_controller_access(1, {.is_silent = true});
        script.restart_drives({1});
        const Duration fault_time = script.context.get_time();
        script.wait_for(6s);
        script.scenario.expect_progress(fault_time);
        const Epoch epoch = get_shard().epoch;
        script.wait_for(10s);
        EXPECT_EQ(get_shard().epoch, epoch);

        script.injector.heal(crash);
        script.wait_for(30s);
        script.scenario.expect_progress();
        EXPECT_EQ(get_shard().owner, 0);
    };
    const RunOptions options =
        make_run_options({.steps = steps, .shard_count = 2, .log_size = 32 * kMiB, .has_hosts = true});
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

// Neither controller can serve drive group 1. Controller 0 wins the election before it notices its other partition, and
// reaches only 4 members of shard 1, because controller 1 could not flush to admit drive 6.
TEST(PartialPartitionTest, LeaderYieldsToAPeerThatCanServeOnlyOneDriveGroup) {
    const auto steps = [](Script& script) {
        // Returns the epochs of the shards of drive group 0 that accept writes.
        const auto list_epochs = [&] {
            std::vector<uint64_t> epochs;
            for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
                const ArrayStatus status = script.scenario.get_status(controller).value();
                for (const ShardStatus& shard : status.shards) {
                    if (shard.shard < 2 && shard.owner == controller && shard.problem.empty())
                        epochs.push_back(shard.epoch.value);
                }
            }
            return epochs;
        };
        script.scenario.start_load();
        script.wait_for(1s);
        script.partition(1, {7, 8, 9});
        script.partition(0, {11, 12, 13});
        script.injector.deny_controller_access(1, {.is_silent = true});
        script.partition_controllers();
        script.wait_for(400ms);
        script.partition(0, {0, 1});
        script.injector.heal(script.injector.crash_drive(6, CrashMode::kKill));
        script.wait_for(kProgressTimeout);
        const std::vector<uint64_t> epochs = list_epochs();
        EXPECT_EQ(epochs.size(), 2);
        script.wait_for(10s);
        EXPECT_EQ(list_epochs(), epochs);
    };
    const RunOptions options = make_run_options(
        {.steps = steps, .shard_count = 4, .drive_group_count = 2, .log_size = 32 * kMiB, .has_hosts = true});
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

// Controller 0 reaches 6 drives of drive group 0 but 4 members. Controller 1 reaches 5 members, and lacks drive
// group 1.
TEST(PartialPartitionTest, ControllerWithFiveCatalogMembersLeadsAlthoughItsPeerReachesMoreDrives) {
    const auto steps = [](Script& script) {
        script.partition(0, {3});
        script.partition(1, {1, 2, 11, 12, 13});
        const Script::FaultId crash = script.crash_controller(0);
        script.restart_drives({1, 2});
        script.injector.heal(crash);
        script.wait_for(15s);
        script.scenario.start_load();
        script.scenario.expect_progress();
    };
    const RunOptions options =
        make_run_options({.steps = steps, .shard_count = 4, .drive_group_count = 2, .has_hosts = true});
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

// Controller 0 could acquire the catalog, but reaches only 4 members of the data shards.
TEST(PartialPartitionTest, LeaderWithoutBucketOrPeerLinkKeepsShardsThatItsPeerCannotAcquire) {
    const auto steps = [](Script& script) {
        script.partition(0, {0, 3});
        script.wait_for(2s);
        script.partition(1, {1});
        script.partition_controllers();
        script.injector.deny_controller_access(1, {});
        script.restart_drives({1});
        script.wait_for(1s);
        script.restart_drives({4});
        script.wait_for(15s);
        std::set<Epoch> views;
        for (int count = 0; count < 30; ++count) {
            const ArrayStatus status = script.scenario.get_status(1).value();
            ASSERT_EQ(status.catalog_shard.owner, 1);
            for (const ShardStatus& shard : status.shards) {
                EXPECT_EQ(shard.owner, 1);
                EXPECT_EQ(shard.problem, "");
            }
            views.insert(status.catalog_shard.epoch);
            script.wait_for(1s);
        }
        EXPECT_EQ(views.size(), 1);
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 2})).violation, std::nullopt);
}

// The leader lacks drive group 1. Its peer reaches 5 drives of each drive group, but drive 1 is no member of the
// catalog. The parameters are the leader's index, whether the controllers reach each other, and whether the leader also
// reaches only 5 drives of drive group 0.
class BlockedPeerTest : public testing::TestWithParam<std::tuple<int, bool, bool>> {
protected:
    // Returns the partitions of the leader from drive 1, and of its peer from drive 0.
    std::array<Script::FaultId, 2> inject_faults(Script& script) const {
        if (leader_ == 1) {
            script.injector.heal_after(script.crash_controller(0), 2s);
            script.wait_for(3s);
            script.scenario.expect_recovery();
        }
        const Script::FaultId peer_partition = script.partition(1 - leader_, {0});
        script.partition(1 - leader_, {3});
        script.wait_for(3s);
        const Script::FaultId leader_partition = script.partition(leader_, {1});
        script.partition(leader_, {11, 12, 13});
        if (!std::get<1>(GetParam())) script.partition_controllers();
        if (std::get<2>(GetParam())) script.partition(leader_, {5});
        script.restart_drives({1});
        script.wait_for(12s);
        return {leader_partition, peer_partition};
    }

    static void run_steps(const std::function<void(Script&)>& steps) {
        const RunOptions options =
            make_run_options({.steps = steps, .shard_count = 4, .drive_group_count = 2, .has_hosts = true});
        for (uint64_t seed = 1; seed <= 2; ++seed)
            EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
    }

    const ControllerIndex leader_ = std::get<0>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Partitions, BlockedPeerTest,
                         testing::Combine(testing::Values(0, 1), testing::Bool(), testing::Bool()));

TEST_P(BlockedPeerTest, LeaderKeepsItsView) {
    run_steps([&](Script& script) {
        const auto get_status = [&] { return script.scenario.get_status(leader_).value(); };
        inject_faults(script);
        const ShardStatus catalog_shard = get_status().catalog_shard;
        ASSERT_EQ(catalog_shard.owner, leader_);
        script.wait_for(20s);
        EXPECT_EQ(get_status().catalog_shard.epoch, catalog_shard.epoch);
        EXPECT_EQ(get_status().shards.at(0).owner, leader_);
        EXPECT_EQ(get_status().shards.at(0).problem, "");
    });
}

TEST_P(BlockedPeerTest, PeerTakesOverOnceItReachesFiveMembers) {
    for (const size_t partition_index : {0, 1}) {
        run_steps([&](Script& script) {
            script.injector.heal(inject_faults(script)[partition_index]);
            script.scenario.start_load();
            script.scenario.expect_progress();
        });
    }
}

// The leader needs 5 members without drive 0.
class VacantSlotTest : public BlockedPeerTest {};

INSTANTIATE_TEST_SUITE_P(Partitions, VacantSlotTest,
                         testing::Combine(testing::Values(0, 1), testing::Bool(), testing::Values(false)));

TEST_P(VacantSlotTest, BlockedPeerTakesOverWithFourMembers) {
    run_steps([&](Script& script) {
        const auto get_status = [&](ControllerIndex index) { return script.scenario.get_status(index).value(); };
        inject_faults(script);
        // Drive 0 restarts, and fails again while the leader commits the root that vacates its slot.
        script.set_log_latency(300ms);
        const Member old_member = get_status(leader_).drives[0].report.member;
        script.restart_drives({0});
        for (int count = 0; count < 500 && get_status(leader_).drives[0].report.member == old_member; ++count)
            script.wait_for(10ms);
        script.wait_for(850ms);
        script.injector.crash_drive(0, CrashMode::kKill);
        script.set_log_latency(1ms);
        script.wait_for(20s);
        // With the peer link, the blocked controller follows and serves drive group 1, so the leader need not yield.
        EXPECT_EQ(get_status(1 - leader_).catalog_shard.owner, std::get<1>(GetParam()) ? leader_ : 1 - leader_);
        script.scenario.start_load();
        script.scenario.expect_progress();
    });
}

// After a power cut drive 6 stays down, and controller 0 lacks drive 1, so the controllers alternate as candidates.
// The parameter is whether they reach each other.
class AlternatingCandidatesTest : public testing::TestWithParam<bool> {
protected:
    // `steps` receives the crash of drive 6.
    static void run_steps(const std::function<void(Script&, Script::FaultId)>& steps) {
        const auto all_steps = [&](Script& script) {
            script.write(script.connect(0));
            const std::vector<Script::FaultId> crashes = script.cut_power();
            script.partition(0, {1});
            if (!GetParam()) script.partition_controllers();
            for (size_t index = 0; index < crashes.size(); ++index) {
                if (index != 6) script.injector.heal(crashes[index]);
            }
            script.wait_for(10s);
            steps(script, crashes[6]);
        };
        for (uint64_t seed = 1; seed <= 5; ++seed)
            EXPECT_EQ(run_seed(seed, make_run_options({all_steps})).violation, std::nullopt) << "seed " << seed;
    }

    static bool is_force_advised(Script& script, ControllerIndex controller) {
        const ArrayStatus status = script.scenario.get_status(controller).value();
        return assess_health(*status.config, status).can_force_takeover;
    }
};

INSTANTIATE_TEST_SUITE_P(PeerLink, AlternatingCandidatesTest, testing::Bool());

TEST_P(AlternatingCandidatesTest, ForcedTakeoverIsAdvisedAndRestoresService) {
    run_steps([](Script& script, Script::FaultId /*crash*/) {
        int advice_count = 0;
        for (int count = 0; count < 40; ++count) {
            advice_count += is_force_advised(script, 0) || (!GetParam() && is_force_advised(script, 1));
            script.wait_for(300ms);
        }
        ASSERT_GE(advice_count, 36);
        for (int count = 0; count < 60 && !is_force_advised(script, 0); ++count) script.wait_for(100ms);
        const ControllerIndex controller = is_force_advised(script, 0) ? 0 : 1;
        script.scenario.array.controllers[controller].post([](ControllerNode& node) { node.force_takeover(); });
        script.wait_for(10s);
        const auto is_serving = [&](ControllerIndex index) {
            const ArrayStatus status = script.scenario.get_status(index).value();
            return !status.shards.empty() && status.shards[0].owner && status.shards[0].problem.empty();
        };
        EXPECT_TRUE(is_serving(0) || is_serving(1));
        EXPECT_FALSE(is_force_advised(script, 0) || is_force_advised(script, 1));
    });
}

// Controller 0 sees no change in its drives.
TEST_P(AlternatingCandidatesTest, AdviceEndsOnceThePeerAcquiresTheCatalog) {
    run_steps([](Script& script, Script::FaultId crash) {
        const auto has_owner = [&] { return script.scenario.get_status(1).value().catalog_shard.owner.has_value(); };
        script.partition(0, {6});
        script.injector.heal(crash);
        for (int count = 0; count < 100 && !has_owner(); ++count) script.wait_for(100ms);
        ASSERT_TRUE(has_owner());
        script.wait_for(1s);
        script.crash_controller(1);
        for (int count = 0; count < 1000; ++count) {
            ASSERT_FALSE(is_force_advised(script, 0));
            script.wait_for(2ms);
        }
    });
}

}  // namespace
}  // namespace vdarray
