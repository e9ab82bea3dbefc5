// Writes to parts of blocks whose older contents are unreadable for a while.
#include "store/manifest.h"
#include "store/volume_damage.h"
#include "store_fixture.h"
#include "support/dataset_catalog.h"

namespace vdarray {
namespace {

constexpr uint64_t kBlockCount = 100;
constexpr uint64_t kDataSize = kBlockCount * kBlockSize;

class IncompleteBlocks : public StoreFixture {
protected:
    void fill_volume(StoreSettings settings = {}) {
        start_store(settings);
        for (uint64_t offset = 0; offset < kDataSize; offset += kBlockSize) write_bytes(offset, kBlockSize);
        harness->flush_records();
        for (const auto& [id, strips] : storage.segments) data_segments.insert(id);
        simulation.run_for(10s);
    }
    void write_bytes(uint64_t offset, size_t length) {
        const Buffer bytes = make_random_buffer(length, simulation.get_random().generate_uint64());
        std::ranges::copy(bytes, expected.begin() + offset);
        harness->write(kVolume, offset, bytes);
    }
    // Causes merges of tiers and collection passes.
    void flush_sector_writes() {
        SimulationRandom& random = simulation.get_random();
        for (size_t round = 0; round < 40; ++round) {
            const uint64_t discard_offset = random.generate_below(kBlockCount) * kBlockSize;
            harness->apply_record(Operation::kZeroRange, kVolume, discard_offset, kBlockSize);
            std::fill_n(expected.begin() + discard_offset, kBlockSize, 0);
            for (size_t count = 0; count < 20; ++count) {
                write_bytes(random.generate_below(expected.size() / kSectorSize) * kSectorSize, kSectorSize);
            }
            harness->flush_records();
        }
        simulation.run_for(1min);
    }
    void expect_contents() {
        const Result<Buffer> bytes = harness->read(kVolume, 0, expected.size());
        ASSERT_EQ(bytes.status(), Status());
        EXPECT_TRUE(std::ranges::equal(*bytes, expected));
    }
    RunList load_committed_runs() {
        const Result<ManifestState> state = decode_manifest_state(harness->get_durable_state().checkpoint.state);
        return simulation.run_task(harness->get_executor(), load_runs(reader, state)).value();
    }

