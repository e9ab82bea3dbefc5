#include "admin/health.h"

#include <gmock/gmock.h>

#include "admin/events/event_detector.h"
#include "admin/status_report.h"
#include "admin/upgrade.h"
#include "controller/spare_plan.h"
#include "local/profiles.h"
#include "support/simulation.h"

namespace vdarray {
namespace {

using testing::HasSubstr;

class HealthTest : public testing::Test {
protected:
    HealthTest() {
        config.store.segment_width = kNarrowSegmentWidth;
        for (ControllerStatus& controller : status.controllers) controller.state = ControllerState::kUp;
        DriveStatus drive{.is_responding = true};
        drive.report.local_disk.is_reconciled = true;
        drive.report.local_disk.capacity_bytes = kGiB;
        drive.report.log_capacity_bytes = kGiB;
        status.drives.assign(config.drives.size(), drive);
        status.catalog_shard = {.shard = kCatalogShard, .owner = 0, .live_member_mask = 0x7f};
        for (ShardId shard = 0; shard < 4; ++shard) {
            status.shards.push_back({.shard = shard, .owner = shard % 2, .live_member_mask = 0x7f});
            status.shards.back().log_drive_group = get_shard_drive_group(shard, 2);
        }
        status.is_balanced = true;
    }

    void fail_drive(size_t index) {
        status.drives[index].is_responding = false;
        for (ShardStatus& shard : status.shards) {
            if (get_shard_drive_group(shard.shard, 2) == index / kDriveGroupSize)
                shard.live_member_mask &= ~(1 << index % kDriveGroupSize);
        }
    }
    void set_catalog(Catalog catalog) {
        catalog.version_tree = make_version_tree(catalog);
        status.catalog = std::make_shared<Catalog>(std::move(catalog));
    }
    HealthReport get_report() const { return assess_health(config, status); }
    Json get_seconds_until_stall() const {
        return describe_status(config, 0, status, {})["object_store"]["seconds_until_stall"];
    }

    Config config = make_local_config(*find_profile("dev"));
    ArrayStatus status;
};

TEST_F(HealthTest, ManySessionsOfDeletedVolumesAreReported) {
    Catalog catalog;
    for (const size_t session_count : {1000, 1001}) {
        for (size_t index = 0; index < session_count; ++index) catalog.nbd_sessions[std::to_string(index)].resize(1);
        set_catalog(catalog);
        EXPECT_THAT(get_report().problems,
                    testing::Contains(testing::Field(&Problem::action, HasSubstr("clear-sessions")))
                        .Times(session_count - 1000));
        EXPECT_EQ(get_report().health, Health::kHealthy);
    }
}

// The catalog is offline, so every event stays pending.
class EventDetectorTest : public HealthTest {
protected:
    EventDetectorTest() { status.config = std::make_shared<Config>(config); }

    static Task<Result<CatalogSnapshot>> refuse_update(CatalogUpdate /*update*/) {
        co_return absl::UnavailableError("offline");
    }
    std::vector<ArrayEvent> list_stall_events_after(Duration duration) {
        for (; duration > 0s; duration -= EventDetector::kPollInterval)
            detector.add_status(status, poll_time_ms += EventDetector::kPollInterval / 1ms);
        std::vector<ArrayEvent> events = recorder.list_pending_events();
        std::erase_if(events, [](const ArrayEvent& event) { return event.kind != EventKind::kStall; });
        return events;
    }

