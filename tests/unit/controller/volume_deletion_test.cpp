#include "catalog/volume_deletion.h"

#include "catalog/snapshot_locks.h"
#include "unit/controller/snapshot_fixture.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using VolumeDeletionTest = SnapshotFixture;

TEST_F(VolumeDeletionTest, GrantsAndSnapshotsStayWithTheDeletedVolumeAndNotWithItsName) {
    const HostIdentity host{"192.0.2.1"};
    ASSERT_EQ(set_grants(catalog, "db", {"data"}, true), Status());
    take_snapshot("s");
    delete_volume(catalog, kData, kTimeMs);
    ASSERT_EQ(create_volumes(catalog, {"data"}, kGiB, ""), Status());
    EXPECT_GT(catalog.find_volume("data")->id, kWal);
    EXPECT_FALSE(catalog.is_volume_visible(*catalog.find_volume("data"), host));
    EXPECT_THAT(list_snapshots(), ElementsAre("wal@s"));

    EXPECT_EQ(undelete_volume(catalog, "data", std::nullopt, "data").code(), StatusCode::kAlreadyExists);
    ASSERT_EQ(undelete_volume(catalog, "data", std::nullopt, "old"), Status());
    EXPECT_TRUE(catalog.is_volume_visible(*catalog.find_volume("old"), host));
    EXPECT_THAT(list_snapshots(), ElementsAre("old@s", "wal@s"));
}

TEST_F(VolumeDeletionTest, GroupKeepsTheShardOfADeletedMember) {
    ASSERT_EQ(create_volumes(catalog, {"first"}, kGiB, "group"), Status());
    delete_volume(catalog, catalog.find_volume("first")->id, kTimeMs);
    ASSERT_EQ(create_volumes(catalog, {"other"}, kGiB, ""), Status());
    ASSERT_EQ(create_volumes(catalog, {"second"}, kGiB, "group"), Status());
    EXPECT_EQ(catalog.find_volume("second")->shard, catalog.recoverable_volumes.at(0).volume.shard);
}

TEST_F(VolumeDeletionTest, VolumeAndItsSnapshotsAreRemovedAfter24HoursAndItsCloneRemains) {
    take_snapshot("s");
    ASSERT_EQ(clone_snapshot(catalog, "data@s", "copy"), Status());
    ASSERT_EQ(set_grants(catalog, "db", {"data", "data@s"}, true), Status());
    delete_volume(catalog, kData, kTimeMs);
    for (int minute = 0; minute < 24 * 60; ++minute) ASSERT_THAT(age_recoverable_volumes(catalog), IsEmpty());
    EXPECT_THAT(age_recoverable_volumes(catalog), ElementsAre(kData));
    purge_volume(catalog, kData);
    EXPECT_FALSE(get_recoverable_volume(catalog, "data", kData).ok());
    apply_removals();
    EXPECT_FALSE(is_retained({BranchId{kData}}) || is_retained({BranchId{kData}, 1}));
    EXPECT_THAT(catalog.hosts["db"].granted_volumes, IsEmpty());
    EXPECT_EQ(catalog.branches.origins.at(catalog.find_volume("copy")->branch), (VolumeDataset{BranchId{kData}, 1}));
}

TEST_F(VolumeDeletionTest, OldestIsPurgedBeyondTheLimit) {
    delete_volume(catalog, kData, kTimeMs);
    for (size_t index = 0; index < kMaxRecoverableVolumeCount; ++index) {
        ASSERT_EQ(create_volumes(catalog, {"temporary"}, kGiB, ""), Status());
        delete_volume(catalog, catalog.next_volume_id - 1, kTimeMs);
    }
    EXPECT_THAT(list_removable_volumes(catalog), ElementsAre(kData));
}

