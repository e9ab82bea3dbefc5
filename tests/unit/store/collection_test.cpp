// Garbage collection, deletion and space limits.
#include "store/collection_pass.h"
#include "store_fixture.h"

namespace vdarray {
namespace {

constexpr uint64_t kBlockCount = 3000;
constexpr uint64_t kDataSize = kBlockCount * kBlockSize;

class Collection : public StoreFixture {
protected:
    void SetUp() override {
        start_store(settings);
        storage.object_latency = {10ms, 50ms};
        storage.read_latency = {50us, 500us};
        write_blocks(0, kBlockCount);
        harness->flush_records();
        simulation.run_for(5s);
    }
    void discard_even_blocks() {
        for (uint64_t index = 0; index < kBlockCount; index += 2) discard_blocks(index, index + 1);
    }
    void write_zero_blocks(uint64_t block_count) {
        for (uint64_t index = 0; index < block_count; ++index) {
            harness->write(kVolume, index * kBlockSize, Buffer::allocate_zeroed(kBlockSize));
            block_seeds.erase(index);
        }
        harness->flush_records();
    }
    // An idle shard can leave up to a sixteenth of its bytes unmerged, which live_bytes omits. In a full pool, any
    // discard starts a pass that counts them.
    void count_all_live_bytes() {
        const uint64_t capacity = std::exchange(harness->pool_capacity, get_usage().live_bytes / 0.86);
        discard_blocks(kBlockCount - 1, kBlockCount);
        simulation.run_for(5s);
        EXPECT_EQ(get_usage().unmerged_bytes, 0);
        harness->pool_capacity = capacity;
        simulation.run_for(1s);
    }
    bool wait_until_stored_at_most(uint64_t size, Duration timeout = 10s) {
        return simulation.run_until([&] { return storage.get_stored_bytes() <= size; }, timeout);
    }

