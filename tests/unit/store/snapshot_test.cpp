#include "store/manifest.h"
#include "store/map_page.h"
#include "store/volume_damage.h"
#include "store_fixture.h"
#include "support/dataset_catalog.h"

namespace vdarray {
namespace {

class StoreSnapshotTest : public StoreFixture {
protected:
    static constexpr uint64_t kBlockCount = 400;

    void SetUp() override {
        start_store();
        catalog.emplace(*harness, kVolume);
    }

    void write_range(BranchId branch, uint64_t begin, uint64_t end, uint64_t seed) {
        for (uint64_t index = begin; index < end; ++index) {
            harness->write(branch, index * kBlockSize, make_block(index, seed));
        }
    }
    // Seed 0 stands for zeros.
    void expect_range(VolumeDataset dataset, uint64_t begin, uint64_t end, uint64_t seed) {
        for (uint64_t index = begin; index < end; ++index) {
            const Result<Buffer> block = harness->read_dataset(dataset, index * kBlockSize, kBlockSize);
            ASSERT_TRUE(block.ok()) << block.status();
            ASSERT_TRUE(std::ranges::equal(*block, make_block(index, seed)))
                << "block " << index << " at generation " << dataset.generation;
        }
    }
    void finish_background_work() {
        harness->flush_records();
        simulation.run_for(1min);
    }
    uint64_t count_exclusive_blocks(VolumeDataset dataset) {
        const std::vector<SnapshotUsage> usages = get_store().get_snapshot_usages();
        const auto usage = std::ranges::find(usages, dataset, &SnapshotUsage::dataset);
        return usage == usages.end() ? 0 : usage->exclusive_bytes / kStoredBlockSize;
    }
    uint64_t count_volume_blocks(VolumeId volume) {
        return find_volume_usage(get_store().get_status().volumes, volume).block_count;
    }
    // With an empty cache.
    double count_map_reads(VolumeDataset dataset, uint64_t index, uint64_t seed) {
        harness->crash_owners();
        const double initial_count = harness->get_counter("store_map_reads_total");
        expect_range(dataset, index, index + 1, seed);
        return harness->get_counter("store_map_reads_total") - initial_count;
    }
    // Removing a dataset that has blocks of its own starts a pass.
    void merge_all_runs(BranchId branch) {
        const VolumeDataset snapshot = catalog->take_snapshot(branch);
        const BranchId clone = catalog->clone_snapshot(snapshot);
        write_range(clone, 0, 100, 1);
        finish_background_work();
        catalog->remove_dataset({clone});
        catalog->remove_dataset(snapshot);
        finish_background_work();
    }