    Simulation simulation;
    const CatalogAccess access{[] { return CatalogSnapshot(); }, refuse_update};
    EventArchive archive{simulation.get_runtime(), access};
    EventRecorder recorder{simulation.get_runtime(), 0, access, archive};
    EventDetector detector{0, recorder};
    uint64_t poll_time_ms = 0;
};

TEST_F(EventDetectorTest, OutageOfTheCatalogIsAStallUnlessThisControllerIsCutOff) {
    for (DriveStatus& drive : status.drives) drive.report.array_id = 1;
    const ArrayStatus healthy_status = status;
    status.shards.clear();
    status.catalog_shard = {.shard = kCatalogShard, .problem = "3 drives do not respond"};
    status.controllers[0].state = ControllerState::kStandby;
    status.controllers[1].state = ControllerState::kDown;
    for (DriveStatus& drive : status.drives) drive.is_responding = false;
    EXPECT_THAT(list_stall_events_after(30s), testing::IsEmpty());

    status.controllers[1].state = ControllerState::kStandby;
    for (size_t index = 3; index < status.drives.size(); ++index) status.drives[index].is_responding = true;
    EXPECT_THAT(list_stall_events_after(9s), testing::IsEmpty());
    EXPECT_THAT(list_stall_events_after(21s), testing::ElementsAre(testing::Field(&ArrayEvent::time_ms, 30'500)));
    status = healthy_status;
    EXPECT_EQ(list_stall_events_after(1s).at(1).description, "the stall has ended after 30 s");
}

TEST_F(EventDetectorTest, EventThatIsRecordedAfterADelayHasTheTextOfItsTime) {
    fail_drive(3);
    const std::string first_cause = get_report().problems.front().description;
    for (uint64_t time_ms = 500; time_ms <= 10'000; time_ms += 500) {
        detector.add_status(status, time_ms);
        status.controllers[1].state = ControllerState::kDown;
    }
    ASSERT_NE(get_report().problems.front().description, first_cause);
    EXPECT_THAT(recorder.list_pending_events(),
                testing::Contains(
                    testing::AllOf(testing::Field(&ArrayEvent::time_ms, 500),
                                   testing::Field(&ArrayEvent::description, "the array is degraded: " + first_cause))));
}

TEST_F(HealthTest, SpareThatIsDownDelaysTheFinalizationUnlessItIsAReplacedDrive) {
    const Release release{.version = "1", .max_feature_version = kSecondFeatureVersion};
    for (ControllerStatus& controller : status.controllers) controller.release = release;
    for (DriveStatus& drive : status.drives) drive.release = release;
    status.spares = {{}, {.was_replaced = true}};
    status.spares[0].node.name = "spare-0";
    EXPECT_THAT(summarize_upgrade(config, status).silent_nodes, testing::ElementsAre("spare-0"));
}

TEST_F(HealthTest, AHealthyArrayHasTheFullBudget) {
    EXPECT_EQ(get_report().health, Health::kHealthy);
    EXPECT_TRUE(get_report().problems.empty());
    EXPECT_EQ(get_report().tolerable_drive_failures, 2);
    EXPECT_EQ(get_report().tolerable_controller_failures, 1);
}

TEST_F(HealthTest, ThePeerCanReportADriveGroupThatThisControllerDoesNotKnow) {
    for (ShardStatus& shard : status.shards) shard.log_drive_group = 31;
    status.shards[0].wait = {1min, WaitCause::kLogWrites, 0x7f};
    status.shards[1].owner.reset();
    status.shards[1].problem = "7 drives do not respond";
    status.shards[1].outage.silent_slots = 0x7f;
    EXPECT_THAT(
        get_report().problems,
        testing::Contains(testing::Field(&Problem::description, HasSubstr("unanswered by drives of drive group 31"))));
}

TEST_F(HealthTest, DamagedLogsGetTheAdviceToForceATakeoverOnlyIfItIsAccepted) {
    for (const bool can_force : {true, false}) {
        for (const ShardId shard : {2, 3}) {
            status.shards[shard].owner.reset();
            status.shards[shard].problem = "7 log devices are damaged";
            status.shards[shard].outage = {OutageCause::kDamagedLogs, 0, true};
        }
        if (!can_force) status.shards[3].outage = {OutageCause::kLostLogs};
        const HealthReport report = get_report();
        EXPECT_EQ(report.can_force_takeover, can_force);
        const auto advises_force = [](const auto& problem) {
            return problem.action.find("force-takeover") != std::string::npos;
        };
        EXPECT_EQ(std::ranges::any_of(report.problems, advises_force), can_force);
    }
}

TEST_F(HealthTest, TheWeakestDriveGroupDecidesTheBudget) {
    fail_drive(0);
    fail_drive(7);
    EXPECT_EQ(get_report().tolerable_drive_failures, 1);
    fail_drive(8);
    EXPECT_EQ(get_report().health, Health::kDegraded);
    EXPECT_EQ(get_report().tolerable_drive_failures, 0);
    EXPECT_TRUE(get_report().drives[1].can_stop);
    EXPECT_TRUE(get_report().drives[8].can_stop);
    EXPECT_FALSE(get_report().drives[9].can_stop);
    fail_drive(9);
    EXPECT_EQ(get_report().health, Health::kStalled);
    EXPECT_THAT(get_report().problems.front().description, HasSubstr("shards 2, 3"));
    EXPECT_FALSE(get_report().drives[8].can_stop);
}

TEST_F(HealthTest, ReplacementNeedsTheArraysBucketAndFiveOtherCompleteDisks) {
    const ArrayStatus healthy_status = status;
    status.drives[1].report.local_disk.refill_remaining_bytes = 1;
    EXPECT_EQ(get_report().drives[3].replacement_obstacle, "");
    status.drives[2].report.local_disk.is_reconciled = false;
    EXPECT_THAT(get_report().drives[3].replacement_obstacle, HasSubstr("fewer than 5 local disks"));
    EXPECT_EQ(get_report().drives[2].replacement_obstacle, "");
    for (const BucketIdentity identity : {BucketIdentity::kUnverified, BucketIdentity::kMismatched}) {
        status = healthy_status;
        status.drives[1].report.local_disk.bucket_identity = identity;
        EXPECT_THAT(get_report().drives[3].replacement_obstacle, HasSubstr("reaches the array's bucket"));
        EXPECT_EQ(get_report().drives[7].replacement_obstacle, "");
    }
}

TEST_F(HealthTest, ReplacementOfASlowDriveIsAdvisedOnlyIfItIsAccepted) {
    const auto advises_replacement = testing::Contains(testing::Field(&Problem::action, HasSubstr("replace drive-00")));
    status.shards[0].slow_member_mask = 1;
    EXPECT_THAT(get_report().problems, advises_replacement);
    fail_drive(1);
    fail_drive(2);
    EXPECT_NE(get_report().drives[0].replacement_obstacle, "");
    EXPECT_THAT(get_report().problems, testing::Not(advises_replacement));
}

TEST_F(HealthTest, EvictionOfARunningDriveEndsOnceWritesNeedItsLog) {
    Catalog catalog;
    catalog.topology.evicted_drives = {3};
    set_catalog(catalog);
    status.config = std::make_shared<Config>(config);
    status.spares = {{.state = SpareState::kAvailable, .data_capacity = kGiB}};
    fail_drive(3);
    status.drives[3].is_responding = true;
    fail_drive(4);
    EXPECT_TRUE(plan_replacements(status, {3}).contains(3));
    fail_drive(5);
    EXPECT_TRUE(plan_replacements(status, {3}).empty());
}

TEST_F(HealthTest, StallBeyondTheBudgetLeavesNoneAndNamesTheWaitingVolumesFirst) {
    config.store.segment_width = kWideSegmentWidth;
    Catalog catalog;
    for (const VolumeId id : {1, 2, 3}) catalog.volumes[id] = {.id = id, .name = std::to_string(id)};
    set_catalog(catalog);
    status.controllers[1].traffic.ranked_volumes[3].waiting_count = 1;
    for (const size_t drive : {0, 1, 2}) fail_drive(drive);
    status.shards[0].owner.reset();
    EXPECT_EQ(describe_status(config, 0, status, {})["capacity"]["is_usage_known"], false);
    const HealthReport report = get_report();
    EXPECT_EQ(report.tolerable_controller_failures, 0);
    EXPECT_THAT(report.stalled_volumes, testing::ElementsAre("3", "1", "2"));
    for (const Problem& problem : report.problems) {
        EXPECT_THAT(problem.description, testing::Not(HasSubstr("drive groups 0 and 1")));
        EXPECT_THAT(problem.action, testing::Not(HasSubstr("replace")));
    }
}

TEST_F(HealthTest, SinglePathOfAHostWithoutVolumesIsNoProblem) {
    status.controllers[0].host_paths = {{.nqn = "granted"}, {.nqn = "unregistered", .may_have_volumes = false}};
    EXPECT_THAT(get_report().single_path_hosts[0], testing::ElementsAre("\"granted\""));
}

TEST_F(HealthTest, WideSegmentsLimitMaintenanceToTwoDrivesOfAPair) {
    for (const size_t index : {0, 7}) fail_drive(index);
    EXPECT_TRUE(get_report().drives[1].can_stop);
    status.shards[0].usage.drive_group_bytes = {{6, 6}, {6, 6}};
    EXPECT_FALSE(get_report().drives[1].can_stop);
    EXPECT_THAT(get_report().drives[8].replacement_obstacle, HasSubstr("12 drives of drive groups 0 and 1"));
    fail_drive(8);
    EXPECT_TRUE(get_report().drives[8].can_stop);
    EXPECT_THAT(get_report().problems,
                testing::Contains(testing::Field(&Problem::description, HasSubstr("need the bucket"))));
}

TEST_F(HealthTest, NodeAtAnotherBucketNeedsARestart) {
    const auto describe_problems = [&] { return describe_status(config, 0, status, {})["problems"].dump(); };
    status.drives[1].report.object_store.error = "injected";
    EXPECT_THAT(describe_problems(), HasSubstr("needs no restart"));
    status.drives[1].report.local_disk.bucket_identity = BucketIdentity::kMismatched;
    EXPECT_THAT(describe_problems(), testing::AllOf(HasSubstr("and restart"), testing::Not(HasSubstr("no restart"))));
}

TEST_F(HealthTest, DrivesThatCanReadNoCopyOfTheirStripsCountAgainstAStop) {
    for (const size_t index : {1, 2}) status.drives[index].report.local_disk.refill_remaining_bytes = 1;
    EXPECT_TRUE(get_report().drives[3].can_stop);
    for (DriveStatus& drive : status.drives) drive.report.object_store.error = "no connection";
    EXPECT_FALSE(get_report().drives[3].can_stop);
    EXPECT_TRUE(get_report().drives[2].can_stop);
    EXPECT_TRUE(get_report().drives[7].can_stop);
}

TEST_F(HealthTest, DrivesThatHaveNotConfirmedALiveSetCanLackStrips) {
    status.shards[0].redundancy.unsynchronized_drives = {1, 2};
    EXPECT_TRUE(get_report().drives[3].can_stop);
    EXPECT_THAT(get_report().drives[3].replacement_obstacle, HasSubstr("fewer than 5 local disks"));
    for (DriveStatus& drive : status.drives) drive.report.object_store.error = "no connection";
    EXPECT_FALSE(get_report().drives[3].can_stop);
    EXPECT_TRUE(get_report().drives[2].can_stop);
    EXPECT_TRUE(get_report().drives[7].can_stop);
}

TEST_F(HealthTest, EachUnfinishedRecoveryStepIsDegraded) {
    const ArrayStatus healthy_status = status;
    const std::pair<std::function<void()>, const char*> cases[] = {
        {[&] { status.shards[1].live_member_mask = 0x7e; }, "drive-00 is joining"},
        {[&] { status.catalog_shard.live_member_mask = 0x7d; }, "drive-01 is joining"},
        {[&] { status.drives[9].report.local_disk.is_reconciled = false; }, "drive-09 is comparing"},
        {[&] { status.drives[9].report.local_disk.refill_remaining_bytes = 1; }, "to refill"},
        {[&] { status.controllers[1].state = ControllerState::kDrained; }, "controller-1 is drained"},
        {[&] { status.is_balanced = false; }, "moving"},
        {[&] { status.is_balanced = false, status.shards[3] = {.shard = 3, .log_drive_group = 1}; }, "moving"},
    };
    for (const auto& [change_status, expected_description] : cases) {
        status = healthy_status;
        change_status();
        ASSERT_EQ(get_report().health, Health::kDegraded) << expected_description;
        EXPECT_THAT(get_report().problems.front().description, HasSubstr(expected_description));
    }
}

TEST_F(HealthTest, ARefillThatCannotFinishNamesItsCause) {
    LocalDiskStatus& disk = status.drives[9].report.local_disk;
    disk.refill_remaining_bytes = kMiB;
    EXPECT_EQ(get_report().problems.at(0).action, "Wait for the refill.");
    disk.used_bytes = disk.capacity_bytes;
    EXPECT_THAT(get_report().problems.at(0).action, HasSubstr("raise drive.data_capacity"));
    disk.write_error = "No space left on device";
    EXPECT_THAT(get_report().problems.at(0).description, AllOf(HasSubstr("drive-09"), HasSubstr(disk.write_error)));
    EXPECT_THAT(get_report().problems.at(0).action, HasSubstr("Free space"));
    EXPECT_EQ(get_report().health, Health::kDegraded);
}

TEST_F(HealthTest, UnreadableDataDegradesTheArrayAndNamesItsVolume) {
    set_catalog(
        {.volumes = {{1, {.id = 1, .name = "ledger", .shard = 3}}, {2, {.id = 2, .name = "other", .shard = 3}}}});
    status.shards[3].redundancy.unreadable_volumes = {1};
    EXPECT_EQ(get_report().health, Health::kDegraded);
    EXPECT_EQ(get_report().problems.at(0).description, "data is unreadable; volumes affected: ledger");
}

TEST_F(HealthTest, IsDegradedWhileAnOwnerReportsAMissingCopy) {
    set_catalog({.volumes = {{1, {.id = 1, .name = "ledger", .shard = 3}}}});
    status.shards[3].redundancy.has_missing_copies = true;
    EXPECT_EQ(get_report().health, Health::kDegraded);
}

TEST_F(HealthTest, IsDegradedWhileADeletedVolumeIsUnreadable) {
    Catalog catalog;
    catalog.recoverable_volumes.push_back({{.id = 1, .name = "ledger", .shard = 3}});
    set_catalog(catalog);
    status.shards[3].redundancy.unreadable_volumes = {1};
    EXPECT_EQ(get_report().health, Health::kDegraded);
    EXPECT_EQ(get_report().problems.at(0).description, "data is unreadable; volumes affected: ledger (deleted)");
}

TEST_F(HealthTest, SecondsUntilStallAreThoseOfTheFirstLogsToFill) {
    for (ShardId shard = 4; shard < 32; ++shard) status.shards.push_back({.shard = shard, .owner = shard % 2});
    EXPECT_EQ(get_seconds_until_stall(), nullptr);
    status.shards[3].load = {.write_bytes = kMiB};
    for (size_t index = kDriveGroupSize; index < 2 * kDriveGroupSize; ++index)
        status.drives[index].report.log_used_bytes = 946 * kMiB;  // This rate is throttled from 952 MiB.
    EXPECT_EQ(get_seconds_until_stall(), 16);  // Its drive group has 40 MiB of log left, and a byte takes 2.5 of them.
    for (DriveStatus& drive : status.drives) drive.log_fill_rate = kMiB;
    EXPECT_EQ(get_seconds_until_stall(), 5);
    status.shards[3].write_buffer_fill = 16;
    EXPECT_EQ(get_seconds_until_stall(), 5);
}

TEST_F(HealthTest, NodesThatWouldExceedTheBudgetTogetherAreNamed) {
    Config placed = config;
    for (const size_t index : {0, 1, 7, 8}) placed.drives[index].host = "10.0.1.10";
    EXPECT_TRUE(assess_health(placed, status).problems.empty());
    placed.drives[9].host = "10.0.1.10";
    EXPECT_THAT(assess_health(placed, status).problems.at(0).description, HasSubstr("3 drives of drive group 1"));
    placed.controllers[0].host = placed.controllers[1].host = "10.0.0.10";
    EXPECT_THAT(assess_health(placed, status).problems.at(0).description, HasSubstr("both controllers"));
}

TEST_F(HealthTest, AShardWithoutAnOwnerIsStalled) {
    status.shards[0] = {.problem = "needs drive-03"};
    EXPECT_EQ(get_report().health, Health::kStalled);
    EXPECT_THAT(get_report().problems.front().description, HasSubstr("needs drive-03"));
    EXPECT_FALSE(get_report().drives[0].can_stop);
    status.shards.clear();
    EXPECT_EQ(get_report().health, Health::kStalled);
}

TEST_F(HealthTest, DriveThatOnlyThePeerReachesIsNotReportedAsDown) {
    status.drives[1].is_responding = false;
    status.controllers[0].reachable_slots = {0b1111101};
    status.controllers[1].reachable_slots = {0b1111111};
    EXPECT_THAT(get_report().problems.back().description, HasSubstr("does not reach " + config.drives[1].name));
    for (const Problem& problem : get_report().problems)
        EXPECT_THAT(problem.action, testing::Not(HasSubstr("replace")));
}

TEST_F(HealthTest, HungLogDeviceCountsAgainstTheFailureBudget) {
    status.drives[1].report.is_log_hung = true;
    EXPECT_EQ(get_report().health, Health::kDegraded);
    EXPECT_EQ(get_report().tolerable_drive_failures, 1);
}

TEST_F(HealthTest, WritesThatWaitAfterATakeoverAreAStallAtOnce) {
    status.shards[0].has_inherited_records = true;
    status.shards[0].oldest_unflushed_age = 4s;
    status.shards[0].restore_point_age = 3s;
    EXPECT_EQ(get_report().health, Health::kDegraded);
    status.shards[0].backpressure = 1;
    EXPECT_EQ(get_report().health, Health::kStalled);
    EXPECT_EQ(get_report().problems.at(0).description, "writes wait because flush is 3 s behind");
    status.shards[0].backpressure = 0;
    for (DriveStatus& drive : status.drives) drive.report.log_used_bytes = kGiB;
    EXPECT_EQ(get_report().health, Health::kStalled);
}

TEST_F(HealthTest, RestorePointOfOverTenSecondsIsNeverHealthy) {
    for (ShardStatus* shard : {&status.catalog_shard, &status.shards[0]}) {
        shard->restore_point_age = 10s;
        EXPECT_EQ(get_report().health, Health::kHealthy);
        shard->restore_point_age = 10s + 1ms;
        EXPECT_EQ(get_report().health, Health::kDegraded);
        shard->restore_point_age = 0s;
    }
}

TEST_F(HealthTest, StaleRestorePointDegradesHealthUntilWritesWait) {
    status.shards[0].backpressure = 1;
    EXPECT_TRUE(get_report().problems.empty());
    status.shards[0].oldest_unflushed_age = status.shards[0].restore_point_age = 2min;
    EXPECT_EQ(get_report().health, Health::kStalled);
    status.shards[0].backpressure = 0;
    EXPECT_EQ(get_report().health, Health::kDegraded);
    EXPECT_THAT(get_report().problems.at(0).description, HasSubstr("the last 120 s"));
    for (DriveStatus& drive : status.drives) drive.report.log_used_bytes = kGiB;
    EXPECT_EQ(get_report().health, Health::kStalled);
}

TEST_F(HealthTest, StripCountsAsLostOnlyIfItsOwnerStillHasTheSegment) {
    const auto get_lost_count = [&] {
        return describe_status(config, 0, status, {})["redundancy"]["lost_strip_count"];
    };
    status.drives[3].report.local_disk.lost_strip_count = 2;
    EXPECT_EQ(get_lost_count(), 0);
    status.shards[0].redundancy.lost_strip_count = 1;
    EXPECT_EQ(get_lost_count(), 1);
}

}  // namespace
}  // namespace vdarray
