// How the shards of a pool share its free space.
#include <gtest/gtest.h>

#include "store/collection_policy.h"
#include "store/space_forecast.h"

namespace vdarray {
namespace {

constexpr uint64_t kPercent = 160 * kMiB;  // Of the pool's capacity.

PoolSpace make_pool(uint64_t stored_bytes, uint64_t dropped_bytes) {
    return PoolSpace::make({{100 * kPercent}},
                           {.stored_bytes = stored_bytes, .dropped_bytes = dropped_bytes, .live_bytes = 75 * kPercent});
}

uint64_t predict_stored_bytes(SpaceForecast& forecast, const PoolSpace& pool, const SpaceUsage& shard = {}) {
    for (int count = 0; count < 200; ++count) forecast.predict_space(pool, shard);
    return forecast.predict_space(pool, shard).usage.stored_bytes;
}

TEST(SpacePolicy, StuckDeletionsStopFlushAndThenWrites) {
    EXPECT_GT(get_flush_credit(make_pool(96 * kPercent, 3 * kPercent), kMiB, kMiB, false), 0);
    EXPECT_EQ(get_flush_credit(make_pool(96 * kPercent, 6 * kPercent), kMiB, kMiB, false), 0);
    EXPECT_EQ(get_space_backpressure(make_pool(96 * kPercent, 6 * kPercent)), 0);
    EXPECT_EQ(get_space_backpressure(make_pool(96 * kPercent, 11 * kPercent)), 1);
}

TEST(SpacePolicy, ForecastFollowsWhatOtherShardsFreeUpToALimit) {
    SpaceForecast forecast;
    EXPECT_NEAR(predict_stored_bytes(forecast, make_pool(98 * kPercent, kPercent)), 97 * kPercent, kKiB);
    EXPECT_NEAR(predict_stored_bytes(forecast, make_pool(98 * kPercent, 3 * kPercent)), 96.5 * kPercent, kKiB);
    EXPECT_EQ(predict_stored_bytes(forecast, make_pool(98 * kPercent, kPercent), {.dropped_bytes = kPercent}),
              98 * kPercent);
}

TEST(SpacePolicy, ScarceSpaceDelaysPassesInsteadOfShrinkingThem) {
    CollectionInput input{
        .shard = {.stored_bytes = 2 * kPercent, .live_bytes = 3 * kPercent / 2, .upper_stored_bytes = kPercent / 10},
        .pool = make_pool(98 * kPercent, 0),
        .segment_block_capacity = 1270};
    const uint64_t budget = plan_collection(input).value().max_relocated_bytes;
    input.pool = make_pool(99 * kPercent, 0);
    EXPECT_NEAR(plan_collection(input).value().max_relocated_bytes, budget, 0.01 * budget);
    input.start_draw = 0.9;
    EXPECT_FALSE(plan_collection(input).has_value());
}

TEST(SpacePolicy, ReserveHoldsWhatASlowBucketHasYetToDelete) {
    const auto get_allowance = [](uint64_t bytes_flushed_during_deletion) {
        CollectionInput input{
            .shard = {.stored_bytes = 96 * kPercent, .live_bytes = 45 * kPercent, .upper_stored_bytes = 5 * kPercent},
            .pool = make_pool(96 * kPercent, 0),
            .segment_block_capacity = 1270,
            .bytes_flushed_during_pass = 8 * kPercent,
            .bytes_flushed_during_deletion = bytes_flushed_during_deletion};
        input.pool.usage.live_bytes = input.shard.live_bytes;
        return plan_collection(input).value().garbage_allowance;
    };
    EXPECT_EQ(get_allowance(2 * kPercent), get_allowance(0));
    EXPECT_LT(get_allowance(9 * kPercent), get_allowance(0) - 6 * kPercent);
    EXPECT_GT(get_allowance(1000 * kPercent), 15 * kPercent);
}

TEST(SpacePolicy, PassCountsWritesThatMayExceedThePurgeThreshold) {
    const auto has_pass = [](uint64_t upper_bytes, uint64_t threshold_bytes, bool is_cooldown_over = true) {
        CollectionInput input{.shard = {.stored_bytes = 79 * kPercent + upper_bytes,
                                        .live_bytes = 79 * kPercent,
                                        .upper_stored_bytes = upper_bytes},
                              .pool = make_pool(79 * kPercent + upper_bytes, 0),
                              .segment_block_capacity = 1270,
                              .is_cooldown_over = is_cooldown_over,
                              .jitter = 1};
        input.pool.usage.live_bytes = input.shard.live_bytes;
        input.shard.bottom_entry_count = input.shard.live_bytes / kBlockSize;
        input.pool.purge_threshold_bytes = threshold_bytes;
        return plan_collection(input).has_value();
    };
    EXPECT_FALSE(has_pass(3 * kPercent, 83 * kPercent));
    EXPECT_TRUE(has_pass(4 * kPercent, 83 * kPercent));
    EXPECT_FALSE(has_pass(4 * kPercent, 0));
    EXPECT_FALSE(has_pass(4 * kPercent, 83 * kPercent, /*is_cooldown_over=*/false));
    EXPECT_FALSE(has_pass(kPercent / 2, 79 * kPercent));
}

}  // namespace
}  // namespace vdarray