TEST_F(VolumeDeletionTest, FamilyIsDroppedOnlyWithItsLastVolume) {
    take_snapshot("s");
    ASSERT_EQ(clone_snapshot(catalog, "data@s", "copy"), Status());
    const VolumeId clone_id = catalog.find_volume("copy")->id;
    delete_volume(catalog, clone_id, kTimeMs);
    purge_volume(catalog, kData);
    EXPECT_THAT(list_emptied_families(catalog, list_removable_volumes(catalog)), IsEmpty());
    apply_removals();
    purge_volume(catalog, clone_id);
    EXPECT_THAT(list_emptied_families(catalog, list_removable_volumes(catalog)),
                ElementsAre(testing::Field(&DeletedVolume::id, kData)));
}

TEST_F(VolumeDeletionTest, PendingHoldKeepsAVolumeThatIsDeletedAndThenPurged) {
    catalog.holds[1] = {"nightly"};
    delete_volume(catalog, kData, kTimeMs);
    purge_volume(catalog, kData);
    EXPECT_THAT(list_removable_volumes(catalog), IsEmpty());
    catalog.holds[1].state = HoldState::kActive;
    EXPECT_THAT(list_removable_volumes(catalog), ElementsAre(kData));
}

TEST_F(VolumeDeletionTest, UndeleteDoesNotReviveAnEarlierRequest) {
    ASSERT_EQ(set_grants(catalog, "db", {"data"}, true), Status());
    const uint64_t request_version = ++catalog.version;
    delete_volume(catalog, kData, kTimeMs);
    ++catalog.version;
    ASSERT_EQ(undelete_volume(catalog, "data", std::nullopt, "data"), Status());
    const HostAccess access = catalog.resolve_host_access({"192.0.2.1"});
    EXPECT_FALSE(access.is_volume_visible_since(kData, request_version));
    EXPECT_TRUE(access.is_volume_visible_since(kData, ++catalog.version));
}

TEST_F(VolumeDeletionTest, UndeleteKeepsTheGrantOfAHostWithoutARequiredSecret) {
    ASSERT_EQ(set_grants(catalog, "db", {"data"}, true), Status());
    delete_volume(catalog, kData, kTimeMs);
    catalog.access_rules.is_secret_required = true;
    ASSERT_EQ(undelete_volume(catalog, "data", std::nullopt, "data"), Status());
    EXPECT_THAT(catalog.hosts.at("db").granted_volumes, testing::Contains(kData));
    ASSERT_EQ(set_grants(catalog, "db", {"data"}, false), Status());
    EXPECT_THAT(set_grants(catalog, "db", {"data"}, true).ToString(), testing::HasSubstr("has no secret"));
}

TEST(PurgePolicyTest, PurgesOnlyForCountedLiveBytesAbove83Percent) {
    const auto get_bytes = [](const SpaceUsage& usage) { return get_bytes_to_purge(PoolSpace::make({{1000}}, usage)); };
    EXPECT_EQ(get_bytes({.live_bytes = 750, .unmerged_bytes = 200}), 0);
    EXPECT_EQ(get_bytes({.live_bytes = 790, .unmerged_bytes = 60}), 0);
    EXPECT_EQ(get_bytes({.live_bytes = 830, .unmerged_bytes = 20}), 0);
    EXPECT_EQ(get_bytes({.live_bytes = 840, .unmerged_bytes = 20}), 10);
    EXPECT_EQ(get_bytes({.live_bytes = 860, .released_bytes = 100}), 0);
}

// Every volume uses 100 bytes.
class EarlyPurgeTest : public SnapshotFixture {
protected:
    static constexpr VolumeId kThird = 3;

    EarlyPurgeTest() { EXPECT_EQ(create_volumes(catalog, {"third"}, kGiB, ""), Status()); }
    void delete_volumes() {
        for (const VolumeId id : {kData, kWal, kThird}) delete_volume(catalog, id, kTimeMs);
    }
    std::vector<VolumeId> select_volumes(uint64_t needed_bytes, size_t min_count = 1) {
        catalog.version_tree = make_version_tree(catalog);
        return select_volumes_to_purge(catalog, needed_bytes, min_count, [](const Volume&) { return 100; }, kTimeMs);
    }
};

