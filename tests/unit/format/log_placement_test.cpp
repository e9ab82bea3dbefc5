#include <gtest/gtest.h>

#include <set>

#include "format/topology.h"

namespace vdarray {
namespace {

TEST(LogPlacementTest, LoadsDriveGroupsEquallyWithFewBatchStreams) {
    for (const auto& [drive_group_count, has_shared_log_streams, stream_count] : {std::tuple{1U, false, 2U},
                                                                                  {2, false, 4},
                                                                                  {3, false, 6},
                                                                                  {4, false, 4},
                                                                                  {6, false, 6},
                                                                                  {8, false, 8},
                                                                                  {1, true, 2},
                                                                                  {2, true, 2},
                                                                                  {3, true, 6},
                                                                                  {4, true, 4}}) {
        constexpr ShardId kShardCount = 48;
        std::vector<size_t> log_counts(drive_group_count);
        std::set<std::pair<size_t, size_t>> streams;
        for (ShardId shard = 0; shard < kShardCount; ++shard) {
            const size_t drive_group = choose_log_drive_group(shard, drive_group_count, has_shared_log_streams);
            ++log_counts.at(drive_group);
            streams.emplace(shard % kControllerCount, drive_group);
        }
        EXPECT_EQ(log_counts, std::vector<size_t>(drive_group_count, kShardCount / drive_group_count));
        EXPECT_EQ(streams.size(), stream_count);
    }
}

}  // namespace
}  // namespace vdarray
