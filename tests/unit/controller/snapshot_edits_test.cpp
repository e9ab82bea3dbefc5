#include "catalog/snapshot_edits.h"

#include "controller/data_path/shard_datasets.h"
#include "io/random.h"
#include "restore/restorable_datasets.h"
#include "store/manifest.h"
#include "unit/controller/snapshot_fixture.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using SnapshotEditsTest = SnapshotFixture;

TEST_F(SnapshotEditsTest, PendingSnapshotIsRetainedButHidden) {
    ASSERT_EQ(request_snapshot(catalog, "s", {kData}, kTimeMs), Status());
    EXPECT_THAT(list_snapshots(), IsEmpty());
    EXPECT_TRUE(is_retained({BranchId{kData}, 1}));
    EXPECT_EQ(clone_snapshot(catalog, "data@s", "copy").code(), StatusCode::kNotFound);
    EXPECT_EQ(request_snapshot(catalog, "s", {kData, kWal}, kTimeMs).code(), StatusCode::kAlreadyExists);
}

TEST_F(SnapshotEditsTest, DeletedMemberFreesItsNameAtOnceAndItsBlocksOnRemoval) {
    take_snapshot("s");
    ASSERT_EQ(delete_snapshot(catalog, "data@s"), Status());
    EXPECT_THAT(list_snapshots(), ElementsAre("wal@s"));
    const std::set<VolumeDataset> members = list_deleted_snapshot_members(catalog);
    ASSERT_EQ(delete_snapshot(catalog, "s"), Status());
    take_snapshot("s");
    EXPECT_TRUE(is_retained({BranchId{kData}, 1}));
    remove_snapshot_members(catalog, members);
    EXPECT_FALSE(is_retained({BranchId{kData}, 1}));
    EXPECT_TRUE(is_retained({BranchId{kWal}, 1}));
    EXPECT_THAT(list_snapshots(), ElementsAre("data@s", "wal@s"));
}

TEST_F(SnapshotEditsTest, NameOfTwoSeparateSnapshotsDeletesNeither) {
    take_snapshot("s", {kData});
    take_snapshot("s", {kWal});
    EXPECT_EQ(delete_snapshot(catalog, "s").code(), StatusCode::kFailedPrecondition);
}

TEST_F(SnapshotEditsTest, GrantedSnapshotHasItsOwnNamespaceUntilItsLastGrantEnds) {
    take_snapshot("s");
    ASSERT_EQ(add_host(catalog, "backup", "", {"192.0.2.2"}), Status());
    for (const char* host : {"db", "backup"}) ASSERT_EQ(set_grants(catalog, host, {"data@s"}, true), Status());
    const VolumeId id = catalog.find_snapshot("data@s")->id;
    EXPECT_GT(id, kWal);
    ASSERT_EQ(change_volume(catalog, "data", {.name = "main"}), Status());
    ASSERT_EQ(set_grants(catalog, "db", {"main@s"}, false), Status());
    EXPECT_EQ(catalog.find_namespace(id)->name, "main@s");
    ASSERT_EQ(start_host_removal(catalog, "backup"), Status());
    EXPECT_EQ(catalog.find_namespace(id), nullptr);
}

TEST_F(SnapshotEditsTest, RevokingAnUngrantedSnapshotKeepsTheGrantOfItsVolume) {
    take_snapshot("s");
    ASSERT_EQ(set_grants(catalog, "db", {"data"}, true), Status());
    ASSERT_EQ(set_grants(catalog, "db", {"data@s"}, false), Status());
    EXPECT_THAT(catalog.hosts["db"].granted_volumes, ElementsAre(kData));
}