TEST_F(EarlyPurgeTest, SelectsTheOldestVolumesAndNoMoreThanNeeded) {
    delete_volumes();
    EXPECT_THAT(select_volumes(100), ElementsAre(kData));
    EXPECT_THAT(select_volumes(101), ElementsAre(kData, kWal));
    EXPECT_THAT(select_volumes(100, /*min_count=*/4), ElementsAre(kData));
}

TEST_F(EarlyPurgeTest, VolumeThatAPendingHoldKeepsDelaysOnlyThePurgeOfOtherKeptVolumes) {
    constexpr HoldId kHoldId = 7;
    delete_volume(catalog, kData, kTimeMs);
    catalog.holds[kHoldId].state = HoldState::kPending;
    purge_volume(catalog, kWal);
    delete_volume(catalog, kThird, kTimeMs);
    EXPECT_THAT(select_volumes(100), ElementsAre(kData));
    EXPECT_THAT(select_volumes(200), ElementsAre(kData));
    EXPECT_THAT(select_volumes(201), ElementsAre(kData, kThird));
    catalog.holds[kHoldId].state = HoldState::kActive;
    EXPECT_THAT(select_volumes(100), IsEmpty());
}

TEST_F(EarlyPurgeTest, MinimumCountAppliesOnlyWhileSharedBlocksMakeTheSizeUncertain) {
    take_snapshot("s");
    ASSERT_EQ(clone_snapshot(catalog, "data@s", "copy"), Status());
    delete_volumes();
    EXPECT_THAT(select_volumes(100), ElementsAre(kData));
    EXPECT_THAT(select_volumes(100, /*min_count=*/4), ElementsAre(kData, kWal));
}

TEST_F(EarlyPurgeTest, CountsAPurgedVolumeThatItsShardHasNotDropped) {
    delete_volumes();
    purge_volume(catalog, kData);
    EXPECT_THAT(select_volumes(100), IsEmpty());
    EXPECT_THAT(select_volumes(101), ElementsAre(kWal));
}