    Bytes expected = Bytes(kDataSize + 10 * kBlockSize);
    std::set<SegmentId> data_segments;
    const ChunkReader reader{storage, {.array_id = 1}};
};

TEST_F(IncompleteBlocks, AreReadableOnceTheirSegmentsArePutBack) {
    fill_volume({.collection_step_size = kBlockSize});
    auto removed_segments = std::exchange(storage.segments, {});
    const double pass_count = harness->get_counter("store_collection_passes_total");
    flush_sector_writes();
    EXPECT_GT(harness->get_counter("store_collection_passes_total"), pass_count);
    storage.segments.merge(removed_segments);
    harness->crash_owners();
    expect_contents();
    flush_sector_writes();
    expect_contents();
    for (const RunPointer& run : load_committed_runs()) EXPECT_TRUE(run->footer.incomplete_blocks.empty());
}

TEST_F(IncompleteBlocks, AreReadableOnceTheBlockMapIsPutBack) {
    fill_volume({.map_cache_size = kKiB});
    auto removed_segments = std::exchange(storage.segments, {});
    flush_sector_writes();
    storage.segments.merge(removed_segments);
    expect_contents();
    simulation.run_for(5min);
    expect_contents();
}

TEST_F(IncompleteBlocks, AreFlushedWhileTheirOlderContentsAreUnreachable) {
    fill_volume();
    storage.unreachable_segments = data_segments;
    flush_sector_writes();
    EXPECT_EQ(get_usage().unflushed_bytes, 0U);
    storage.unreachable_segments.clear();
    expect_contents();
}

TEST_F(IncompleteBlocks, AreFlushedWhileTheirOlderContentsAreSlowToRead) {
    constexpr size_t kSlowBlockCount = 3200;
    expected.resize(kSlowBlockCount * kBlockSize);
    start_store({.strip_size = 8 * kMiB, .write_buffer_size = 256 * kMiB});
    for (uint64_t offset = 0; offset < expected.size(); offset += 64 * kKiB) write_bytes(offset, 64 * kKiB);
    harness->flush_records();
    const LatencyModel usual_latency = std::exchange(storage.read_latency, {500ms, 500ms});
    for (uint64_t offset = 0; offset < expected.size(); offset += kBlockSize) write_bytes(offset, kSectorSize);
    const Instant start_time = harness->get_executor().get_time();
    harness->flush_records();
    EXPECT_LT(harness->get_executor().get_time() - start_time, 10s);
    storage.read_latency = usual_latency;
    expect_contents();
}

TEST_F(IncompleteBlocks, AreNotCausedByAnUncachedMap) {
    constexpr size_t kFilledBlockCount = 20'000;
    expected.resize(kFilledBlockCount * kBlockSize);
    start_store({.strip_size = 8 * kMiB, .write_buffer_size = 512 * kMiB, .map_cache_size = 4 * kKiB});
    storage.read_latency = {1ms, 1ms};
    for (uint64_t offset = 0; offset < expected.size(); offset += 64 * kKiB) write_bytes(offset, 64 * kKiB);
    harness->flush_records();
    for (size_t index = 0; index < kFilledBlockCount; ++index)
        write_bytes(index * 7919 % kFilledBlockCount * kBlockSize, kSectorSize);
    harness->flush_records();
    for (const RunPointer& run : load_committed_runs()) EXPECT_EQ(run->footer.incomplete_blocks.size(), 0);
    expect_contents();
}

// One attempt can miss a strip that moves between a local disk and the bucket.
TEST_F(IncompleteBlocks, TwoFalseAbsencesFailNoRead) {
    fill_volume();
    storage.false_absence_count = 2;
    EXPECT_EQ(harness->read(kVolume, 0, kBlockSize).status(), Status());
    EXPECT_EQ(storage.false_absence_count, 0U);
}

TEST_F(IncompleteBlocks, TwoFalseAbsencesDuringATakeoverFailNoRead) {
    fill_volume();
    harness->crash_owners();
    storage.false_absence_count = 2;
    expect_contents();
    EXPECT_EQ(storage.false_absence_count, 0U);
}

TEST_F(IncompleteBlocks, StopFillingThePoolOnceTheyAreReadable) {
    fill_volume();
    storage.hidden_segments = data_segments;
    for (uint64_t offset = 0; offset < kDataSize; offset += kBlockSize) write_bytes(offset, kSectorSize);
    harness->flush_records();
    harness->pool_capacity = 2.3 * kDataSize;
    simulation.run_for(1min);
    ASSERT_TRUE(get_store().is_full());
    storage.hidden_segments.clear();
    EXPECT_TRUE(simulation.run_until([this] { return !get_store().is_full(); }, 20s));
    expect_contents();
}

TEST_F(IncompleteBlocks, KeepTheirVolumeNamedAsAUserOfTheLostSegments) {
    fill_volume();
    for (const SegmentId& id : data_segments) storage.segments.erase(id);
    for (uint64_t offset = 0; offset < kDataSize; offset += kBlockSize) write_bytes(offset, kSectorSize);
    harness->write(kVolume + 1, 0, make_random_buffer(kSectorSize, 1));
    harness->flush_records();
    simulation.run_for(1min);
    const RunList runs = load_committed_runs();
    EXPECT_EQ(simulation
                  .run_task(harness->get_executor(),
                            find_datasets_in_segments(reader, runs, *harness->get_version_tree(), data_segments))
                  ->volumes,
              std::set{kVolume});
}

TEST_F(IncompleteBlocks, ReadOfAnUnreachableSegmentEndsOnceTheMapOmitsIt) {
    fill_volume();
    storage.unreachable_segments = data_segments;
    TaskScope scope(harness->get_executor());
    auto read = start_task(scope, get_store().read({kBranch}, 0, kBlockSize));
    simulation.run_for(1min);
    ASSERT_FALSE(read.is_ready());
    write_block(0);
    harness->flush_records();
    EXPECT_TRUE(simulation.run_until([&] { return read.is_ready(); }, 10s));
}

TEST_F(IncompleteBlocks, TakeTheirSectorsOnlyFromTheirOwnAncestors) {
    fill_volume();
    DatasetCatalog catalog(*harness, kVolume);
    storage.hidden_segments = data_segments;
    std::map<VolumeDataset, Bytes> contents;
    write_bytes(0, kSectorSize);
    const VolumeDataset removed_snapshot = catalog.take_snapshot(kBranch);
    write_bytes(kSectorSize, kSectorSize);
    const VolumeDataset snapshot = catalog.take_snapshot(kBranch);
    const BranchId clone = catalog.clone_snapshot(snapshot);
    contents[snapshot] = contents[{clone}] = expected;
    const Buffer sector = make_random_buffer(kSectorSize, 1);
    harness->write(clone, 2 * kSectorSize, sector);
    std::ranges::copy(sector, contents[{clone}].begin() + 2 * kSectorSize);
    write_bytes(3 * kSectorSize, kSectorSize);
    catalog.remove_dataset(removed_snapshot);
    // The first pass cannot read the oldest chunk, and the second completes the blocks.
    for (const bool is_completed : {false, true}) {
        for (uint64_t index = 1; index < kBlockCount / 2; ++index) write_bytes(index * kBlockSize, kBlockSize);
        contents[{kBranch}] = expected;
        simulation.run_for(5min);
        storage.hidden_segments.clear();
        EXPECT_EQ(load_committed_runs().back()->footer.incomplete_blocks.empty(), is_completed);
        for (const auto& [dataset, bytes] : contents)
            EXPECT_TRUE(std::ranges::equal(harness->read_dataset(dataset, 0, bytes.size()).value(), bytes));
    }
}

}  // namespace
}  // namespace vdarray
