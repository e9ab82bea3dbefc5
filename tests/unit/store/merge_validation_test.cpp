#include "store/merge_validation.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

const SegmentUsage kSegment{.stored_bytes = 1000};

RunPointer make_run(VolumeUsage usage, std::vector<SegmentUsage> segments = {}) {
    return std::make_shared<Run>(ShardAddress(), RunReference{.format_version = kFormatVersion},
                                 RunFooter{.segments = std::move(segments), .volumes = {usage}},
                                 std::span<const ChunkAddress>());
}

TEST(MergeValidation, RefusesAPartialOutputWithoutARun) {
    EXPECT_FALSE(validate_merge_output({make_run({1, 10})}, {.is_partial = true}).ok());
}

TEST(MergeValidation, RequiresTheBlocksThatNoTombstoneCanCover) {
    const RunList inputs{make_run({.volume = 1, .tombstone_block_count = 4}), make_run({1, 10})};
    EXPECT_TRUE(validate_merge_output(inputs, {.merged_run = make_run({1, 6})}).ok());
    EXPECT_FALSE(validate_merge_output(inputs, {.merged_run = make_run({1, 5})}).ok());
    EXPECT_FALSE(validate_merge_output(inputs, {}).ok());
}

TEST(MergeValidation, SubtractsOnlyThePrunedBlocksOfTheSameFamily) {
    const RunList inputs{make_run({1, 10})};
    MergeOutput output{.merged_run = make_run({1, 6})};
    output.pruned_block_counts = {{FamilyId{1}, 3}, {FamilyId{2}, 4}};
    EXPECT_FALSE(validate_merge_output(inputs, output).ok());
    output.pruned_block_counts[FamilyId{1}] = 4;
    EXPECT_TRUE(validate_merge_output(inputs, output).ok());
}

TEST(MergeValidation, RequiresEverySegmentToBeHeldOrReleased) {
    const RunList inputs{make_run({1}, {kSegment})};
    EXPECT_TRUE(validate_merge_output(inputs, {.merged_run = make_run({1}, {kSegment})}).ok());
    EXPECT_TRUE(validate_merge_output(inputs, {.released_segments = {kSegment}}).ok());
    EXPECT_FALSE(validate_merge_output(inputs, {.merged_run = make_run({1})}).ok());
}

}  // namespace
}  // namespace vdarray
