#include "log/recovery_plan.h"

#include <gtest/gtest.h>

#include "common/bytes.h"

namespace vdarray {
namespace {

constexpr Epoch kOldEpoch = Epoch::make(1, 0, 0);
constexpr Epoch kOpenEpoch = Epoch::make(2, 0, 0);

class RecoveryPlanTest : public testing::Test {
protected:
    RecoveryPlanTest() {
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) root.members[slot] = {slot + 1, 1};
    }

    void add_replies(std::initializer_list<size_t> slots) {
        for (const size_t slot : slots) reports[slot] = FenceReport{{slot + 1, 1}, {.root = root}};
    }
    void restart_drives(std::initializer_list<size_t> slots) {
        for (const size_t slot : slots) reports[slot]->member.boot_id = 2;
    }
    void damage_logs(std::initializer_list<size_t> slots) {
        for (const size_t slot : slots) {
            reports[slot]->reply.former_log_ids = {std::exchange(reports[slot]->member.log_id, 100 + slot)};
        }
    }
    void add_record(Sequence sequence, std::initializer_list<size_t> slots, Sequence commit_sequence = 0,
                    Epoch epoch = kOpenEpoch) {
        HeldRecords held{{epoch, {sequence}}, commit_sequence};
        held.records.sequences.insert(sequence);
        for (const size_t slot : slots) reports[slot]->reply.held.push_back(held);
    }

    Root root{.epoch = kOpenEpoch, .revision = 1, .ranges = {{kOpenEpoch, 1}}};
    FenceReports reports;
};

TEST_F(RecoveryPlanTest, NeedsFiveMembers) {
    add_replies({0, 1, 2, 3});
    EXPECT_FALSE(plan_recovery(reports, false).ok());
    add_replies({6});
    EXPECT_EQ(plan_recovery(reports, false)->replied_members, 0b1001111);
}

TEST_F(RecoveryPlanTest, FindsTheHoldersOfALongBacklogAcrossEpochs) {
    root.ranges = {{kOldEpoch, 1}, {kOpenEpoch, 1000}};
    root.checkpoint.flushed_sequence = 10;
    add_replies({0, 1, 2, 3, 4, 5, 6});
    std::vector<SlotMask> expected_slots(3000 - 10);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        for (const Epoch epoch : {kOldEpoch, kOpenEpoch}) {
            HeldRecords held{{epoch, {slot}}};
            for (Sequence sequence = slot; sequence <= 3000; ++sequence) {
                if ((sequence * sequence + epoch.get_counter() + slot) % kDriveGroupSize < 2) continue;
                held.records.sequences.insert(sequence);
                if (sequence > 10 && root.get_assigned_epoch(sequence) == epoch)
                    expected_slots[sequence - 11] |= get_slot_bit(slot);
            }
            reports[slot]->reply.held.push_back(held);
        }
    }
    EXPECT_EQ(plan_recovery(reports, false)->holders.slots, expected_slots);
}

TEST_F(RecoveryPlanTest, LogIsCompleteIfItHoldsEveryRecordThatItsMemberAcknowledged) {
    add_replies({0, 1, 2, 3, 4, 5});
    add_record(1, {1, 2, 3, 4});
    EXPECT_EQ(find_complete_logs(reports, root, {1, {0b0011111}}, 0), 0b0111110);
    EXPECT_EQ(find_complete_logs(reports, root, {1, {0b0011111, 0b0011111}}, 0), 0);
}

TEST_F(RecoveryPlanTest, CompleteLogLacksARecoveredRecordOnlyIfFourDevicesOfMembersHoldIt) {
    add_replies({0, 1, 2, 3, 4, 5});
    restart_drives({0, 1});
    add_record(1, {1, 2, 3, 4});
    const RecordHolders committed{1, {0b0000110}};
    EXPECT_EQ(find_complete_logs(reports, root, committed, 1), 0b0111111);
    damage_logs({1});
    EXPECT_EQ(find_complete_logs(reports, root, committed, 1), 0b0011110);
}

