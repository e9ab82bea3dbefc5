#include "store/superseded_segments.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

RunList make_runs(const std::vector<uint64_t>& segment_numbers) {
    RunFooter footer;
    for (const uint64_t number : segment_numbers) footer.segments.push_back({{Epoch{1}, number}, kBlockSize});
    return {std::make_shared<const Run>(ShardAddress(), RunReference(), footer, std::span<const ChunkAddress>())};
}

std::vector<uint64_t> list_numbers(const SupersededSegments& segments) {
    std::vector<uint64_t> numbers;
    for (const SegmentUsage& segment : *segments.get_segments()) numbers.push_back(segment.id.number);
    return numbers;
}

TEST(SupersededSegmentsTest, EachMergeAddsTheSegmentsOfTheDurableCheckpointThatItReleases) {
    const RunList durable_runs = make_runs({1, 2});
    SupersededSegments segments;
    segments.update_segments(durable_runs, make_runs({2, 3}));
    EXPECT_EQ(list_numbers(segments), (std::vector<uint64_t>{1}));
    segments.update_segments(durable_runs, make_runs({4}));
    EXPECT_EQ(list_numbers(segments), (std::vector<uint64_t>{1, 2}));
}

TEST(SupersededSegmentsTest, KeepsEveryReleasedSegmentUntilTheDurableCheckpointIsKnown) {
    SupersededSegments segments;
    const RunList last_runs = make_runs({4});
    for (const RunList& runs : {make_runs({1, 2}), make_runs({2, 3}), last_runs})
        segments.update_segments(std::nullopt, runs);
    EXPECT_EQ(list_numbers(segments), (std::vector<uint64_t>{1, 2, 3}));
    segments.update_segments(make_runs({1}), last_runs);
    EXPECT_EQ(list_numbers(segments), (std::vector<uint64_t>{1}));
}

}  // namespace
}  // namespace vdarray