TEST_F(SnapshotEditsTest, RollbackKeepsThePreviousBranchAndSizeInASnapshot) {
    take_snapshot("s");
    ASSERT_EQ(change_volume(catalog, "data", {.size_bytes = 2 * kGiB}), Status());
    ASSERT_EQ(roll_back_volumes(catalog, {"data@s"}, make_undo_name(catalog, kTimeMs), kTimeMs), Status());
    activate_snapshots();
    EXPECT_EQ(catalog.volumes[kData].size_bytes, kGiB);
    EXPECT_FALSE(is_retained({BranchId{kData}}));
    const Volume undo = *catalog.find_snapshot("data@undo-20270108T061500Z");
    EXPECT_EQ(std::pair(undo.branch, undo.size_bytes), std::pair(BranchId{kData}, 2 * kGiB));
    EXPECT_EQ(make_undo_name(catalog, kTimeMs), "undo-20270108T061500Z-2");
}

TEST_F(SnapshotEditsTest, RollbackInvalidatesTheRunningBarrierOfAPendingSnapshot) {
    take_snapshot("s");
    ASSERT_EQ(request_snapshot(catalog, "later", {kData, kWal}, kTimeMs), Status());
    const Generation generation = find_requested_snapshot(catalog, kData, "later")->generation;
    ASSERT_EQ(roll_back_volumes(catalog, {"data@s"}, "undo", kTimeMs), Status());
    const Snapshot& pending = *find_requested_snapshot(catalog, kData, "later");
    EXPECT_GT(pending.generation, generation);
    EXPECT_EQ(pending.find_member(kData)->branch, catalog.volumes[kData].branch);
}

