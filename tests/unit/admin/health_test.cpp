#include "admin/health.h"

#include <gmock/gmock.h>

#include "local/profiles.h"

namespace vdarray {
namespace {

using testing::HasSubstr;

class HealthTest : public testing::Test {
protected:
    HealthTest() {
        for (ControllerStatus& controller : status.controllers) controller.state = ControllerState::kUp;
        DriveStatus drive{.is_responding = true};
        drive.report.local_disk.is_reconciled = true;
        drive.report.log_capacity_bytes = kGiB;
        status.drives.assign(config.drives.size(), drive);
        status.catalog_shard = {.shard = kCatalogShard, .owner = 0, .live_member_mask = 0x7f};
        for (ShardId shard = 0; shard < 4; ++shard) {
            status.shards.push_back({.shard = shard, .owner = shard % 2, .live_member_mask = 0x7f});
        }
        status.is_balanced = true;
    }

    void fail_drive(size_t index) {
        status.drives[index].is_responding = false;
        for (ShardStatus& shard : status.shards) {
            if (get_shard_group(shard.shard, 2) == index / kGroupSize)
                shard.live_member_mask &= ~(1 << index % kGroupSize);
        }
    }
    HealthReport assess() const { return assess_health(config, status); }

    const Config config = make_local_config(*find_profile("dev"));
    ArrayStatus status;
};

TEST_F(HealthTest, AHealthyArrayHasTheFullBudget) {
    EXPECT_EQ(assess().health, Health::kHealthy);
    EXPECT_TRUE(assess().problems.empty());
    EXPECT_EQ(assess().tolerable_drive_failures, 2);
    EXPECT_EQ(assess().tolerable_controller_failures, 1);
}

TEST_F(HealthTest, TheWeakestGroupDecidesTheBudget) {
    fail_drive(0);
    fail_drive(7);
    EXPECT_EQ(assess().tolerable_drive_failures, 1);
    fail_drive(8);
    EXPECT_EQ(assess().health, Health::kDegraded);
    EXPECT_EQ(assess().tolerable_drive_failures, 0);
    EXPECT_TRUE(assess().drives[1].can_stop);
    EXPECT_TRUE(assess().drives[8].can_stop);
    EXPECT_FALSE(assess().drives[9].can_stop);
    fail_drive(9);
    EXPECT_EQ(assess().health, Health::kStalled);
    EXPECT_THAT(assess().problems.front().description, HasSubstr("shards 2, 3"));
    EXPECT_FALSE(assess().drives[8].can_stop);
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
        {[&] { status.is_balanced = false, status.shards[3] = {.shard = 3}; }, "moving"},
    };
    for (const auto& [change_status, expected_description] : cases) {
        status = healthy_status;
        change_status();
        ASSERT_EQ(assess().health, Health::kDegraded) << expected_description;
        EXPECT_THAT(assess().problems.front().description, HasSubstr(expected_description));
    }
}

TEST_F(HealthTest, AShardWithoutAnOwnerIsStalled) {
    status.shards[0] = {.problem = "needs drive-03"};
    EXPECT_EQ(assess().health, Health::kStalled);
    EXPECT_THAT(assess().problems.front().description, HasSubstr("needs drive-03"));
    EXPECT_FALSE(assess().drives[0].can_stop);
    status.shards.clear();
    EXPECT_EQ(assess().health, Health::kStalled);
}

TEST_F(HealthTest, FlushLagIsAWarningUntilWritesWait) {
    status.shards[0].backpressure = 1;
    EXPECT_TRUE(assess().problems.empty());
    status.shards[0].oldest_unflushed_age = 2min;
    EXPECT_EQ(assess().health, Health::kStalled);
    status.shards[0].backpressure = 0;
    EXPECT_EQ(assess().health, Health::kHealthy);
    EXPECT_THAT(assess().problems.at(0).description, HasSubstr("120 s behind"));
    for (DriveStatus& drive : status.drives) drive.report.log_used_bytes = kGiB;
    EXPECT_EQ(assess().health, Health::kStalled);
}

}  // namespace
}  // namespace vdarray
