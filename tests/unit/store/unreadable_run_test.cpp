// Flush and collection above a run whose pages or footer are unreadable.
#include "store/manifest.h"
#include "store_fixture.h"

namespace vdarray {
namespace {

constexpr uint64_t kBlockCount = 1000;
constexpr uint64_t kDataSize = kBlockCount * kBlockSize;

// The parameter is store.collection_step_size.
class UnreadableRun : public StoreFixture, public testing::WithParamInterface<uint64_t> {
protected:
    void SetUp() override {
        start_store({.map_cache_size = 16 * kKiB, .collection_step_size = GetParam()});
        storage.object_latency = {1ms, 5ms};
        storage.read_latency = {50us, 500us};
        harness->pool_capacity = 2 * kDataSize;
        write_blocks(0, kBlockCount);
        harness->flush_records();
        simulation.run_for(10s);
        map_segment = storage.segments.extract(std::prev(storage.segments.end()));
    }
    void expect_overwrites_within_capacity() {
        write_blocks(0, kBlockCount / 2);
        overwrite_blocks(kBlockCount / 2, 5 * kBlockCount);
        discard_blocks(0, 10);
        harness->flush_records();
        EXPECT_LE(get_usage().stored_bytes, harness->pool_capacity);  // Orphans remain until every footer is loaded.
        expect_blocks(0, kBlockCount / 2);
        EXPECT_EQ(read_block(kBlockCount - 1).status().code(), StatusCode::kDataLoss);
    }
    void expect_recovery() {
        storage.segments.insert(std::move(map_segment));
        simulation.run_for(5min);
        expect_blocks(0, kBlockCount);
        EXPECT_LT(get_usage().live_bytes, 1.05 * kDataSize);
        EXPECT_EQ(get_usage().stored_bytes, storage.get_stored_bytes());
    }

    decltype(FakeSegmentStorage::segments)::node_type map_segment;
};

TEST_P(UnreadableRun, CollectionContinuesAboveUnreadablePages) {
    expect_overwrites_within_capacity();
    expect_recovery();
}

TEST_P(UnreadableRun, FlushAndCollectionContinueAboveAnUnreadableFooter) {
    for (int count = 0; count < 3; ++count) {
        harness->crash_owners();
        expect_overwrites_within_capacity();
        EXPECT_TRUE(get_store().get_status().redundancy.may_affect_all_volumes);
    }
    expect_recovery();
}

TEST_P(UnreadableRun, DroppingTheVolumeOfUnreadablePagesFreesItsSpace) {
    harness->apply_record(Operation::kDropVolume, kVolume, 0, 0);
    EXPECT_TRUE(simulation.run_until([this] { return storage.segments.empty(); }, 5min));
}

TEST_P(UnreadableRun, RunsBelowAnUnreadableFooterAreReleasedOnlyWithTheirLastVolume) {
    harness->crash_owners();
    harness->apply_record(Operation::kDropVolume, kVolume + 1, 0, 0);
    discard_blocks(0, kBlockCount - 1);
    harness->flush_records();
    simulation.run_for(1min);
    storage.segments.insert(std::move(map_segment));
    simulation.run_for(1min);
    expect_blocks(0, kBlockCount);

    storage.segments.erase(std::prev(storage.segments.end()));
    harness->crash_owners();
    harness->apply_record(Operation::kDropVolume, kVolume, 0, 0);
    EXPECT_TRUE(
        simulation.run_until([this] { return storage.segments.empty() && get_usage().stored_bytes == 0; }, 5min));
    EXPECT_FALSE(get_store().get_status().redundancy.may_affect_all_volumes);
}

// Expected failure: no segment should remain. See journal/data-without-a-volume.md.
TEST_P(UnreadableRun, ExpectedFailureRunsOfOver256VolumesAreReleasedWithTheirLastVolume) {
    constexpr VolumeId kVolumeCount = 257;
    storage.segments.insert(std::move(map_segment));
    for (VolumeId id = 1; id <= kVolumeCount; ++id) harness->write(id, 0, get_expected_block(0));
    harness->flush_records();
    simulation.run_for(10s);
    storage.segments.erase(std::prev(storage.segments.end()));
    harness->crash_owners();
    for (VolumeId id = 1; id <= kVolumeCount; ++id) harness->apply_record(Operation::kDropVolume, id, 0, 0);
    EXPECT_FALSE(simulation.run_until([this] { return storage.segments.empty(); }, 5min));
}

// Expected failure, likewise. A checkpoint of format version 2 has no index of the volumes.
TEST_P(UnreadableRun, ExpectedFailureRunsBelowAFooterLostBeforeTheUpgradeAreReleasedWithTheirLastVolume) {
    Bytes& encoded_state = harness->get_durable_state().checkpoint.state;
    ManifestState state = decode_manifest_state(encoded_state).value();
    ASSERT_TRUE(state.volumes);
    state.volumes = ManifestState().volumes;
    encoded_state = encode_manifest_state(state);
    harness->crash_owners();
    harness->apply_record(Operation::kDropVolume, kVolume, 0, 0);
    EXPECT_FALSE(simulation.run_until([this] { return storage.segments.empty(); }, 5min));
}

TEST_P(UnreadableRun, PassAboveItKeepsTombstones) {
    discard_blocks(kBlockCount / 2, kBlockCount - 1);
    expect_overwrites_within_capacity();
    expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(StepSizes, UnreadableRun, testing::Values(50 * kBlockSize, kGiB));

}  // namespace
}  // namespace vdarray
