#include "log_fixture.h"

namespace vdarray {
namespace {

// Each append has one record of every shard.
class BulkReadTest : public LogFixture {
protected:
    static constexpr ShardId kShardCount = 8;
    static constexpr Sequence kAppendCount = 40;

    BulkReadTest() {
        for (Sequence sequence = 1; sequence <= kAppendCount; ++sequence) {
            std::vector<Buffer> fragments;
            fragments.reserve(kShardCount);
            for (ShardId shard = 0; shard < kShardCount; ++shard) {
                fragments.push_back(make_test_fragment(shard, kFirstEpoch, sequence));
            }
            call(Append{}, concatenate_buffers(fragments));
        }
        set_device_latency(10ms);
        for (ShardId shard = 0; shard < kShardCount; ++shard) {
            const ReadFragments request{{shard, kFirstEpoch}, make_record_set(kFirstEpoch, 1, kAppendCount), true};
            scope_.spawn(forward_result(get_channel().call(request), [this, shard](const auto& response) {
                EXPECT_TRUE(
                    std::ranges::equal(response->attachment, make_fragments(shard, kFirstEpoch, 1, kAppendCount)));
                ++reply_count;
            }));
        }
    }

    size_t reply_count = 0;

private:
    TaskScope scope_{simulation.get_runtime().executor};
};

TEST_F(BulkReadTest, ShardsShareOneSweepOfLargeReads) {
    ASSERT_TRUE(simulation.run_until([this] { return reply_count == kShardCount; }));
    send_heartbeat();
    EXPECT_LT(get_counter("drive_log_read_bytes_total"), 1.3 * get_counter("drive_log_written_bytes_total"));
    EXPECT_LT(get_counter("drive_log_reads_total"), kAppendCount);
}

TEST_F(BulkReadTest, AClientReadDoesNotWaitForIt) {
    simulation.run_for(1ms);
    const Duration start_time = simulation.get_elapsed_time();
    EXPECT_FALSE(read_fragments(kAppendCount, kAppendCount).empty());
    EXPECT_LT(simulation.get_elapsed_time() - start_time, 15ms);
    EXPECT_EQ(reply_count, 0U);
}

}  // namespace
}  // namespace vdarray
