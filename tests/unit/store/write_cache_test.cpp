// Eviction of unflushed records, and backpressure.
#include "store_fixture.h"

namespace vdarray {
namespace {

class Eviction : public StoreFixture {
protected:
    static constexpr uint64_t kBufferBlockCount = 512;

    Eviction() {
        storage.object_latency = {20ms, 40ms};
        start_store({.write_buffer_size = kBufferBlockCount * kBlockSize});
    }

    void write_without_backpressure(uint64_t begin, uint64_t end) {
        for (uint64_t index = begin; index < end; ++index) {
            ASSERT_EQ(get_store().get_backpressure(), 0) << "block " << index;
            ASSERT_LE(get_store().get_status().write_buffer_fill, 1) << "block " << index;
            write_block(index);
            simulation.run_for(3ms);
        }
    }
    void write_at_flush_rate(uint64_t begin, uint64_t end) {
        for (uint64_t index = begin; index < end; ++index) {
            ASSERT_TRUE(simulation.run_until([this] { return get_store().get_backpressure() < 1; }));
            write_block(index);
            simulation.run_for(10us);
        }
    }
    double get_evicted_block_count() { return harness->get_counter("store_evicted_bytes_total") / kBlockSize; }
};

TEST_F(Eviction, HidesAnOutageAndTheCatchUpWithinTheMemoryLimit) {
    storage.is_object_store_paused = true;
    ASSERT_NO_FATAL_FAILURE(write_without_backpressure(0, 10 * kBufferBlockCount));
    EXPECT_GE(get_evicted_block_count(), 9 * kBufferBlockCount);
    expect_blocks(0, 10 * kBufferBlockCount);

    storage.is_object_store_paused = false;
    ASSERT_NO_FATAL_FAILURE(write_without_backpressure(5 * kBufferBlockCount, 15 * kBufferBlockCount));
    EXPECT_LT(get_usage().unflushed_bytes, kBufferBlockCount * kBlockSize / 2);
    EXPECT_EQ(harness->get_counter("store_loaded_bytes_total") / kBlockSize, get_evicted_block_count());
    expect_blocks(0, 15 * kBufferBlockCount);
}

TEST_F(Eviction, DefersFlushOnlyWhileAReplayProgresses) {
    harness->pool_space = {.capacity_bytes = kGiB,
                           .usage = {.unflushed_bytes = kGiB, .outage_bytes = kGiB},
                           .controller_backlog = {.replay_remaining_bytes = kGiB, .replay_age = 1min}};
    simulation.run_for(200ms);
    for (uint64_t index = 0; index < 2 * kBufferBlockCount; ++index) {
        --harness->pool_space->controller_backlog.replay_remaining_bytes;
        ASSERT_NO_FATAL_FAILURE(write_without_backpressure(index, index + 1));
    }
    EXPECT_TRUE(storage.segments.empty());
    simulation.run_for(3s);
    EXPECT_LT(get_usage().unflushed_bytes, kBufferBlockCount * kBlockSize / 4);
    expect_blocks(0, 2 * kBufferBlockCount);
}

TEST_F(Eviction, DoesNotHappenWhenClientsOutrunFlush) {
    write_at_flush_rate(0, 20 * kBufferBlockCount);
    EXPECT_EQ(get_evicted_block_count(), 0);
    EXPECT_LE(get_usage().unflushed_bytes, (kBufferBlockCount + 2) * kBlockSize);
}

TEST_F(Eviction, EndsAfterAnOutageAlthoughClientsOutrunFlush) {
    storage.is_object_store_paused = true;
    write_without_backpressure(0, 2 * kBufferBlockCount);
    storage.is_object_store_paused = false;
    for (uint64_t index = 0; get_usage().outage_bytes > 0; ++index) write_without_backpressure(index, index + 1);
    write_blocks(0, 3 * kBufferBlockCount);
    simulation.run_for(100ms);
    write_at_flush_rate(0, 40 * kBufferBlockCount);
    const double evicted_count = get_evicted_block_count();
    write_at_flush_rate(0, 4 * kBufferBlockCount);
    EXPECT_EQ(get_evicted_block_count(), evicted_count);
    EXPECT_LE(get_usage().unflushed_bytes, (kBufferBlockCount + 2) * kBlockSize);
}

TEST_F(Eviction, BoundsTheBacklogOfAnOverloadWhoseFlushHasGaps) {
    for (const Duration latency : {600ms, 1500ms, 3000ms}) {
        storage.object_latency = {latency, latency};
        uint64_t peak_bytes = 0;
        // Offers 4,000 blocks per second, of which flush takes at most 850.
        for (int64_t index = 0; index < 30 * 4000 * latency / 1s; ++index) {
            if (get_store().get_backpressure() < 1) write_block(index % (4 * kBufferBlockCount));
            simulation.run_for(250us);
            if (index % 400 == 0) peak_bytes = std::max(peak_bytes, get_usage().unflushed_bytes);
        }
        EXPECT_LE(peak_bytes / kBlockSize, 2 * kBufferBlockCount + 2 * 4000 * latency / 1s) << latency / 1ms << " ms";
    }
}

TEST_F(Eviction, ThrottlesAnOverloadBeforeTheBacklogOfAnOutageIsFlushed) {
    storage.is_object_store_paused = true;
    write_without_backpressure(0, 12 * kBufferBlockCount);
    const uint64_t outage_bytes = get_usage().unflushed_bytes;
    storage.is_object_store_paused = false;
    storage.object_latency = {300ms, 400ms};
    ASSERT_TRUE(simulation.run_until([&] { return get_usage().unflushed_bytes < outage_bytes; }));
    for (uint64_t index = 0; index < 40 * kBufferBlockCount; ++index) {
        if (get_store().get_backpressure() < 1) write_block(index);
        simulation.run_for(500us);
        ASSERT_LE(get_usage().unflushed_bytes, outage_bytes + 2 * kBufferBlockCount * kBlockSize) << "block " << index;
    }
    EXPECT_LT(get_usage().unflushed_bytes, outage_bytes);
}

TEST_F(Eviction, HidesAnOutageThatBeginsWhileFlushWaitsForSpace) {
    harness->pool_space = {.capacity_bytes = kGiB, .usage = {.stored_bytes = kGiB, .live_bytes = kGiB / 2}};
    simulation.run_for(200ms);
    storage.is_object_store_paused = true;
    write_without_backpressure(0, 3 * kBufferBlockCount);
}

TEST_F(Eviction, KeepsARecoveredBacklogWithinTheMemoryLimit) {
    storage.is_object_store_paused = true;
    write_blocks(0, 10 * kBufferBlockCount);
    harness->crash_owners();
    ASSERT_NO_FATAL_FAILURE(write_without_backpressure(0, 2 * kBufferBlockCount));
    EXPECT_EQ(get_store().get_status().replay_remaining_bytes,
              10 * kBufferBlockCount * kBlockSize - harness->get_counter("store_loaded_bytes_total"));
    EXPECT_GE(get_store().get_status().replay_remaining_bytes, 9 * kBufferBlockCount * kBlockSize);
    expect_blocks(0, 10 * kBufferBlockCount);

    storage.is_object_store_paused = false;
    ASSERT_NO_FATAL_FAILURE(write_without_backpressure(0, 5 * kBufferBlockCount));
    EXPECT_EQ(get_store().get_status().replay_remaining_bytes, 0U);
    expect_blocks(0, 10 * kBufferBlockCount);
}

TEST_F(Eviction, AnswersAReadWhoseRecordIsTrimmedDuringTheFetch) {
    storage.is_object_store_paused = true;
    write_without_backpressure(0, 3 * kBufferBlockCount);
    harness->get_durable_state().are_fetches_paused = true;
    TaskScope scope(harness->get_executor());
    auto read = start_task(scope, get_store().read({kBranch}, 2 * kBufferBlockCount * kBlockSize, kBlockSize));
    simulation.run_for(1s);
    ASSERT_FALSE(read.is_ready());
    storage.is_object_store_paused = false;
    harness->flush_records();
    harness->get_durable_state().are_fetches_paused = false;
    EXPECT_TRUE(simulation.run_until([&] { return read.is_ready(); }, 5s));
}

TEST_F(Eviction, StopsWritesWhenTheIndexesFillTheMemory) {
    storage.is_object_store_paused = true;
    write_without_backpressure(0, kBufferBlockCount);
    uint64_t count = 0;
    for (; count < 100'000 && get_store().get_backpressure() < 1; ++count) {
        harness->apply_record(Operation::kZeroRange, kVolume, 2 * count * kBlockSize, kBlockSize);
    }
    EXPECT_GT(count, 10'000U);
    EXPECT_LT(count, 100'000U);
    storage.is_object_store_paused = false;
    EXPECT_TRUE(simulation.run_until([this] { return get_store().get_backpressure() == 0; }, 10s));
}

}  // namespace
}  // namespace vdarray