    StoreSettings settings;
};

TEST_F(Collection, StaysWithinCapacityAtThreeQuartersFill) {
    harness->pool_capacity = kDataSize / 0.75;
    for (int round = 0; round < 200; ++round) {
        overwrite_blocks(kBlockCount, 50);
        simulation.run_for(100ms);
        ASSERT_FALSE(get_store().is_full());
        ASSERT_LE(storage.get_local_disk_bytes(), harness->pool_capacity);
        ASSERT_LE(storage.get_stored_bytes(), harness->pool_capacity);
    }
    expect_blocks(0, kBlockCount);
}

TEST_F(Collection, PassWaitsForMemoryAndPrecedesLaterReservations) {
    using Reservation = CollectionBudget::Reservation;
    const double pass_count = harness->get_counter("store_collection_passes_total");
    std::optional<Reservation> earlier(std::in_place, settings.collection_budget, CollectionBudget::kDefaultCapacity);
    discard_even_blocks();
    harness->flush_records();
    simulation.run_for(1min);
    EXPECT_EQ(harness->get_counter("store_collection_passes_total"), pass_count);

    std::optional<Reservation> later(std::in_place, settings.collection_budget, CollectionBudget::kDefaultCapacity);
    storage.are_reads_paused = storage.is_object_store_paused = true;
    earlier.reset();
    simulation.run_for(1s);
    EXPECT_FALSE(later->is_granted());
    storage.are_reads_paused = storage.is_object_store_paused = false;
    ASSERT_TRUE(simulation.run_until([&] { return later->is_granted(); }, 1min));
    simulation.run_for(1s);
    EXPECT_EQ(harness->get_counter("store_collection_passes_total"), pass_count + 1);
    later.reset();
    EXPECT_TRUE(wait_until_stored_at_most(kDataSize, 1min));
    expect_blocks(0, kBlockCount);
}

TEST_F(Collection, PassThatIsNoLongerDueFreesItsMemory) {
    using Reservation = CollectionBudget::Reservation;
    std::optional<Reservation> earlier(std::in_place, settings.collection_budget, CollectionBudget::kDefaultCapacity);
    discard_even_blocks();
    harness->flush_records();
    simulation.run_for(1min);
    const Reservation later(settings.collection_budget, 2 * CollectionBudget::kDefaultCapacity);
    harness->pool_space = PoolSpace();  // No pass is due in a pool of unknown capacity.
    simulation.run_for(1s);
    earlier.reset();
    EXPECT_FALSE(later.is_granted());
    simulation.run_for(1s);
    EXPECT_TRUE(later.is_granted());
}

TEST(CollectionBudgetTest, AdmitsOneLargestStepPerBackgroundThreadAtTheDefaultSettings) {
    const Config::Store store;
    const CollectionPlan plan{
        .max_step_block_count = store.collection_step_size / kBlockSize,
        .pool = PoolSpace::make(std::vector<DriveGroupCapacity>(2, {90'000 * kGiB}), {}, kWideSegmentWidth)};
    const uint64_t size =
        estimate_step_memory(plan, {.stored_bytes = 5000 * kGiB, .bottom_entry_count = 900'000'000}, 8 * kMiB);
    EXPECT_GE(size, 2 * 3 * kWideSegmentWidth * 8 * kMiB);
    const auto budget = std::make_shared<CollectionBudget>();
    std::deque<CollectionBudget::Reservation> reservations;
    for (int shard = 0; shard < 32; ++shard) reservations.emplace_back(budget, size);
    EXPECT_EQ(std::ranges::count_if(reservations, &CollectionBudget::Reservation::is_granted), 8);
    reservations.pop_front();
    EXPECT_TRUE(reservations[7].is_granted());
    EXPECT_FALSE(reservations[8].is_granted());
}

TEST_F(Collection, StaysWithinCapacityWhileABacklogDrains) {
    harness->pool_capacity = kDataSize / 0.6;
    storage.is_object_store_paused = true;
    for (size_t count = 0; count < 3 * kBlockCount; ++count)
        write_block(simulation.get_random().generate_below(kBlockCount));
    simulation.run_for(20s);
    storage.is_object_store_paused = false;
    uint64_t peak_stored_bytes = 0;
    EXPECT_TRUE(simulation.run_until(
        [&] {
            peak_stored_bytes =
                std::max({peak_stored_bytes, storage.get_local_disk_bytes(), storage.get_stored_bytes()});
            return get_usage().unflushed_bytes == 0;
        },
        1min));
    EXPECT_LE(peak_stored_bytes, harness->pool_capacity);
    expect_blocks(0, kBlockCount);
}

TEST_F(Collection, CountsTheSegmentsWhoseDeletionHasNotFinished) {
    const size_t segment_count = storage.segments.size();
    const uint64_t stored_bytes = get_usage().stored_bytes;
    ASSERT_GT(segment_count, SegmentStorage::kDeletionBatchSize);
    storage.are_deletions_paused = true;
    discard_blocks(0, kBlockCount);
    simulation.run_for(10s);
    EXPECT_NEAR(get_usage().stored_bytes, stored_bytes, 0.05 * stored_bytes);
    storage.are_deletions_paused = false;
    EXPECT_TRUE(wait_until_stored_at_most(0));
}

TEST_F(Collection, FreesTheLocalDisksBeforeTheCheckpointIsCopied) {
    const uint64_t stored_bytes = get_usage().stored_bytes;
    harness->pool_space = PoolSpace::make({{1000 * kDataSize}}, {.stored_bytes = 200 * kDataSize});
    harness->get_durable_state().is_copy_paused = true;
    discard_blocks(0, kBlockCount);
    simulation.run_for(10s);
    EXPECT_EQ(get_usage().stored_bytes, 0);
    EXPECT_GE(get_usage().dropped_bytes, stored_bytes);
    EXPECT_EQ(get_usage().dropped_bytes, storage.get_stored_bytes());
    harness->get_durable_state().is_copy_paused = false;
    EXPECT_TRUE(simulation.run_until([this] { return get_usage().dropped_bytes == 0; }, 10s));
    EXPECT_EQ(storage.get_stored_bytes(), 0);
}

TEST_F(Collection, BoundsGarbageWhenCapacityIsHuge) {
    overwrite_blocks(kBlockCount, 10 * kBlockCount);
    EXPECT_LT(storage.get_stored_bytes(), 3.5 * kDataSize);
}

TEST_F(Collection, FreesAScatteredDiscardAndThenStops) {
    discard_even_blocks();
    EXPECT_TRUE(wait_until_stored_at_most(0.55 * kDataSize));
    simulation.run_for(10s);
    const double pass_count = harness->get_counter("store_collection_passes_total");
    simulation.run_for(2min);
    EXPECT_EQ(harness->get_counter("store_collection_passes_total"), pass_count);
    EXPECT_EQ(get_usage().stored_bytes, storage.get_stored_bytes());
    expect_blocks(0, kBlockCount);
}

TEST_F(Collection, FreesADroppedVolumeWhileAnotherIsBusy) {
    harness->apply_record(Operation::kDropVolume, kVolume, 0, 0);
    for (int count = 0; count < 50; ++count) {
        harness->write(kVolume + 1, 0, make_random_buffer(kBlockSize, count));
        simulation.run_for(100ms);
    }
    EXPECT_LT(storage.get_stored_bytes(), kDataSize / 100);
}

TEST_F(Collection, IsFullOnlyWhileLiveDataFillsThePool) {
    harness->pool_capacity = kDataSize;
    simulation.run_for(5s);
    EXPECT_TRUE(get_store().is_full());
    write_blocks(kBlockCount, kBlockCount + 100);
    harness->flush_records();
    harness->crash_owners();
    simulation.run_for(5s);
    EXPECT_TRUE(get_store().is_full());
    EXPECT_EQ(get_store().get_backpressure(), 0);
    discard_even_blocks();
    EXPECT_TRUE(
        simulation.run_until([this] { return !get_store().is_full() && get_store().get_backpressure() == 0; }, 10s));
    expect_blocks(0, kBlockCount + 100);
}

TEST_F(Collection, ReclaimsTheGarbageOfAnIdleShardAfterATakeover) {
    for (uint64_t index = 0; index < kBlockCount; index += 7) discard_blocks(index, index + 1);
    simulation.run_for(1min);
    for (int count = 0; count < 3; ++count) {
        harness->crash_owners();
        simulation.run_for(1min);
    }
    harness->pool_capacity = storage.get_stored_bytes() / 0.99;
    EXPECT_TRUE(wait_until_stored_at_most(0.98 * harness->pool_capacity, 1min));
}

TEST_F(Collection, SmallDiscardEndsAFullPool) {
    count_all_live_bytes();
    harness->pool_capacity = get_usage().live_bytes / 0.851;
    simulation.run_for(10s);
    ASSERT_TRUE(get_store().is_full());
    discard_blocks(0, kBlockCount / 200);
    EXPECT_TRUE(simulation.run_until([this] { return !get_store().is_full(); }, 5s));
}

TEST_F(Collection, FreesTheBlocksThatZerosOverwriteInAnIdleShard) {
    write_zero_blocks(kBlockCount / 2);
    EXPECT_TRUE(wait_until_stored_at_most(0.55 * kDataSize));
    EXPECT_LT(get_usage().live_bytes, 0.55 * kDataSize);
    expect_blocks(0, kBlockCount);
}

TEST_F(Collection, CountsOverwritesWithZerosInABusyShardBeforeThePoolIsFull) {
    harness->pool_capacity = get_usage().live_bytes / 0.76;
    write_zero_blocks(kBlockCount / 2);
    for (int count = 0; count < 50; ++count) {
        write_block(0);
        simulation.run_for(100ms);
    }
    EXPECT_LT(get_usage().live_bytes, 0.55 * kDataSize);
}

TEST_F(Collection, SmallOverwriteWithZerosEndsAFullPool) {
    count_all_live_bytes();
    write_zero_blocks(kBlockCount / 200);
    harness->pool_capacity = get_usage().live_bytes / 0.851;
    simulation.run_for(10s);
    EXPECT_FALSE(get_store().is_full());
}

TEST_F(Collection, DiscardEndsAFullPoolAfterAPassThatAnOutageDelayed) {
    discard_blocks(0, kBlockCount / 50);
    harness->flush_records();
    storage.is_object_store_paused = true;
    simulation.run_for(5min);
    storage.is_object_store_paused = false;
    simulation.run_for(10s);
    harness->pool_capacity = get_usage().live_bytes / 0.86;
    simulation.run_for(1s);
    ASSERT_TRUE(get_store().is_full());
    discard_blocks(0, kBlockCount / 5);
    EXPECT_TRUE(simulation.run_until([this] { return !get_store().is_full(); }, 5s));
}

TEST_F(Collection, DeletesNothingUntilTheCheckpointIsCopied) {
    harness->pool_capacity = kDataSize / 0.6;
    harness->get_durable_state().is_copy_paused = true;
    const auto segments = storage.segments;
    write_blocks(0, kBlockCount);
    simulation.run_for(30s);
    // Above 98% of the capacity, flush adds 0.8% every 5 s, and writes stall at 106%.
    EXPECT_TRUE(simulation.run_until([this] { return get_store().get_backpressure() == 1; }, 30s));
    for (const auto& [id, strips] : segments) EXPECT_TRUE(storage.segments.contains(id));
    EXPECT_LT(storage.get_stored_bytes(), 1.07 * harness->pool_capacity);
    EXPECT_FALSE(get_store().is_full());
    harness->get_durable_state().is_copy_paused = false;
    EXPECT_TRUE(simulation.run_until([this] { return get_store().get_backpressure() == 0; }, 10s));
}

TEST_F(Collection, RelocatesAroundAnUnreadableBlock) {
    ASSERT_EQ(storage.corrupt_bytes(logged_payloads.at(1)), 1U);
    discard_even_blocks();
    EXPECT_TRUE(wait_until_stored_at_most(0.56 * kDataSize));
    EXPECT_EQ(read_block(1).status().code(), StatusCode::kDataLoss);
    expect_blocks(2, kBlockCount);
}

TEST_F(Collection, FlushesAboveAnUnreadableRun) {
    write_block(0);
    harness->flush_records();
    // The run's page follows the only block of its segment, in the next strip.
    storage.segments.rbegin()->second[1].front() ^= 1;
    harness->crash_owners();
    EXPECT_EQ(read_block(0).status().code(), StatusCode::kDataLoss);
    overwrite_blocks(kBlockCount, 400 * segment_block_count);
    write_block(0);
    harness->flush_records();
    expect_blocks(0, kBlockCount);
}

TEST_F(Collection, RetriesAReadWhoseSegmentWasDeleted) {
    storage.read_latency = {20s, 20s};
    TaskScope scope(harness->get_executor());
    auto read = start_task(scope, get_store().read({kBranch}, kBlockSize, kBlockSize));
    storage.read_latency = {50us, 500us};
    discard_even_blocks();
    ASSERT_TRUE(wait_until_stored_at_most(0.55 * kDataSize));
    EXPECT_TRUE(std::ranges::equal(simulation.run_task(harness->get_executor(), std::move(read)).value(),
                                   get_expected_block(1)));
}

TEST_F(Collection, NeverAnswersADeposedReadWhoseSegmentWasDeleted) {
    Store& deposed_store = get_store();
    harness->depose_owner();
    discard_even_blocks();
    ASSERT_TRUE(wait_until_stored_at_most(0.52 * kDataSize, 1min));
    EXPECT_FALSE(simulation.try_run_task(harness->get_executor(), deposed_store.read({kBranch}, 0, kBlockSize), 1min));
}

TEST_F(Collection, SweepsTheOrphansOfADeposedOwnerAfterACompleteListing) {
    storage.is_listing_failing = true;
    write_blocks(0, 10 * segment_block_count);
    harness->depose_owner();
    simulation.run_for(30s);
    EXPECT_GT(storage.get_stored_bytes(), get_usage().stored_bytes);
    storage.is_listing_failing = false;
    simulation.run_for(10s);
    EXPECT_EQ(storage.get_stored_bytes(), get_usage().stored_bytes);
    expect_blocks(0, kBlockCount);
}

class SteppedCollection : public Collection {
protected:
    void SetUp() override {
        settings.collection_step_size = 50 * kBlockSize;
        Collection::SetUp();
    }
    double get_relocated_bytes() {
        return harness->get_counter("store_segment_bytes_total", {{"cause", "collection"}});
    }
};

TEST_F(SteppedCollection, CompletesAlthoughNoOwnerOutlastsAPass) {
    discard_even_blocks();
    ASSERT_TRUE(simulation.run_until([this] { return get_relocated_bytes() > 0.05 * kDataSize; }, 1min));
    int owner_count = 0;
    for (; storage.get_stored_bytes() > 0.6 * kDataSize; ++owner_count) {
        ASSERT_LT(owner_count, 40);
        harness->crash_owners();
        simulation.run_for(300ms);
        expect_blocks(70 * owner_count, 70 * owner_count + 70);
    }
    EXPECT_GE(owner_count, 3);
    EXPECT_LT(get_relocated_bytes(), 0.53 * kDataSize + 2 * owner_count * settings.collection_step_size);
    simulation.run_for(1min);
    EXPECT_EQ(get_usage().stored_bytes, storage.get_stored_bytes());
    expect_blocks(0, kBlockCount);
}

TEST_F(SteppedCollection, CountsTheOutputOfLaterStepsAsStored) {
    discard_even_blocks();
    ASSERT_TRUE(simulation.run_until([this] { return get_relocated_bytes() > 0.05 * kDataSize; }, 1min));
    const uint64_t reported_bytes = get_usage().stored_bytes;
    uint64_t peak_stored_bytes = 0;
    ASSERT_TRUE(simulation.run_until(
        [&] {
            peak_stored_bytes = std::max(peak_stored_bytes, storage.get_stored_bytes());
            return storage.get_stored_bytes() < 0.6 * kDataSize;
        },
        1min));
    EXPECT_LT(peak_stored_bytes, reported_bytes + 0.1 * kDataSize);  // The margin is for padding and the map.
}

TEST(CollectionPolicy, CompressibleOverwritesInANearlyFullPoolCountAtTheMeanBlockSize) {
    constexpr uint64_t kLiveBytes = 1000 * kMiB;
    const auto is_pass_due = [](uint64_t mean_block_size) {
        const CollectionInput input{
            .shard = {.stored_bytes = kLiveBytes + kMiB,
                      .live_bytes = kLiveBytes,
                      .bottom_entry_count = kLiveBytes / mean_block_size,
                      .upper_entry_count = 10000,
                      .upper_stored_bytes = kMiB},
            .pool = PoolSpace::make({{100 * kGiB}}, {.stored_bytes = 77 * kGiB, .live_bytes = 77 * kGiB}),
            .segment_block_capacity = 10000,
            .is_cooldown_over = true};
        return plan_collection(input).has_value();
    };
    EXPECT_TRUE(is_pass_due(kBlockSize));
    EXPECT_FALSE(is_pass_due(100));
}

TEST(CollectionPolicy, CompressibleOverwritesStartAPassBeforeTheyCanFillThePool) {
    const auto is_pass_due = [](uint64_t overwritten_bytes) {
        constexpr uint64_t kLiveBytes = 81 * kGiB;
        constexpr uint64_t kStoredBlockSize = 256;
        const uint64_t upper_entry_count = overwritten_bytes / kBlockSize;
        const uint64_t stored_bytes = kLiveBytes + upper_entry_count * kStoredBlockSize;
        const CollectionInput input{
            .shard = {.stored_bytes = stored_bytes,
                      .live_bytes = kLiveBytes,
                      .bottom_entry_count = kLiveBytes / kStoredBlockSize,
                      .upper_entry_count = upper_entry_count,
                      .upper_stored_bytes = stored_bytes - kLiveBytes},
            .pool = PoolSpace::make({{100 * kGiB}}, {.stored_bytes = stored_bytes, .live_bytes = kLiveBytes}),
            .segment_block_capacity = 10000,
            .is_cooldown_over = true};
        return plan_collection(input).has_value();
    };
    EXPECT_TRUE(is_pass_due(5 * kGiB));
    EXPECT_FALSE(is_pass_due(3 * kGiB));
}

TEST(RelocationBudget, PassesThatStartTogetherExceedTheFreeSpaceOfALargePoolByAtMost1GiB) {
    constexpr uint64_t kShardCount = 32;
    constexpr uint64_t kShardPercent = 20 * kGiB;
    constexpr uint64_t kPoolPercent = kShardCount * kShardPercent;
    const CollectionInput input{.shard = {.stored_bytes = 98 * kShardPercent, .live_bytes = 75 * kShardPercent},
                                .history = {.reclaimable_bytes = 23 * kShardPercent},
                                .pool = PoolSpace::make({{100 * kPoolPercent}}, {.stored_bytes = 98 * kPoolPercent,
                                                                                 .live_bytes = 75 * kPoolPercent}),
                                .segment_block_capacity = 10000};
    const uint64_t total_budget = kShardCount * plan_collection(input).value_or(CollectionPlan()).max_relocated_bytes;
    EXPECT_GE(total_budget, 2 * kPoolPercent);
    EXPECT_LE(total_budget, 2 * kPoolPercent + kGiB);
}

TEST_F(SteppedCollection, KeepsWritesThatArriveBetweenSteps) {
    discard_even_blocks();
    ASSERT_TRUE(simulation.run_until([this] { return get_relocated_bytes() > 0.05 * kDataSize; }, 1min));
    overwrite_blocks(kBlockCount, 500);
    discard_blocks(1000, 1100);
    harness->depose_owner();
    overwrite_blocks(kBlockCount, 500);
    simulation.run_for(1min);
    harness->crash_owners();
    expect_blocks(0, kBlockCount);
}

TEST_F(SteppedCollection, KeepsTheBlocksAfterAStepOfOnlyTombstones) {
    const Buffer block = make_random_buffer(kBlockSize, 1);
    harness->write(kVolume + 2, 0, block);
    discard_blocks(0, kBlockCount);
    for (uint64_t index = 0; index < 20000; ++index) {
        harness->apply_record(Operation::kZeroRange, kVolume + 1, 2 * index * kBlockSize, kBlockSize);
    }
    harness->flush_records();
    simulation.run_for(1min);
    EXPECT_TRUE(std::ranges::equal(harness->read(kVolume + 2, 0, kBlockSize).value(), block));
    EXPECT_LT(storage.get_stored_bytes(), kDataSize / 100);
}

TEST_F(SteppedCollection, RelocatesAroundAnUnreadableBlock) {
    ASSERT_EQ(storage.corrupt_bytes(logged_payloads.at(1)), 1U);
    discard_even_blocks();
    EXPECT_TRUE(wait_until_stored_at_most(0.6 * kDataSize, 1min));
    expect_blocks(2, kBlockCount);
}

}  // namespace
}  // namespace vdarray
