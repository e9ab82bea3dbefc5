#include "log/root_order.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

Root make_root(Sequence durable_sequence, std::optional<Sequence> local_sequence, Sequence commit_sequence) {
    Root root{.commit_sequence = commit_sequence, .checkpoint = {.flushed_sequence = durable_sequence}};
    if (local_sequence) root.local_checkpoint = Checkpoint{.flushed_sequence = *local_sequence};
    return root;
}

TEST(RootOrderTest, AcceptsRisingSequencesAndAnOmittedLocalCheckpoint) {
    for (const Root& next : {make_root(2, 4, 6), make_root(7, 7, 7), make_root(2, std::nullopt, 6)})
        EXPECT_EQ(check_root_order(make_root(2, 4, 6), next), Status());
}

TEST(RootOrderTest, RejectsFallingAndUnorderedSequences) {
    for (const Root& next : {make_root(1, 4, 6), make_root(2, 3, 6), make_root(2, 4, 5), make_root(5, 4, 6),
                             make_root(2, 7, 6), make_root(7, std::nullopt, 6)})
        EXPECT_EQ(check_root_order(make_root(2, 4, 6), next).code(), StatusCode::kInternal);
}

TEST(RootOrderTest, AcceptsTheSuccessorOfAnUnorderedStoredRoot) {
    EXPECT_EQ(check_root_order(make_root(5, 4, 3), make_root(5, 4, 3)), Status());
}

}  // namespace
}  // namespace vdarray