TEST_F(EarlyPurgeTest, SkipsAVolumeWhoseSnapshotWasLockedAfterTheDeletion) {
    take_snapshot("s", {kData});
    delete_volumes();
    ASSERT_EQ(lock_snapshot(catalog, 1, kTimeMs, 60), Status());
    EXPECT_THAT(select_volumes(1000), ElementsAre(kWal, kThird));
    EXPECT_THAT(list_locked_deleted_volumes(catalog, kTimeMs + 60'000), IsEmpty());
}

TEST_F(VolumeDeletionTest, LimitSkipsAVolumeWithALockedSnapshot) {
    take_snapshot("s", {kData});
    for (const VolumeId id : {kData, kWal}) delete_volume(catalog, id, kTimeMs);
    ASSERT_EQ(lock_snapshot(catalog, 1, kTimeMs, 60), Status());
    for (size_t count = 2; count <= kMaxRecoverableVolumeCount; ++count) {
        ASSERT_EQ(create_volumes(catalog, {"temporary"}, kGiB, ""), Status());
        delete_volume(catalog, catalog.next_volume_id - 1, kTimeMs);
    }
    EXPECT_THAT(list_removable_volumes(catalog), ElementsAre(kWal));
}

TEST_F(VolumeDeletionTest, UndeletionIsRefusedOnlyIfItTakesReservedSpace) {
    const auto check_undeletion = [this](uint64_t reserved_bytes, uint64_t deleted_bytes) {
        Catalog previous = catalog;
        previous.volumes.at(kWal).space_limits.reserved_bytes = reserved_bytes;
        Catalog undeleted = previous;
        EXPECT_EQ(undelete_volume(undeleted, "data", std::nullopt, "data"), Status());
        return check_keeps_reservations(undeleted, previous, "data", 100 * kMiB, kTimeMs, [&](const Volume& volume) {
            return volume.id == kData ? deleted_bytes : 10 * kMiB;
        });
    };
    delete_volume(catalog, kData, kTimeMs);
    EXPECT_EQ(check_undeletion(50 * kMiB, 30 * kMiB), Status());
    EXPECT_THAT(std::string(get_message(check_undeletion(50 * kMiB, 31 * kMiB))),
                testing::HasSubstr("reserved for volume wal"));
    EXPECT_EQ(check_undeletion(0, 72 * kMiB), Status());
    EXPECT_EQ(check_undeletion(10 * kMiB, 72 * kMiB), Status());
}

TEST_F(VolumeDeletionTest, ExpectedFailureCloneOfOneMemberIsLimitedByTheQuotaOfItsVolumeGroup) {
    catalog.volumes.at(kData).volume_group = "ledger";
    ASSERT_EQ(change_volume_group(catalog, "ledger", {.quota_bytes = kMiB}), Status());
    take_snapshot("s");
    ASSERT_EQ(clone_snapshot(catalog, "data@s", "staging"), Status());
    const auto get_used_bytes = [](const Volume& volume) { return volume.name == "staging" ? 10 * kMiB : 0; };
    EXPECT_THAT(find_full_volumes(catalog, 100 * kMiB, kTimeMs, get_used_bytes).at_quota, IsEmpty());
}

TEST_F(VolumeDeletionTest, DeletedVolumeCountsAgainstReservationsOnlyWithALock) {
    const auto get_used_bytes = [](const Volume& volume) { return volume.id == kData ? 31 * kMiB : 0; };
    ASSERT_EQ(create_volumes(catalog, {"unreserved"}, kGiB, ""), Status());
    take_snapshot("s");
    ASSERT_EQ(lock_snapshot(catalog, 1, kTimeMs, 60), Status());
    delete_volume(catalog, kData, kTimeMs + 60'000);
    catalog.volumes.at(kWal).space_limits.reserved_bytes = 50 * kMiB;
    EXPECT_THAT(find_full_volumes(catalog, 100 * kMiB, kTimeMs + 61'000, get_used_bytes).without_reservation,
                IsEmpty());
    const Catalog previous = catalog;
    ASSERT_EQ(lock_snapshot(catalog, 1, kTimeMs + 61'000, 60), Status());
    EXPECT_TRUE(absl::IsResourceExhausted(
        check_keeps_reservations(catalog, previous, "s", 100 * kMiB, kTimeMs + 61'000, get_used_bytes)));
    EXPECT_THAT(find_full_volumes(catalog, 100 * kMiB, kTimeMs + 61'000, get_used_bytes).without_reservation,
                ElementsAre(kWal + 1));
}

TEST_F(VolumeDeletionTest, DeletedVolumeCountsAgainstReservationsOnlyUntilItsLockEnds) {
    constexpr uint64_t kEndTimeMs = kTimeMs + 60'000;
    const auto get_used_bytes = [](const Volume& volume) { return volume.id == kData ? 31 * kMiB : 0; };
    ASSERT_EQ(create_volumes(catalog, {"unreserved"}, kGiB, ""), Status());
    take_snapshot("s");
    delete_volume(catalog, kData, kTimeMs);
    ASSERT_EQ(lock_snapshot(catalog, 1, kTimeMs, 60), Status());
    catalog.volumes.at(kWal).space_limits.reserved_bytes = 50 * kMiB;
    const auto list_full_volumes = [&](uint64_t time_ms) {
        return find_full_volumes(catalog, 100 * kMiB, time_ms, get_used_bytes).without_reservation;
    };
    EXPECT_THAT(list_full_volumes(kEndTimeMs - 1), ElementsAre(kWal + 1));
    EXPECT_THAT(list_full_volumes(kEndTimeMs), IsEmpty());
    Catalog undeleted = catalog;
    ASSERT_EQ(undelete_volume(undeleted, "data", std::nullopt, "data"), Status());
    EXPECT_TRUE(absl::IsResourceExhausted(
        check_keeps_reservations(undeleted, catalog, "data", 100 * kMiB, kEndTimeMs, get_used_bytes)));
}

}  // namespace
}  // namespace vdarray
