#include "controller/data_path/shard_datasets.h"

#include <random>

#include "restore/restorable_datasets.h"
#include "store/manifest.h"
#include "unit/controller/snapshot_fixture.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kRoomSize = 14 * kKiB;
constexpr uint32_t kIdGap = 1U << 17;

class ShardDatasetsTest : public SnapshotFixture {
protected:
    ShardDatasetsTest() { catalog.feature_version = kSecondFeatureVersion; }

    uint32_t generate_step(uint32_t max_step) { return random_() % max_step; }
    // Adds snapshots of kData, whose generations are 1 to `max_step` apart.
    std::vector<VolumeDataset> add_snapshots(size_t count, uint32_t max_step) {
        std::vector<Snapshot> snapshots = catalog.snapshots.get_entries();
        std::vector<VolumeDataset> datasets;
        while (datasets.size() < count) {
            const Generation generation = catalog.branches.next_generation + generate_step(max_step);
            catalog.branches.next_generation = generation + 1;
            snapshots.push_back({.generation = generation,
                                 .name = "s" + std::to_string(generation),
                                 .state = SnapshotState::kActive,
                                 .members = {{kData, BranchId{kData}, kGiB}}});
            datasets.push_back({BranchId{kData}, generation});
        }
        catalog.snapshots = SnapshotTable(std::move(snapshots));
        return datasets;
    }
    void remove_snapshots(std::span<const VolumeDataset> datasets) {
        edit_snapshots(catalog, [&](Snapshot& snapshot) {
            if (std::ranges::binary_search(datasets, snapshot.generation, {}, &VolumeDataset::generation))
                snapshot.members.clear();
        });
    }
    void publish_catalog() {
        ++catalog.version;
        catalog.version_tree = make_version_tree(catalog);
    }
    void force_catalog(Catalog earlier_catalog) {
        catalog = std::move(earlier_catalog);
        catalog.branches.skip_ids(kIdGap);
    }
    // A new owner flushes every marker of `catalog`.
    void commit_checkpoint(bool has_lost_markers = false) {
        publish_catalog();
        const Generation generation = catalog.branches.next_generation - 1;
        if (!has_lost_markers) set_checkpoint_generation(root.checkpoint, generation);
        Checkpoint checkpoint{.catalog_version = catalog.version};
        set_checkpoint_generation(checkpoint, generation);
        ShardDatasets(root, catalog).describe_checkpoint(checkpoint, catalog, kRoomSize);
        EXPECT_LE(encode(checkpoint).size(), kRoomSize + 256);
        root.checkpoint = decode<Checkpoint>(encode(checkpoint)).value();
    }
    // Returns what a new owner finds.
    std::vector<VolumeDataset> list_damaged_datasets() {
        publish_catalog();
        return ShardDatasets(root, catalog).list_damaged_datasets(catalog);
    }