TEST_F(RecoveryPlanTest, DropsALostCommittedRecordOnlyIfForcedAndEverySlotHasReplied) {
    add_replies({0, 1, 2, 3, 4, 5});
    damage_logs({0, 1, 2, 3, 4});
    add_record(1, {0, 1, 2, 3, 4});
    add_record(3, {0, 1, 2, 3, 4}, 2);
    EXPECT_FALSE(plan_recovery(reports, true).ok());
    add_replies({6});
    EXPECT_FALSE(plan_recovery(reports, false).ok());
    const RecoveryPlan plan = plan_recovery(reports, true).value();
    EXPECT_EQ(plan.holders.get_last_sequence(), 1);
    EXPECT_EQ(plan.commit_sequence, 1);
}

TEST_F(RecoveryPlanTest, CountsAVacantSlotAsAMemberButStillNeedsFiveDrives) {
    root.members[6] = {};
    add_replies({0, 1, 2, 3});
    EXPECT_FALSE(plan_recovery(reports, false).ok());
    add_replies({6});
    EXPECT_TRUE(plan_recovery(reports, false).ok());
}

TEST_F(RecoveryPlanTest, FillsVacantSlotsOnlyIfAllSlotsAnswerAndAtMostTwoLogsAreLost) {
    root.members[5] = root.members[6] = {};
    add_replies({0, 1, 2, 5, 6});
    reports[3] = FenceReport{{99, 1}};
    EXPECT_FALSE(plan_recovery(reports, false).ok());
    reports[4] = FenceReport{{98, 1}};
    EXPECT_EQ(plan_recovery(reports, false)->root.members[5], (Member{6, 1}));
    EXPECT_TRUE(plan_recovery(reports, false)->root.members[6].is_vacant());
    reports[2] = FenceReport{{97, 1}};
    EXPECT_FALSE(plan_recovery(reports, true).ok());
}

TEST_F(RecoveryPlanTest, FindsNoShardOnBlankDrives) {
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) reports[slot] = FenceReport{{100 + slot, 1}};
    EXPECT_EQ(plan_recovery(reports, true).status().code(), StatusCode::kNotFound);
}

TEST_F(RecoveryPlanTest, SubstitutesRestartedDrivesOnlyWhenAllSlotsAnswerOrWhenForced) {
    add_replies({0, 1, 2, 3, 4, 5});
    restart_drives({0, 1, 2});
    EXPECT_FALSE(plan_recovery(reports, false).ok());
    EXPECT_TRUE(plan_recovery(reports, true).ok());
    reports[6] = FenceReport{{99, 1}};
    const Result<RecoveryPlan> plan = plan_recovery(reports, false);
    EXPECT_EQ(plan->root.members[0], (Member{1, 2}));
    EXPECT_EQ(plan->root.members[6], root.members[6]);
}

TEST_F(RecoveryPlanTest, EndsTheLogBeforeTheFirstRecordWithOneFragment) {
    add_replies({0, 1, 2, 3, 4});
    add_record(1, {0, 1, 2, 3});
    add_record(2, {3, 4}, 1);
    add_record(3, {0}, 1);
    add_record(4, {0, 1, 2}, 1);
    const Result<RecoveryPlan> plan = plan_recovery(reports, false);
    EXPECT_EQ(plan->holders.get_last_sequence(), 2);
    EXPECT_EQ(plan->commit_sequence, 1);
}

TEST_F(RecoveryPlanTest, WaitsForMoreDrivesWhenACommittedRecordIsMissing) {
    add_replies({0, 1, 2, 3, 4});
    add_record(1, {0});
    add_record(2, {0, 1}, 1);
    EXPECT_EQ(plan_recovery(reports, false).status().code(), StatusCode::kDataLoss);
    add_replies({5});
    add_record(1, {5});
    EXPECT_EQ(plan_recovery(reports, false)->holders.get_last_sequence(), 2);
}