TEST_F(SnapshotEditsTest, FullTableOfSeparateSnapshotsFitsAndStillAllowsARollback) {
    std::vector<std::string> names(400);
    for (size_t index = 0; index < names.size(); ++index) names[index] = fmt::format("vol{:03}", index);
    ASSERT_EQ(create_volumes(catalog, names, 300 * kGiB, ""), Status());
    take_snapshot("s", {kData});
    SeededRandom random(1);
    std::vector<Snapshot> snapshots;
    for (uint64_t time_ms = kTimeMs; snapshots.size() < kMaxVolumeSnapshotCount - 2;) {
        time_ms += random.generate_below(20'000);
        const VolumeId volume = 1 + random.generate_below(names.size());
        snapshots.push_back(
            make_pending_snapshot(catalog, "before-deployment" + make_time_suffix(time_ms), {volume}, time_ms));
    }
    add_snapshots(catalog, std::move(snapshots));
    take_snapshot("last", {kData});
    RecordProperty("table_size", catalog.snapshots.get_encoded_size());
    EXPECT_EQ(request_snapshot(catalog, "excess", {kData}, kTimeMs).code(), StatusCode::kResourceExhausted);
    EXPECT_EQ(roll_back_volumes(catalog, {"data@s"}, "undo", kTimeMs), Status());

    const Result<Catalog> decoded = decode_catalog(encode_catalog(catalog));
    ASSERT_EQ(decoded.status(), Status());
    EXPECT_EQ(encode(SnapshotTable(decoded->snapshots.get_entries())), encode(catalog.snapshots));
    EXPECT_EQ(decoded->find_snapshot("data@last")->generation, kMaxVolumeSnapshotCount);
}

TEST_F(SnapshotEditsTest, TableWithAWrongSizeIsMalformed) {
    take_snapshot("s");
    Bytes bytes = encode(catalog.snapshots);
    EXPECT_FALSE(decode<SnapshotTable>(bytes)->is_malformed());
    ++bytes[0];
    EXPECT_TRUE(decode<SnapshotTable>(bytes)->is_malformed());
}

std::vector<Checkpoint> make_checkpoints(Catalog catalog, const std::vector<Generation>& generations) {
    remove_volumes(catalog, list_removable_volumes(catalog));
    remove_snapshot_members(catalog, list_deleted_snapshot_members(catalog));
    catalog.version_tree = make_version_tree(catalog);
    std::vector<Checkpoint> checkpoints;
    for (const Generation generation : generations) {
        Root root{.shard = static_cast<ShardId>(checkpoints.size()),
                  .checkpoint = {.catalog_version = catalog.version}};
        set_checkpoint_generation(root.checkpoint, generation);
        ShardDatasets(root, catalog).describe_checkpoint(root.checkpoint, catalog, kKiB);
        checkpoints.push_back(root.checkpoint);
    }
    return checkpoints;
}

TEST_F(SnapshotEditsTest, RestoreOmitsAWholeSnapshotIfOneShardLacksItsMarker) {
    take_snapshot("old");
    take_snapshot("new");
    ASSERT_EQ(set_grants(catalog, "db", {"data@new"}, true), Status());
    ASSERT_EQ(clone_snapshot(catalog, "data@new", "data-copy"), Status());
    ASSERT_EQ(clone_snapshot(catalog, "wal@new", "wal-copy"), Status());
    ASSERT_EQ(request_snapshot(catalog, "pending", {kData}, kTimeMs), Status());
    const OmittedDatasets omitted = remove_unrestorable_datasets(catalog, make_checkpoints(catalog, {3, 1}));
    EXPECT_THAT(omitted.snapshot_names, ElementsAre("new"));
    EXPECT_THAT(omitted.volume_names, ElementsAre("wal-copy"));
    EXPECT_THAT(list_snapshots(), ElementsAre("data@old", "wal@old"));
    EXPECT_EQ(catalog.snapshots.get_member_count(), 2);
    EXPECT_EQ(catalog.find_volume("wal-copy"), nullptr);
    EXPECT_THAT(catalog.hosts["db"].granted_volumes, IsEmpty());
}

TEST_F(SnapshotEditsTest, PendingHoldKeepsDeletedSnapshotsUntilItIsActive) {
    constexpr HoldId kHoldId = 7;
    take_snapshot("earlier");
    take_snapshot("s");
    ASSERT_EQ(delete_snapshot(catalog, "earlier"), Status());
    catalog.holds[kHoldId] = {.name = "nightly"};
    ASSERT_EQ(delete_snapshot(catalog, "wal@s"), Status());
    take_snapshot("s", {kWal});
    apply_removals();
    const Result<Catalog> held_catalog = decode_catalog(encode_catalog(catalog));
    ASSERT_EQ(held_catalog.status(), Status());

    catalog.holds.at(kHoldId).state = HoldState::kActive;
    apply_removals();
    EXPECT_FALSE(is_retained({BranchId{kWal}, 2}));

    catalog = *held_catalog;
    undelete_kept_snapshots(catalog, kHoldId);
    EXPECT_THAT(remove_unrestorable_datasets(catalog, make_checkpoints(catalog, {3, 3})).snapshot_names, IsEmpty());
    EXPECT_THAT(list_snapshots(), ElementsAre("data@s", "wal@s", "wal@s-2"));
    EXPECT_EQ(catalog.snapshots.get_entries().size(), 2);
}

TEST_F(SnapshotEditsTest, RestoreKeepsALateCloneWhoseSourceIsPurged) {
    take_snapshot("old");
    ASSERT_EQ(clone_snapshot(catalog, "data@old", "staging"), Status());
    take_snapshot("late");
    ASSERT_EQ(clone_snapshot(catalog, "data@late", "successor"), Status());
    purge_volume(catalog, kData);
    EXPECT_THAT(remove_unrestorable_datasets(catalog, make_checkpoints(catalog, {1, 1})).volume_names, IsEmpty());
    EXPECT_NE(catalog.find_volume("successor"), nullptr);
}

TEST_F(SnapshotEditsTest, RestoreOmitsWhatARunningSourceHasDeletedMeanwhile) {
    take_snapshot("deleted");
    take_snapshot("kept");
    ASSERT_EQ(clone_snapshot(catalog, "data@kept", "copy"), Status());
    Catalog later = catalog;
    ++later.version;
    ASSERT_EQ(delete_snapshot(later, "wal@deleted"), Status());
    ASSERT_EQ(roll_back_volumes(later, {"data@kept"}, "undo", kTimeMs), Status());
    purge_volume(later, later.find_volume("copy")->id);
    EXPECT_THAT(remove_unrestorable_datasets(catalog, make_checkpoints(later, {2, 2})).volume_names,
                ElementsAre("copy"));
    EXPECT_THAT(list_snapshots(), ElementsAre("data@kept", "wal@kept"));
}

}  // namespace
}  // namespace vdarray
