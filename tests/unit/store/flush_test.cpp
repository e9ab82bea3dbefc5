// The write buffer, flush, replay and reads.
#include <numeric>

#include "store/write_throttle.h"
#include "store_fixture.h"

namespace vdarray {
namespace {

using Flush = StoreFixture;
using Replay = StoreFixture;
using Reads = StoreFixture;

TEST_F(Flush, FillsSegmentsWithoutSpilling) {
    for (const uint64_t strip_size : {16 * kKiB, 100 * kKiB, 1 * kMiB}) {
        Simulation isolated_simulation;
        FakeSegmentStorage isolated_storage(isolated_simulation.get_random());
        StoreHarness shard(isolated_simulation, isolated_storage,
                           {.strip_size = strip_size, .write_buffer_size = kGiB});
        for (size_t index = 0; index < 3 * get_segment_block_capacity(strip_size); ++index) {
            const uint64_t block_index = isolated_simulation.get_random().generate_below(1U << 26);
            shard.write(1 + index % 50, block_index * kBlockSize, make_random_buffer(kBlockSize, index));
        }
        isolated_simulation.run_for(1500ms);
        EXPECT_EQ(shard.get_durable_state().unflushed_records.size(), 0U);
        EXPECT_EQ(shard.get_counter("store_segments_total", {{"cause", "flush"}}), 3);
        EXPECT_GT(isolated_storage.get_stored_bytes(), 3 * kNarrowDataStripCount * (strip_size - 2 * kBlockSize));
    }
}

TEST_F(Flush, StartsWhenALowLimitThrottlesAMemtableThatIsNotFull) {
    start_store({.strip_size = kMiB, .write_buffer_size = 4 * kMiB});
    harness->pool_space = PoolSpace::make({{kGiB}}, {});
    harness->pool_space->write_buffer_scale = 0.25;
    simulation.run_for(1s);
    write_blocks(0, 280);
    ASSERT_EQ(get_store().get_backpressure(), 1);
    EXPECT_TRUE(simulation.run_until([this] { return get_store().get_backpressure() == 0; }, 3s));
}

TEST_F(Flush, FillsSegmentsWithCompressibleData) {
    start_store({.strip_size = 256 * kKiB, .write_buffer_size = kGiB});
    for (size_t index = 0; index < 20 * segment_block_count; ++index) {
        const Buffer block = make_random_buffer(kBlockSize, index);
        std::fill(block.begin() + kBlockSize / 2, block.end(), 0);
        harness->write(kVolume, index * kBlockSize, block);
        simulation.run_for(1ms);
    }
    harness->flush_records();
    EXPECT_LE(harness->get_counter("store_segments_total", {{"cause", "flush"}}), 13);
}

TEST_F(Flush, WaitsForFlushAge) {
    start_store({.flush_age = 10s});
    write_block(0);
    simulation.run_for(9s);
    EXPECT_TRUE(storage.segments.empty());
    EXPECT_EQ(get_store().get_status().oldest_unflushed_age, 9s);
    simulation.run_for(3s);
    EXPECT_EQ(get_usage().unflushed_bytes, 0U);
}

TEST_F(Flush, TrimsTheLogUnderOverwritesOfOneBlock) {
    start_store();
    overwrite_blocks(1, 3000);
    EXPECT_GT(harness->get_durable_state().checkpoint.flushed_sequence, 1500U);
    EXPECT_GT(harness->get_counter("store_absorbed_bytes_total"), 0.9 * harness->get_counter("store_user_bytes_total"));
}

TEST_F(Flush, StallsWritesThatOutrunIt) {
    start_store({.strip_size = kMiB, .write_buffer_size = kMiB});
    storage.is_object_store_paused = true;
    write_blocks(0, 128);
    EXPECT_EQ(get_store().get_backpressure(), 0);
    write_blocks(128, 224);
    EXPECT_GT(get_store().get_backpressure(), 0);
    EXPECT_LT(get_store().get_backpressure(), 1);
    write_blocks(224, 256);
    simulation.run_for(WriteCache::kFlushStallTimeout - 1ms);
    EXPECT_EQ(get_store().get_backpressure(), 1);
    storage.is_object_store_paused = false;
    EXPECT_TRUE(simulation.run_until([this] { return get_store().get_backpressure() == 0; }, 5s));
}

TEST_F(Flush, CheckpointCoversOnlyTheUploadedPrefixInEveryCompletionOrder) {
    start_store();
    storage.object_latency = {10ms, 20ms};
    std::array<size_t, 4> order{0, 1, 2, 3};
    const uint64_t block_count = order.size() * segment_block_count;
    const Sequence& flushed_sequence = harness->get_durable_state().checkpoint.flushed_sequence;
    const auto crash_after_uploads = [&](size_t upload_count) {
        SCOPED_TRACE(fmt::format("order={} upload_count={}", testing::PrintToString(order), upload_count));
        const Sequence initial_sequence = flushed_sequence;
        storage.are_new_writes_held = true;
        for (uint64_t begin = 0; begin < block_count; begin += segment_block_count) {
            write_blocks(begin, begin + segment_block_count);
            simulation.run_for(1s);  // Concurrent jobs would allocate their segment ids in any order.
        }
        storage.are_new_writes_held = false;
        const std::vector<SegmentId> segments(storage.held_writes.begin(), storage.held_writes.end());
        ASSERT_EQ(segments.size(), order.size());
        for (const size_t index : std::span(order).first(upload_count)) {
            storage.held_writes.erase(segments[index]);
            simulation.run_for(1s);
            const size_t prefix_length = std::ranges::find_first_of(segments, storage.held_writes) - segments.begin();
            ASSERT_EQ(flushed_sequence, initial_sequence + prefix_length * segment_block_count);
        }
        harness->crash_owners();
        expect_blocks(0, block_count);
        storage.held_writes.clear();
        harness->flush_records();  // FakeStoreLog aborts if a checkpoint regresses.
        simulation.run_for(1min);
        expect_blocks(0, block_count);
    };
    do {
        for (size_t count = 1; count <= order.size(); ++count) ASSERT_NO_FATAL_FAILURE(crash_after_uploads(count));
    } while (std::ranges::next_permutation(order).found);
}

TEST(WriteBufferScale, LendsUnusedMemoryAndKeepsTheTotalBounded) {
    std::vector<double> fills(16, 0.1);
    fills[0] = 3;
    EXPECT_EQ(compute_write_buffer_scale(fills), 4);
    // Without flush, all the shards grow until they reach the limit.
    for (int heartbeat = 0; heartbeat < 20; ++heartbeat) {
        const double scale = compute_write_buffer_scale(fills);
        for (double& fill : fills) fill = std::max(fill, std::min(scale, 1.5 * fill));
        ASSERT_LE(std::reduce(fills.begin(), fills.end()), fills.size());
    }
    EXPECT_GT(fills[1], 0.7);
    EXPECT_EQ(compute_write_buffer_scale(std::vector(16, 0.7)), 1);
}

TEST(WriteBufferScale, LendsMostOfTheMemoryToTheOnlyActiveShard) {
    std::vector<double> fills(16, 0);
    fills[0] = 8;
    EXPECT_GE(compute_write_buffer_scale(fills), 12);
}

TEST_F(Flush, BorrowsWriteBufferMemory) {
    start_store({.strip_size = kMiB, .write_buffer_size = kMiB});
    storage.is_object_store_paused = true;
    write_blocks(0, 256);
    EXPECT_EQ(get_store().get_backpressure(), 1);
    get_store().set_pool_space({.capacity_bytes = kGiB, .write_buffer_scale = 2});
    EXPECT_EQ(get_store().get_backpressure(), 0);
    get_store().set_pool_space({.capacity_bytes = kGiB, .write_buffer_scale = 0.5});
    EXPECT_GT(get_store().get_backpressure(), 0);
    EXPECT_LT(get_store().get_backpressure(), 1);
}

TEST_F(Flush, BackloggedShardReturnsBorrowedMemory) {
    start_store({.write_buffer_size = 4 * kMiB});
    const auto write_at_scale = [this](double scale, uint64_t first_index) {
        harness->pool_space = {.capacity_bytes = kGiB, .write_buffer_scale = scale};
        get_store().set_pool_space(*harness->pool_space);
        for (uint64_t index = first_index; index < first_index + 8192; ++index) {
            while (get_store().get_backpressure() > 0.6) simulation.run_for(100us);
            write_block(index);
        }
        return get_store().get_status().write_buffer_fill;
    };
    EXPECT_GT(write_at_scale(4, 0), 2);
    EXPECT_LE(write_at_scale(1, 8192), 1);
}

TEST_F(Flush, SlowsDownButContinuesWhileThePoolHasNoFreeSpace) {
    start_store({.write_buffer_size = 16 * kMiB});
    harness->pool_space = {.capacity_bytes = kGiB, .usage = {.stored_bytes = kGiB, .live_bytes = kGiB / 2}};
    simulation.run_for(1s);
    write_blocks(0, 20 * segment_block_count);
    simulation.run_for(5s);
    EXPECT_LE(harness->get_counter("store_segments_total", {{"cause", "flush"}}), 2);
    EXPECT_EQ(get_store().get_backpressure(), 0);
    harness->flush_records();
}

TEST_F(Flush, StopsWithoutDelayingWritesWhileAnOutageOverfillsThePool) {
    start_store({.write_buffer_size = 16 * kMiB});
    harness->pool_space = {.capacity_bytes = kGiB, .usage = {.stored_bytes = kGiB * 11 / 10, .live_bytes = kGiB / 2}};
    simulation.run_for(1s);
    EXPECT_EQ(get_store().get_backpressure(), 1);
    harness->pool_space->is_bucket_lost = true;
    simulation.run_for(1s);
    write_blocks(0, 20 * segment_block_count);
    simulation.run_for(30s);
    EXPECT_EQ(harness->get_counter("store_segments_total", {{"cause", "flush"}}), 0);
    EXPECT_EQ(get_store().get_backpressure(), 0);
    harness->pool_space->is_bucket_lost = false;
    harness->flush_records();
}

TEST_F(Flush, MergesPartialBlocksWithFewReadsAndLosesOnlyAnUnreadableOne) {
    constexpr uint64_t kBlockCount = 200;
    start_store({.strip_size = kMiB});
    write_blocks(0, kBlockCount);
    harness->flush_records();
    const auto rewrite_first_sectors = [&] {
        for (uint64_t index = 0; index < kBlockCount; ++index) {
            harness->write(kVolume, index * kBlockSize, get_expected_block(index).get_slice(0, kSectorSize));
        }
        harness->flush_records();
    };
    storage.read_count = 0;
    rewrite_first_sectors();
    EXPECT_LE(storage.read_count, kNarrowDataStripCount);

    write_block(0);
    harness->flush_records();
    ASSERT_EQ(storage.corrupt_bytes(logged_payloads.at(0)), 1U);
    rewrite_first_sectors();
    EXPECT_EQ(read_block(0).status().code(), StatusCode::kDataLoss);
    expect_blocks(1, kBlockCount);
}

TEST_F(Flush, KeepsTheNewSectorsOfAnUnreadableBlock) {
    start_store();
    write_blocks(0, 2);
    harness->flush_records();
    ASSERT_EQ(storage.corrupt_bytes(logged_payloads.at(0)), 1U);
    const Buffer sector = make_random_buffer(kSectorSize, 1);
    for (const uint64_t offset : {0U, kSectorSize}) {
        harness->write(kVolume, offset, sector);
        harness->flush_records();
    }
    for (const uint64_t offset : {0U, kSectorSize}) {
        EXPECT_TRUE(std::ranges::equal(harness->read(kVolume, offset, kSectorSize).value(), sector));
    }
    EXPECT_EQ(read_block(0).status().code(), StatusCode::kDataLoss);
    write_block(0);
    expect_blocks(0, 2);
}

TEST_F(Replay, NeedsNeitherManifestNorObjectStore) {
    start_store({.write_buffer_size = 20 * kMiB});
    write_block(5000);
    harness->flush_records();
    storage.is_object_store_paused = storage.are_reads_paused = true;
    write_blocks(0, 3000);
    harness->crash_owners();
    EXPECT_GT(get_store().get_status().replay_remaining_bytes, 0U);
    write_block(10);
    expect_blocks(2990, 3000);
    EXPECT_TRUE(simulation.run_until([this] { return get_store().get_status().replay_remaining_bytes == 0; }));
    expect_blocks(0, 3000);
}

TEST_F(Replay, AdmitsWritesWhileALargeBacklogDrains) {
    start_store({.write_buffer_size = 4 * kMiB});
    storage.object_latency = {50ms, 100ms};
    storage.is_object_store_paused = true;
    write_blocks(0, 10000);
    harness->crash_owners();
    storage.is_object_store_paused = false;
    for (size_t count = 0; count < 3000; ++count) {
        ASSERT_EQ(get_store().get_backpressure(), 0);
        overwrite_blocks(10000, 1);
    }
    harness->flush_records();
    expect_blocks(0, 10000);
}

TEST_F(Reads, FindFreshRunsWithoutReadingThemBack) {
    start_store();
    overwrite_blocks(1000, 3000);
    harness->flush_records();
    expect_blocks(0, 1000);
    EXPECT_EQ(harness->get_counter("store_map_reads_total"), 0);
}

TEST_F(Reads, FindMostDatabasePagesInOneStripThatIsHardlyPadded) {
    constexpr size_t kBlocksPerPage = 4;
    constexpr size_t kPageCount = 250;
    start_store({.strip_size = kMiB, .write_buffer_size = 64 * kMiB});
    write_blocks(0, kPageCount * kBlocksPerPage);
    harness->flush_records();
    EXPECT_LT(storage.get_stored_bytes(), 1.03 * kPageCount * kBlocksPerPage * kBlockSize);
    storage.read_count = 0;
    for (size_t page = 0; page < kPageCount; ++page) {
        ASSERT_TRUE(harness->read(kVolume, page * kBlocksPerPage * kBlockSize, kBlocksPerPage * kBlockSize).ok());
    }
    EXPECT_LT(storage.read_count, 1.05 * kPageCount);
}

TEST_F(Reads, PageThroughASmallCacheAndASplitFooter) {
    constexpr uint64_t kBlockCount = 20000;  // Over 1,000 segments, whose table exceeds a strip.
    start_store({.strip_size = 16 * kKiB, .map_cache_size = 16 * kKiB});
    write_blocks(0, kBlockCount);
    harness->flush_records();
    simulation.run_for(20s);
    harness->crash_owners();
    expect_blocks(0, kBlockCount);
    const double first_read_count = harness->get_counter("store_map_reads_total");
    EXPECT_LT(first_read_count, kBlockCount / 100);
    expect_blocks(0, kBlockCount);
    EXPECT_GT(harness->get_counter("store_map_reads_total"), first_read_count) << "the cache exceeds its size";
    EXPECT_EQ(get_usage().stored_bytes, storage.get_stored_bytes());
}

TEST_F(Reads, ReportExactAllocationAcrossTenTerabytes) {
    constexpr uint64_t kBlockCount = 10'000'000'000'000 / kBlockSize;
    start_store();
    write_blocks(0, 4);
    write_block(kBlockCount - 1);
    harness->flush_records();
    discard_blocks(2, kBlockCount);
    write_block(1000);
    const std::vector<AllocationExtent> expected{{2 * kBlockSize, true},
                                                 {998 * kBlockSize, false},
                                                 {kBlockSize, true},
                                                 {(kBlockCount - 1001) * kBlockSize, false}};
    for (int round = 0; round < 2; ++round) {
        auto query = get_store().get_allocation({kBranch}, 0, kBlockCount * kBlockSize);
        EXPECT_EQ(simulation.run_task(harness->get_executor(), std::move(query)).value(), expected);
        expect_blocks(kBlockCount - 1, kBlockCount);
        harness->flush_records();
    }
}

TEST_F(Reads, AddressTheLastBlockOfTheLastVolume) {
    start_store();
    const Buffer block = make_random_buffer(kBlockSize, 1);
    for (const VolumeId volume : {1U, kMaxAddressableVolumeId}) {
        harness->write(volume, kMaxAddressableVolumeSize - kBlockSize, block);
    }
    harness->apply_record(Operation::kDropVolume, 2, 0, 0);
    harness->flush_records();
    for (const VolumeId volume : {1U, kMaxAddressableVolumeId}) {
        const Result<Buffer> result = harness->read(volume, kMaxAddressableVolumeSize - kBlockSize, kBlockSize);
        EXPECT_TRUE(std::ranges::equal(result.value(), block));
    }
}

TEST_F(Reads, FailOnAnUnknownFormatVersion) {
    start_store();
    write_block(0);
    harness->flush_records();
    ++harness->get_durable_state().checkpoint.state.front();
    harness->crash_owners();
    EXPECT_EQ(read_block(0).status().code(), StatusCode::kDataLoss);
    simulation.run_for(1min);
    EXPECT_EQ(storage.segments.size(), 1U);
}

}  // namespace
}  // namespace vdarray
