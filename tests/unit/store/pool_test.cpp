// Placement of segments on drive groups, rebalancing, and space accounting.
#include "store/segment_placement.h"
#include "store_fixture.h"

namespace vdarray {
namespace {

constexpr uint64_t kBlockCount = 12000;
constexpr uint64_t kDataSize = kBlockCount * kBlockSize;

class Pool : public StoreFixture {
protected:
    void start_pool(std::vector<DriveGroupCapacity> drive_groups) {
        start_store();
        storage.object_latency = {10ms, 50ms};
        storage.read_latency = {50us, 500us};
        harness->drive_groups = std::move(drive_groups);
        simulation.run_for(200ms);
    }
    void fill_blocks(uint64_t begin, uint64_t end) {
        for (uint64_t index = begin; index < end; ++index) {
            write_block(index);
            simulation.run_for(1ms);
        }
        harness->flush_records();
    }
    // From the stored segments, independently of the store's accounting.
    PoolSpace measure_pool() const {
        SpaceUsage usage;
        for (const auto& [id, strips] : storage.segments) {
            usage.drive_group_bytes.add_segment_bytes(ShardAddress().get_drive_groups(id),
                                                      strips.size() * strips[0].size());
        }
        return PoolSpace::make(harness->drive_groups, usage, harness->segment_width);
    }
    VolumeUsage get_volume_usage(VolumeId volume) {
        return find_volume_usage(get_store().get_status().volumes, volume);
    }
    double get_relocated_bytes() {
        return harness->get_counter("store_segment_bytes_total", {{"cause", "collection"}});
    }
};

TEST_F(Pool, OneVolumeFillsUnequalDriveGroupsEvenly) {
    start_pool({{kDataSize / 4}, {kDataSize / 3}, {kDataSize * 2 / 3}});
    fill_blocks(0, kBlockCount);
    EXPECT_LT(get_fill_spread(measure_pool()), 0.03);
    overwrite_blocks(kBlockCount, kBlockCount);
    EXPECT_FALSE(get_store().is_full());
    harness->flush_records();
    simulation.run_for(1min);
    EXPECT_LT(get_fill_spread(measure_pool()), 0.03);
    expect_blocks(0, kBlockCount);

    storage.are_reads_paused = true;
    harness->crash_owners();
    simulation.run_for(1ms);
    EXPECT_EQ(get_usage().drive_group_bytes.sizes, measure_pool().usage.drive_group_bytes.sizes);
}

TEST_F(Pool, DoesNotOvercorrectWhileTheReportedFillsAreStale) {
    start_pool({{kDataSize}, {kDataSize}});
    SpaceUsage usage;
    usage.drive_group_bytes.add_bytes(0, kDataSize / 100);
    harness->pool_space = PoolSpace::make(harness->drive_groups, usage);
    simulation.run_for(200ms);
    fill_blocks(0, kBlockCount / 2);
    EXPECT_LT(get_fill_spread(measure_pool()), 0.01);
}

TEST(SegmentAllocatorTest, UnequalShardsMostlyUseTheDriveGroupsOfTheirLogsAndFillThemEvenly) {
    constexpr size_t kSegmentCount = 10000;
    const std::vector<DriveGroupCapacity> drive_groups{{kSegmentCount * kMiB}, {kSegmentCount * kMiB}};
    std::array<SegmentAllocator, 2> allocators{SegmentAllocator(Epoch{1}, 0, kMiB / kNarrowDataStripCount),
                                               SegmentAllocator(Epoch{1}, 1, kMiB / kNarrowDataStripCount)};
    SpaceUsage usage;
    size_t local_count = 0;
    for (size_t index = 0; index < kSegmentCount; ++index) {
        const size_t log_drive_group = index % 5 < 3 ? 0 : 1;
        allocators[log_drive_group].set_pool_space(PoolSpace::make(drive_groups, usage));
        const size_t drive_group =
            get_segment_drive_group(0, allocators[log_drive_group].allocate_id(Placement::kProportional), 1);
        usage.drive_group_bytes.add_bytes(drive_group, kMiB);
        local_count += drive_group == log_drive_group;
    }
    EXPECT_GT(local_count, 0.8 * kSegmentCount);
    EXPECT_LT(get_fill_spread(PoolSpace::make(drive_groups, usage)), 0.01);
}

TEST(SegmentAllocatorTest, BurstBetweenTwoReportsFillsTheDriveGroupsEvenly) {
    const std::vector<DriveGroupCapacity> drive_groups{{kGiB}, {kGiB}};
    SegmentAllocator allocator(Epoch{1}, 0, kMiB / kNarrowDataStripCount);
    SpaceUsage usage;
    allocator.set_pool_space(PoolSpace::make(drive_groups, usage));
    for (size_t index = 0; index < 500; ++index) {
        usage.drive_group_bytes.add_bytes(
            get_segment_drive_group(0, allocator.allocate_id(Placement::kProportional), 1), kMiB);
    }
    EXPECT_LT(get_fill_spread(PoolSpace::make(drive_groups, usage)), 0.015);
}

TEST_F(Pool, SpreadsDataToANewDriveGroupAndThenStops) {
    start_pool({{kDataSize}, {kDataSize}});
    fill_blocks(0, kBlockCount);
    harness->drive_groups.push_back({kDataSize});
    simulation.run_for(200ms);
    EXPECT_NEAR(get_usage().rebalance_remaining_bytes, kDataSize / 3.0, 0.02 * kDataSize);
    simulation.run_for(5s);
    harness->crash_owners();
    simulation.run_for(1min);
    EXPECT_EQ(get_usage().rebalance_remaining_bytes, 0U);
    EXPECT_LT(get_fill_spread(measure_pool()), 0.02);
    const double relocated_bytes = get_relocated_bytes();
    EXPECT_LT(relocated_bytes, 0.36 * kDataSize);
    simulation.run_for(10min);
    EXPECT_EQ(get_relocated_bytes(), relocated_bytes);
    expect_blocks(0, kBlockCount);
}

TEST_F(Pool, SpreadsDataToANewDriveGroupUnderLoad) {
    start_pool({{kDataSize * 2 / 3}, {kDataSize * 2 / 3}});
    fill_blocks(0, kBlockCount);
    harness->drive_groups.push_back({kDataSize * 2 / 3});
    overwrite_blocks(kBlockCount / 10, 40000);
    // A segment is 0.5% of a drive group, and each pass frees 64 of them.
    double spread_sum = 0;
    bool is_deleting = false;
    for (int second = 0; second < 20; ++second) {
        const double previous_spread = get_fill_spread(measure_pool());
        for (int step = 0; step < 20; ++step) {
            const PoolSpace previous_pool = measure_pool();
            overwrite_blocks(kBlockCount / 10, 50);
            const PoolSpace pool = measure_pool();
            if (pool.usage.drive_group_bytes.get_total() >= previous_pool.usage.drive_group_bytes.get_total()) {
                // Only the deletion of dead segments, which lie on random drive groups, may exceed the limit.
                EXPECT_LE(get_fill_spread(pool), std::max(0.03, get_fill_spread(previous_pool) + 0.005));
                is_deleting = false;
            } else if (!std::exchange(is_deleting, true)) {
                EXPECT_LT(get_fill_spread(previous_pool), 0.015) << "at the peak fill in second " << second;
            }
        }
        const double spread = get_fill_spread(measure_pool());
        EXPECT_LT(std::min(previous_spread, spread), 0.03) << "second " << second;
        spread_sum += spread;
    }
    EXPECT_LT(spread_sum / 20, 0.025);
    expect_blocks(0, kBlockCount);
}

TEST_F(Pool, SpreadUnderLoadIsBelowThreePointsJustAfterEachPass) {
    start_pool({{kDataSize * 2 / 3}, {kDataSize * 2 / 3}});
    fill_blocks(0, kBlockCount);
    harness->drive_groups.push_back({kDataSize * 2 / 3});
    overwrite_blocks(kBlockCount / 10, 40000);
    double max_spread = 0;
    for (int step = 0; step < 400; ++step) {
        overwrite_blocks(kBlockCount / 10, 50);
        max_spread = std::max(max_spread, get_fill_spread(measure_pool()));
    }
    EXPECT_LT(max_spread, 0.03);
    expect_blocks(0, kBlockCount);
}

// The spread should stay below 3 points. See journal/placement-overcorrected.md.
TEST_F(Pool, ExpectedFailureSpreadOfSmallDriveGroupsIsBelowThreePointsJustAfterEachPass) {
    start_pool({{kDataSize / 6}, {kDataSize / 6}, {kDataSize / 6}});
    fill_blocks(0, kBlockCount / 4);
    double max_spread = 0;
    for (int step = 0; step < 400; ++step) {
        overwrite_blocks(kBlockCount / 40, 50);
        max_spread = std::max(max_spread, get_fill_spread(measure_pool()));
    }
    EXPECT_GT(max_spread, 0.03);
}

TEST_F(Pool, UsesAnUnavailableDriveGroupOnlyWhenTheOthersAreFull) {
    start_pool({{.capacity_bytes = kDataSize, .is_available = false}, {kDataSize / 2}});
    fill_blocks(0, kBlockCount * 0.4);
    EXPECT_EQ(get_stored_fraction(measure_pool(), 0), 0);
    fill_blocks(kBlockCount * 0.4, kBlockCount * 0.7);
    EXPECT_NEAR(get_stored_fraction(measure_pool(), 1), 1, 0.03);
    simulation.run_for(1min);
    EXPECT_EQ(get_relocated_bytes(), 0);
    harness->drive_groups[0].is_available = true;
    simulation.run_for(1min);
    EXPECT_LT(get_fill_spread(measure_pool()), 0.03);
}

TEST_F(Pool, RepeatsNoPassForThePaddingOfOneBlock) {
    start_pool({{kDataSize}});
    fill_blocks(0, 1);
    simulation.run_for(1min);
    const double pass_count = harness->get_counter("store_collection_passes_total");
    simulation.run_for(15min);
    EXPECT_EQ(harness->get_counter("store_collection_passes_total"), pass_count);
}

TEST_F(Pool, CombinesTheSegmentsOfSmallFlushes) {
    start_pool({{100 * kDataSize}});
    for (uint64_t index = 0; index < 600; ++index) {
        write_block(index);
        harness->flush_records();
        ASSERT_LE(storage.segments.size(), 40 + 2 * index / segment_block_count);
    }
    EXPECT_LT(get_relocated_bytes(), 3 * 600 * kBlockSize);
    expect_blocks(0, 600);
}

TEST_F(Pool, WarnsWellBeforeItIsFull) {
    start_pool({{kDataSize / 2}, {kDataSize / 2}});
    // The whole burst precedes the first pass, so the live bytes jump from 0 to above the limit.
    for (uint64_t index = 0; index < 0.9 * kBlockCount; ++index) {
        write_block(index);
        const bool is_warning = is_pool_nearly_full(PoolSpace::make(harness->drive_groups, get_usage()));
        ASSERT_TRUE(is_warning ? index > 0.7 * kBlockCount : index < 0.8 * kBlockCount) << "block " << index;
    }
    EXPECT_FALSE(get_store().is_full());
    EXPECT_TRUE(simulation.run_until([this] { return get_store().is_full(); }, 1min));
}

TEST_F(Pool, DoesNotWarnAboutOverwrites) {
    start_pool({{kDataSize / 8}, {kDataSize / 8}});
    for (int round = 0; round < 200; ++round) {
        overwrite_blocks(kBlockCount / 8, 50);
        ASSERT_FALSE(is_pool_nearly_full(PoolSpace::make(harness->drive_groups, get_usage())));
    }
}

TEST_F(Pool, CountsTheBlocksOfEachVolumeBetweenPasses) {
    constexpr VolumeId kSmallVolume = kVolume + 1;
    start_pool({{100 * kDataSize}});
    fill_blocks(0, kBlockCount);
    simulation.run_for(10s);
    const double pass_count = harness->get_counter("store_collection_passes_total");
    const auto expect_small_block_count = [&](uint64_t block_count) {
        harness->flush_records();
        simulation.run_for(3s);
        EXPECT_EQ(get_volume_usage(kSmallVolume).block_count, block_count);
        EXPECT_LE(get_volume_usage(kSmallVolume).stored_bytes, block_count * kBlockSize / 10);
        EXPECT_EQ(get_volume_usage(kVolume).stored_bytes, kBlockCount * kStoredBlockSize);
    };
    const Buffer compressible = Buffer::copy_from(Bytes(10 * kBlockSize, 1));
    harness->write(kSmallVolume, 0, compressible);
    expect_small_block_count(10);
    harness->write(kSmallVolume, 5 * kBlockSize, compressible);
    expect_small_block_count(15);
    harness->apply_record(Operation::kZeroRange, kSmallVolume, 12 * kBlockSize, 20 * kBlockSize);
    expect_small_block_count(12);
    harness->crash_owners();
    expect_small_block_count(12);
    EXPECT_EQ(harness->get_counter("store_collection_passes_total"), pass_count);
    harness->apply_record(Operation::kDropVolume, kSmallVolume, 0, 0);
    expect_small_block_count(0);
}

TEST(WideCapacityTest, FollowsTheDriveGroupsAndTheStoredWidths) {
    const auto get_capacity = [](std::vector<DriveGroupCapacity> drive_groups, DriveGroupBytes stored = {},
                                 size_t width = kWideSegmentWidth) {
        return PoolSpace::make(std::move(drive_groups), {.drive_group_bytes = std::move(stored)}, width).capacity_bytes;
    };
    EXPECT_EQ(get_capacity({{500}}), 500U);
    EXPECT_EQ(get_capacity({{500}, {0}}), 500U);
    EXPECT_EQ(get_capacity({{500}, {500}}), 1200U);
    EXPECT_EQ(get_capacity({{500}, {500}, {500}}), 1700U);
    EXPECT_EQ(get_capacity({{500}, {500}, {500}, {500}}), 2400U);
    EXPECT_EQ(get_capacity({{500}, {1000}}), 1700U);
    EXPECT_EQ(get_capacity({{500}, {500}}, {{400, 400}}), 1040U);
    EXPECT_EQ(get_capacity({{500}, {500}}, {{400, 0}}), 1040U);
    EXPECT_EQ(get_capacity({{500}, {500}}, {{400, 400}, {300, 300}}), 1160U);
    EXPECT_EQ(get_capacity({{500}, {500}}, {{400, 400}, {300, 300}}, kNarrowSegmentWidth), 1100U);
}

TEST_F(Pool, FullPoolGainsTheWideCapacityWithoutWritesAndThenStops) {
    start_pool({{kDataSize * 4 / 7}, {kDataSize * 4 / 7}});
    fill_blocks(0, kBlockCount);
    ASSERT_TRUE(simulation.run_until([this] { return get_store().is_full(); }, 1min));
    harness->segment_width = kWideSegmentWidth;
    simulation.run_for(2min);
    EXPECT_FALSE(get_store().is_full());
    EXPECT_GT(measure_pool().capacity_bytes, 1.19 * kDataSize * 8 / 7);
    const double relocated_bytes = get_relocated_bytes();
    EXPECT_LT(relocated_bytes, 1.2 * kDataSize);
    simulation.run_for(10min);
    EXPECT_EQ(get_relocated_bytes(), relocated_bytes);
    expect_blocks(0, kBlockCount);
}

TEST_F(Pool, WideSegmentsFillUnequalAndUnpairedDriveGroupsToTheLimit) {
    constexpr uint64_t kDriveCapacity = kDataSize / 18;
    start_pool({{5 * kDriveCapacity}, {10 * kDriveCapacity}, {5 * kDriveCapacity}});
    harness->segment_width = kWideSegmentWidth;
    fill_blocks(0, kBlockCount);
    simulation.run_for(2min);
    EXPECT_FALSE(get_store().is_full());
    EXPECT_NEAR(measure_pool().capacity_bytes, 22 * kDriveCapacity, 0.1 * kDriveCapacity);
    EXPECT_LT(get_fill_spread(measure_pool()), 0.03);
    EXPECT_LT(get_relocated_bytes(), 0.1 * kDataSize);
    fill_blocks(kBlockCount, 1.05 * kBlockCount);
    EXPECT_TRUE(simulation.run_until(
        [this] { return is_pool_nearly_full(PoolSpace::make(harness->drive_groups, get_usage(), kWideSegmentWidth)); },
        1min));
    fill_blocks(1.05 * kBlockCount, 1.12 * kBlockCount);
    EXPECT_TRUE(simulation.run_until([this] { return get_store().is_full(); }, 1min));
}

TEST_F(Pool, WritesNarrowSegmentsWhileThePairedDriveGroupIsUnavailable) {
    start_pool({{.capacity_bytes = kDataSize, .is_available = false}, {kDataSize}});
    harness->segment_width = kWideSegmentWidth;
    fill_blocks(0, kBlockCount / 4);
    EXPECT_EQ(get_stored_fraction(measure_pool(), 0), 0);
}

TEST_F(Pool, ReturnToNarrowSegmentsStopsBeforeTheDisksOverflow) {
    start_pool({{kDataSize * 51 / 100}, {kDataSize * 51 / 100}});
    harness->segment_width = kWideSegmentWidth;
    fill_blocks(0, kBlockCount);
    harness->segment_width = kNarrowSegmentWidth;
    overwrite_blocks(kBlockCount, kBlockCount / 2);
    harness->flush_records();
    simulation.run_for(2min);
    EXPECT_LT(get_usage().live_bytes, 0.87 * measure_pool().capacity_bytes);
    expect_blocks(0, kBlockCount);
}

TEST(SegmentPlacement, ANewDriveGroupDoesNotReceiveAllWrites) {
    const PoolSpace pool = PoolSpace::make({{100}, {100}, {100}, {0}}, {.drive_group_bytes = {{70, 70}}});
    const std::vector<double> shares = compute_placement_shares(pool, Placement::kProportional);
    EXPECT_DOUBLE_EQ(shares[2], 0.5);
    EXPECT_EQ(shares[3], 0);
    EXPECT_NEAR(compute_placement_shares(pool, Placement::kRebalancing)[2], 1, 1e-4);
}

TEST(SegmentPlacement, IdsAscendAndNameTheirDriveGroup) {
    const SegmentId version_1_id{Epoch{1}, 7};
    EXPECT_EQ(get_segment_drive_group(2, version_1_id, 2), 1U);
    EXPECT_EQ(get_segment_drive_group(2, SegmentId::make(Epoch{1}, 7, 3), 2), 3U);
    EXPECT_LT(SegmentId::make(Epoch{1}, 7, 3), SegmentId::make(Epoch{1}, 8, 0));
}

}  // namespace
}  // namespace vdarray