TEST_F(RecoveryPlanTest, ContinuesBeyondALostRecordWithOneFragmentOnlyIfForcedAndEverySlotHasReplied) {
    add_replies({0, 1, 2, 3, 4, 5});
    damage_logs({0, 1, 2, 3, 4});
    add_record(1, {0, 1, 2, 3, 4});
    add_record(2, {5}, 1);
    add_record(3, {0, 1, 2, 3, 4}, 2);
    EXPECT_FALSE(plan_recovery(reports, true).ok());
    add_replies({6});
    EXPECT_FALSE(plan_recovery(reports, false).ok());
    const RecoveryPlan plan = plan_recovery(reports, true).value();
    EXPECT_EQ(plan.holders.get_last_sequence(), 3);
    EXPECT_EQ(plan.first_lost_sequence, 2);
    EXPECT_EQ(plan.commit_sequence, 2);
}

TEST_F(RecoveryPlanTest, UsesASalvagedHeaderOnlyIfItsEpochIsAssignedAndItsCopiesAgree) {
    add_replies({0, 1, 2, 3, 4, 5, 6});
    damage_logs({0, 1, 2, 3, 4});
    add_record(2, {0, 1, 2, 3, 4}, 1);
    const auto add_header = [&](size_t slot, const RecordHeader& header) {
        std::ranges::copy(get_object_bytes(header), std::back_inserter(reports[slot]->reply.lost_fragment_headers));
        return plan_recovery(reports, true)->holders.get_last_sequence();
    };
    EXPECT_EQ(add_header(0, {.epoch = kOldEpoch, .sequence = 1}), 0);
    EXPECT_EQ(add_header(1, {.epoch = kOpenEpoch, .sequence = 1}), 2);
    EXPECT_EQ(add_header(2, {.epoch = kOpenEpoch, .sequence = 1, .branch = BranchId{1}}), 0);
}

TEST_F(RecoveryPlanTest, UsesTheFragmentsOfDamagedLogsButNotTheirLackOfARecord) {
    add_replies({0, 1, 2, 3, 4, 5, 6});
    add_record(1, {0, 1, 3});
    damage_logs({0, 1});
    EXPECT_EQ(plan_recovery(reports, false)->replied_members, 0b1111100);
    damage_logs({2});
    EXPECT_EQ(plan_recovery(reports, false)->holders.get_last_sequence(), 1);
    add_record(2, {3}, 1);
    EXPECT_EQ(plan_recovery(reports, false).status().code(), StatusCode::kDataLoss);
    EXPECT_EQ(plan_recovery(reports, true)->holders.get_last_sequence(), 1);
    add_record(2, {0}, 1);
    EXPECT_EQ(plan_recovery(reports, false)->holders.get_last_sequence(), 2);
    EXPECT_EQ(plan_recovery(reports, false)->root.get_lagging_slots(), 0b0000100);
    damage_logs({3});
    EXPECT_FALSE(plan_recovery(reports, false).ok());
}

TEST_F(RecoveryPlanTest, IgnoresRecordsThatTheRootDoesNotAssign) {
    add_replies({0, 1, 2, 3, 4});
    add_record(1, {0, 1, 2, 3}, 0, kOldEpoch);
    add_record(9, {0, 1, 2, 3}, 8, kOldEpoch);
    EXPECT_EQ(plan_recovery(reports, false)->holders.get_last_sequence(), 0);
}

TEST_F(RecoveryPlanTest, DuplicateWithACopiedLogDoesNotStandForItsMember) {
    add_replies({0, 1, 2, 3, 4, 5, 6});
    restart_drives({0, 1, 2, 3});
    reports[0]->reply.copied_log_ids = {std::exchange(reports[0]->member.log_id, 100)};
    const RecoveryPlan plan = plan_recovery(reports, false).value();
    EXPECT_EQ(plan.replied_members, 0b1111110);
    EXPECT_EQ(plan.root.members[0], root.members[0]);
}

}  // namespace
}  // namespace vdarray
