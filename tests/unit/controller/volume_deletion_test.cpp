#include "catalog/volume_deletion.h"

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

TEST(PurgePolicyTest, PurgesForGrowthBeforeThePoolIsFullButNotForOverwritesOrTwice) {
    const auto get_bytes = [](const SpaceUsage& usage) { return get_bytes_to_purge(PoolSpace::make({{1000}}, usage)); };
    EXPECT_EQ(get_bytes({.live_bytes = 750, .unmerged_bytes = 200}), 0);
    EXPECT_EQ(get_bytes({.live_bytes = 820}), 0);
    EXPECT_EQ(get_bytes({.live_bytes = 820, .unmerged_bytes = 20}), 10);
    EXPECT_EQ(get_bytes({.live_bytes = 860, .released_bytes = 100}), 0);
}

}  // namespace
}  // namespace vdarray
