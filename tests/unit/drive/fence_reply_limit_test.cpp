#include "drive/fence_reply_limit.h"

#include <gtest/gtest.h>

#include "format/record.h"
#include "rpc/channel.h"

namespace vdarray {
namespace {

TEST(FenceReplyLimitTest, KeepsAsManyHeadersAsFitBesideTheBitmapOfAFullLog) {
    Fence::Reply reply{.lost_fragment_headers = Bytes(8 * kMiB)};
    limit_fence_reply(reply);
    EXPECT_EQ(reply.lost_fragment_headers.size(), 8 * kMiB);

    auto& sequences = reply.held.emplace_back().records.sequences;
    for (Sequence sequence = 0; sequence < 100'000'000; sequence += 64) sequences.insert_word(sequence, UINT64_MAX);
    ASSERT_GT(encode(reply).size(), Channel::kMaxBodySize);
    limit_fence_reply(reply);
    EXPECT_LE(encode(reply).size(), Channel::kMaxBodySize);
    EXPECT_GT(encode(reply).size(), Channel::kMaxBodySize - 2 * sizeof(RecordHeader));
    EXPECT_EQ(reply.lost_fragment_headers.size() % sizeof(RecordHeader), 0);
}

}  // namespace
}  // namespace vdarray