    std::optional<DatasetCatalog> catalog;

private:
    static Buffer make_block(uint64_t index, uint64_t seed) {
        return seed == 0 ? Buffer::allocate_zeroed(kBlockSize) : make_random_buffer(kBlockSize, seed << 32 | index);
    }
};

TEST_F(StoreSnapshotTest, ReportsSpaceOfEachDatasetAlsoAfterTakeover) {
    write_range(kBranch, 0, kBlockCount, 1);
    const VolumeDataset first = catalog->take_snapshot(kBranch);
    write_range(kBranch, 0, 100, 2);
    const VolumeDataset second = catalog->take_snapshot(kBranch);
    write_range(kBranch, 70, 200, 3);
    harness->apply_record(Operation::kZeroRange, kVolume, 350 * kBlockSize, 50 * kBlockSize);
    for (int round = 0; round < 2; ++round, harness->crash_owners()) {
        finish_background_work();
        EXPECT_EQ(count_exclusive_blocks(first), 100U);
        EXPECT_EQ(count_exclusive_blocks(second), 30U);
        EXPECT_EQ(get_store().get_status().snapshot_bytes, (100 + 130 + 50) * kStoredBlockSize);
        EXPECT_EQ(count_volume_blocks(kVolume), 350U);
    }

    catalog->remove_dataset(first);
    finish_background_work();
    EXPECT_EQ(count_exclusive_blocks(second), 180U);
    const BranchId clone = catalog->clone_snapshot(second);
    finish_background_work();
    EXPECT_EQ(count_exclusive_blocks(second), 0U);
    EXPECT_EQ(count_volume_blocks(to_number(clone)), kBlockCount);
}

TEST_F(StoreSnapshotTest, RemovalFreesSpaceInFullPool) {
    harness->pool_capacity = 3.4 * kBlockCount * kBlockSize;
    std::vector<VolumeDataset> snapshots;
    for (uint64_t seed = 1; seed <= 3; ++seed) {
        write_range(kBranch, 0, kBlockCount, seed);
        // Neither of the two has an exclusive block.
        snapshots.insert(snapshots.end(), {catalog->take_snapshot(kBranch), catalog->take_snapshot(kBranch)});
        finish_background_work();
    }
    ASSERT_TRUE(get_store().is_full());

    for (const VolumeDataset snapshot : std::span(snapshots).first(2)) catalog->remove_dataset(snapshot);
    harness->crash_owners();
    simulation.run_for(1min);
    EXPECT_FALSE(get_store().is_full());
    EXPECT_EQ(get_usage().released_bytes, 0U);
    EXPECT_LT(storage.get_stored_bytes(), 2.4 * kBlockCount * kBlockSize);
    EXPECT_EQ(harness->read_dataset(snapshots[0], 0, kBlockSize).status().code(), StatusCode::kNotFound);
    expect_range(snapshots[2], 0, kBlockCount, 2);
    expect_range({kBranch}, 0, kBlockCount, 3);
}

TEST_F(StoreSnapshotTest, RemovalCountsAsReleasedBeforeTheNextScan) {
    write_range(kBranch, 0, kBlockCount, 1);
    const VolumeDataset snapshot = catalog->take_snapshot(kBranch);
    write_range(kBranch, 0, kBlockCount, 2);
    finish_background_work();
    catalog->take_snapshot(kBranch);
    ASSERT_EQ(get_usage().released_bytes, 0U);

    const uint64_t live_bytes = get_usage().live_bytes;
    catalog->remove_dataset(snapshot);
    for (int count = 0; count < 10'000; ++count, simulation.run_for(1ms))
        ASSERT_LE(get_usage().live_bytes - get_usage().released_bytes, 0.6 * live_bytes) << "count=" << count;
    EXPECT_EQ(get_usage().released_bytes, 0U);
}

TEST_F(StoreSnapshotTest, CloneOutlivesItsSourceAndKeepsOnlyWhatItSees) {
    write_range(kBranch, 0, kBlockCount, 1);
    const VolumeDataset snapshot = catalog->take_snapshot(kBranch);
    const BranchId clone = catalog->clone_snapshot(snapshot);
    write_range(kBranch, 0, kBlockCount, 2);
    write_range(clone, 0, 100, 3);
    finish_background_work();
    catalog->remove_dataset(snapshot);
    catalog->remove_dataset({kBranch});
    finish_background_work();
    expect_range({clone}, 0, 100, 3);
    expect_range({clone}, 100, kBlockCount, 1);
    EXPECT_LT(get_usage().live_bytes, 1.02 * kBlockCount * kBlockSize);

    catalog->remove_dataset({clone});
    EXPECT_TRUE(simulation.run_until([this] { return storage.segments.empty(); }, 20s));
}

TEST_F(StoreSnapshotTest, KeepsMoreVersionsOfOneBlockThanFitInPage) {
    constexpr uint64_t kVersionCount = 2 * kMaxPageEntryCount + 1;
    std::vector<VolumeDataset> snapshots;
    for (uint64_t seed = 1; seed <= kVersionCount; ++seed) {
        harness->apply_record(Operation::kZeroRange, kVolume, 0, kBlockCount * kBlockSize);
        write_range(kBranch, 1, 2 + seed % 2, seed);
        snapshots.push_back(catalog->take_snapshot(kBranch));
    }
    merge_all_runs(kBranch);
    harness->crash_owners();
    for (uint64_t seed = 1; seed <= kVersionCount; ++seed) {
        expect_range(snapshots[seed - 1], 1, 2 + seed % 2, seed);
        expect_range(snapshots[seed - 1], 2 + seed % 2, 4, 0);
    }
    const auto changes = simulation.run_task(
        harness->get_executor(), get_store().get_changes(snapshots[1], snapshots[3], 0, kBlockCount * kBlockSize));
    const std::vector<AllocationExtent> expected{
        {kBlockSize, false}, {kBlockSize, true}, {(kBlockCount - 2) * kBlockSize, false}};
    EXPECT_EQ(changes.value(), expected);
    EXPECT_LT(harness->get_durable_state().checkpoint.state.size(), 200U);
}

TEST_F(StoreSnapshotTest, LookUpCostDoesNotGrowWithChainOfRollbacks) {
    write_range(kBranch, 0, kBlockCount, 1);
    BranchId branch = kBranch;
    for (uint64_t index = 1; index < kBlockCount; ++index) {
        const VolumeDataset snapshot = catalog->take_snapshot(branch);
        branch = catalog->clone_snapshot(snapshot);
        catalog->remove_dataset({snapshot.branch});
        catalog->remove_dataset(snapshot);
        write_range(branch, index, index + 1, 2);
    }
    merge_all_runs(branch);
    // A partition and a page, of the base run and of the run of relocated blocks.
    EXPECT_LE(count_map_reads({branch}, 0, 1), 4);
    expect_range({branch}, 1, kBlockCount, 2);
}

TEST_F(StoreSnapshotTest, RelocatedOldVersionDoesNotHideNewerOne) {
    write_range(kBranch, 0, kBlockCount, 1);
    harness->flush_records();
    for (uint64_t index = 1; index < kBlockCount; index += 2) {
        harness->apply_record(Operation::kZeroRange, kVolume, index * kBlockSize, kBlockSize);
    }
    const VolumeDataset snapshot = catalog->take_snapshot(kBranch);
    write_range(kBranch, 0, kBlockCount, 2);
    finish_background_work();
    ASSERT_GT(harness->get_counter("store_segment_bytes_total", {{"cause", "collection"}}), 0);
    expect_range({kBranch}, 0, kBlockCount, 2);
    for (uint64_t index = 0; index < kBlockCount; ++index) expect_range(snapshot, index, index + 1, 1 - index % 2);
}

TEST_F(StoreSnapshotTest, DamageIsAttributedToDatasetsThatSeeIt) {
    write_range(kBranch, 0, 30, 1);
    const VolumeDataset damaged_snapshot = catalog->take_snapshot(kBranch);
    harness->flush_records();
    const std::set<SegmentId> damaged_segments{storage.segments.begin()->first};
    const BranchId clone = catalog->clone_snapshot(damaged_snapshot);
    write_range(kBranch, 0, 30, 2);
    catalog->take_snapshot(kBranch);
    harness->flush_records();

    const ChunkReader reader{storage, {.array_id = 1}};
    const Result<ManifestState> state = decode_manifest_state(harness->get_durable_state().checkpoint.state);
    const RunList runs = simulation.run_task(load_runs(reader, state)).value();
    const AffectedDatasets datasets =
        simulation.run_task(find_datasets_in_segments(reader, runs, *harness->get_version_tree(), damaged_segments))
            .value();
    EXPECT_EQ(datasets.volumes, std::set{to_number(clone)});
    EXPECT_EQ(datasets.snapshots, std::set{damaged_snapshot});
}

TEST_F(StoreSnapshotTest, ForcedTakeoverPrunesNoVolumeOrCloneOfTheLostCatalog) {
    const VolumeDataset snapshot = catalog->take_snapshot(kBranch);
    DatasetCatalog older_catalog = *catalog;
    const BranchId clone = catalog->clone_snapshot(snapshot);
    write_range(clone, 0, kBlockCount, 1);
    write_range(BranchId{kVolume + 1}, 0, kBlockCount, 2);
    harness->flush_records();
    const std::shared_ptr<const VersionTree> lost_tree = harness->get_version_tree();
    older_catalog.force_takeover();
    write_range(kBranch, 0, kBlockCount, 3);
    finish_background_work();
    harness->set_version_tree(lost_tree);
    expect_range({clone}, 0, kBlockCount, 1);
    expect_range({BranchId{kVolume + 1}}, 0, kBlockCount, 2);
}

TEST_F(StoreSnapshotTest, DiscardOfTheWholeAddressRangeKeepsSnapshots) {
    write_range(kBranch, 0, kBlockCount, 1);
    const VolumeDataset snapshot = catalog->take_snapshot(kBranch);
    harness->apply_record(Operation::kZeroRange, kBranch, 0, kMaxAddressableVolumeSize);
    finish_background_work();
    expect_range(snapshot, 0, kBlockCount, 1);
}

TEST_F(StoreSnapshotTest, CapturedCheckpointHasTheDatasetsThatAreRemovedBeforeItsFlush) {
    storage.is_object_store_paused = true;
    write_range(kBranch, 0, 10 * kBlockCount, 1);  // More than the concurrent flushes take.
    const VolumeDataset snapshot = catalog->take_snapshot(kBranch);
    const BranchId clone = catalog->clone_snapshot(snapshot);
    write_range(clone, 0, kBlockCount, 2);
    const std::shared_ptr<const VersionTree> tree = harness->get_version_tree();
    std::optional<Checkpoint> checkpoint;
    DurableShardState& state = harness->get_durable_state();
    get_store().capture_checkpoint(state.get_last_sequence(),
                                   [&](const CapturedCheckpoint& capture) { checkpoint = capture.checkpoint; });
    catalog->remove_dataset({clone});
    storage.is_object_store_paused = false;
    ASSERT_TRUE(simulation.run_until([&] { return checkpoint.has_value(); }));
    state.copied_checkpoint = *checkpoint;
    harness->restore_from_bucket();
    harness->set_version_tree(tree);
    expect_range({clone}, 0, kBlockCount, 2);
}

TEST_F(StoreSnapshotTest, DropFreesTheBlocksOfDatasetsThatTheCatalogStillLists) {
    write_range(kBranch, 0, kBlockCount, 1);
    write_range(catalog->clone_snapshot(catalog->take_snapshot(kBranch)), 0, kBlockCount + 1, 2);
    harness->apply_record(Operation::kDropVolume, kBranch, 0, 0);
    EXPECT_TRUE(
        simulation.run_until([this] { return get_usage().unflushed_bytes == 0 && storage.segments.empty(); }, 1min));
}

TEST_F(StoreSnapshotTest, RelocatedOldVersionStaysHiddenAfterAPassAboveAnUnreadableBaseRun) {
    write_range(kBranch, 0, kBlockCount, 1);
    harness->flush_records();
    for (uint64_t index = 1; index < kBlockCount; index += 2) {
        harness->apply_record(Operation::kZeroRange, kVolume, index * kBlockSize, kBlockSize);
    }
    catalog->take_snapshot(kBranch);
    write_range(kBranch, 0, kBlockCount, 2);
    finish_background_work();
    const ManifestState state = decode_manifest_state(harness->get_durable_state().checkpoint.state).value();
    ASSERT_EQ(state.runs.size(), 2U);
    storage.hidden_segments = {state.runs.back().address.segment};
    harness->crash_owners();
    write_range(kBranch, kBlockCount, 2 * kBlockCount, 3);
    finish_background_work();
    storage.hidden_segments.clear();
    // The footer is loaded again before a pass merges all the runs.
    for (int count = 0; count < 10000 && !harness->read(kVolume, 0, kBlockSize).ok(); ++count) simulation.run_for(1ms);
    expect_range({kBranch}, 0, kBlockCount, 2);
}

}  // namespace
}  // namespace vdarray