    Root root{.shard = catalog.volumes.at(kData).shard};

private:
    std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(ShardDatasetsTest, OnlyTheDeletedOneOfTheMaximumNumberOfSnapshotsIsDamaged) {
    const VolumeDataset deleted = add_snapshots(kMaxVolumeSnapshotCount, /*max_step=*/1)[60'000];
    const Catalog earlier_catalog = catalog;
    remove_snapshots({&deleted, 1});
    commit_checkpoint();

    Catalog restored_catalog = earlier_catalog;
    const std::vector<Checkpoint> checkpoints(catalog.shard_count, root.checkpoint);
    EXPECT_THAT(remove_unrestorable_datasets(restored_catalog, checkpoints).snapshot_names,
                ElementsAre("s" + std::to_string(deleted.generation)));
    force_catalog(earlier_catalog);
    EXPECT_THAT(list_damaged_datasets(), ElementsAre(deleted));
    commit_checkpoint();
    EXPECT_THAT(list_damaged_datasets(), ElementsAre(deleted));
}

TEST_F(ShardDatasetsTest, DeletedSnapshotBeyondAnIncompressibleListIsDamagedWithItsRange) {
    const VolumeDataset deleted = add_snapshots(20'000, /*max_step=*/100)[18'000];
    const Catalog earlier_catalog = catalog;
    remove_snapshots({&deleted, 1});
    commit_checkpoint();
    force_catalog(earlier_catalog);
    const std::vector<VolumeDataset> damaged = list_damaged_datasets();
    EXPECT_THAT(damaged, testing::Contains(deleted));
    EXPECT_LT(damaged.size(), 64U);
    commit_checkpoint();
    EXPECT_EQ(list_damaged_datasets(), damaged);
}

TEST_F(ShardDatasetsTest, OrdinaryChangesBeyondAnIncompressibleListDamageNothing) {
    const std::vector<VolumeDataset> snapshots = add_snapshots(20'000, /*max_step=*/100);
    for (const size_t index : {19'000, 15'000, 100}) {
        commit_checkpoint();
        remove_snapshots(std::span(snapshots).subspan(index, 500));
        EXPECT_THAT(list_damaged_datasets(), IsEmpty());
        add_snapshots(10, /*max_step=*/100);
    }
}

TEST_F(ShardDatasetsTest, SnapshotsOfLostMarkersBeyondAnIncompressibleListStayDamaged) {
    add_snapshots(20'000, /*max_step=*/100);
    commit_checkpoint();
    const std::vector<VolumeDataset> lost = add_snapshots(3, /*max_step=*/100);
    commit_checkpoint(/*has_lost_markers=*/true);
    EXPECT_EQ(list_damaged_datasets(), lost);

    // The root has no room for the list of these.
    const std::vector<VolumeDataset> many_lost = add_snapshots(5'000, /*max_step=*/100);
    commit_checkpoint(/*has_lost_markers=*/true);
    const std::vector<VolumeDataset> damaged = list_damaged_datasets();
    EXPECT_TRUE(std::ranges::includes(damaged, lost) && std::ranges::includes(damaged, many_lost));
}

TEST_F(ShardDatasetsTest, FirstFeatureVersionStoresNoPackedList) {
    catalog.feature_version = kFirstFeatureVersion;
    add_snapshots(20'000, /*max_step=*/1);
    commit_checkpoint();
    EXPECT_FALSE(root.checkpoint.retained_snapshots.packed.has_value());
    EXPECT_THAT(list_damaged_datasets(), IsEmpty());
}

// `deleted` should be damaged. See journal/damaged-snapshots-beyond-the-limits.md.
TEST_F(ShardDatasetsTest, ExpectedFailureEverySnapshotIsCheckedBeforeFinalization) {
    catalog.feature_version = kFirstFeatureVersion;
    const VolumeDataset deleted = add_snapshots(20'000, /*max_step=*/1)[18'000];
    const Catalog earlier_catalog = catalog;
    remove_snapshots({&deleted, 1});
    commit_checkpoint();
    force_catalog(earlier_catalog);
    EXPECT_THAT(list_damaged_datasets(), IsEmpty());
}

// Only `deleted` should be damaged. See the same file.
TEST_F(ShardDatasetsTest, ExpectedFailureWholeSnapshotsBeyondAnIncompressibleListStayReadable) {
    const VolumeDataset deleted = add_snapshots(20'000, /*max_step=*/100)[18'000];
    const Catalog earlier_catalog = catalog;
    remove_snapshots({&deleted, 1});
    commit_checkpoint();
    force_catalog(earlier_catalog);
    EXPECT_GT(list_damaged_datasets().size(), 1U);
}

// The last clone should be damaged. See the same file.
TEST_F(ShardDatasetsTest, ExpectedFailurePurgedCloneOfAnIncompressibleListIsDamaged) {
    const VolumeDataset origin = add_snapshots(1, /*max_step=*/1).front();
    Volume clone = catalog.volumes.at(kData);
    for (int count = 0; count < 8000; ++count) {
        clone.id = catalog.next_volume_id++;
        catalog.branches.next_branch_id = BranchId{to_number(catalog.branches.next_branch_id) + generate_step(1000)};
        clone.branch = catalog.branches.add_branch(origin).value();
        catalog.volumes[clone.id] = clone;
    }
    const Catalog earlier_catalog = catalog;
    catalog.volumes.erase(clone.id);
    commit_checkpoint();
    force_catalog(earlier_catalog);
    EXPECT_THAT(list_damaged_datasets(), IsEmpty());
}

TEST_F(ShardDatasetsTest, PurgedOneOfThousandsOfClonesIsDamaged) {
    const VolumeDataset origin = add_snapshots(1, /*max_step=*/1).front();
    Volume clone = catalog.volumes.at(kData);
    for (int count = 0; count < 4000; ++count) {
        clone.id = catalog.next_volume_id++;
        clone.branch = catalog.branches.add_branch(origin).value();
        catalog.volumes[clone.id] = clone;
    }
    const Catalog earlier_catalog = catalog;
    catalog.volumes.erase(clone.id);
    commit_checkpoint();
    force_catalog(earlier_catalog);
    EXPECT_THAT(list_damaged_datasets(), ElementsAre(clone.get_dataset()));
}

class DamagedCloneTest : public ShardDatasetsTest {
protected:
    DamagedCloneTest() {
        take_snapshot("origin", {kData});
        EXPECT_EQ(clone_snapshot(catalog, "data@origin", "clone"), Status());
        clone = *catalog.find_volume("clone");
        take_snapshot("whole", {clone.id});
    }

    Volume clone;
};

TEST_F(DamagedCloneTest, LaterSnapshotOfADamagedVolumeIsDamaged) {
    const Catalog earlier_catalog = catalog;
    purge_volume(catalog, clone.id);
    apply_removals();
    apply_removals();
    commit_checkpoint();
    force_catalog(earlier_catalog);
    take_snapshot("later", {clone.id});
    commit_checkpoint();
    EXPECT_THAT(list_damaged_datasets(), testing::Contains(catalog.find_snapshot("clone@later")->get_dataset()));
}

TEST_F(DamagedCloneTest, DeletingAWholeSnapshotOfADamagedVolumeLeavesItDamaged) {
    const Catalog earlier_catalog = catalog;
    ASSERT_EQ(roll_back_volumes(catalog, {"clone@whole"}, "undo", kTimeMs), Status());
    activate_snapshots();
    ASSERT_EQ(delete_snapshot(catalog, "clone@undo"), Status());
    apply_removals();
    commit_checkpoint();
    force_catalog(earlier_catalog);
    commit_checkpoint();
    ASSERT_THAT(list_damaged_datasets(), ElementsAre(clone.get_dataset()));
    ASSERT_EQ(delete_snapshot(catalog, "clone@whole"), Status());
    apply_removals();
    EXPECT_THAT(list_damaged_datasets(), ElementsAre(clone.get_dataset()));
}

}  // namespace
}  // namespace vdarray
