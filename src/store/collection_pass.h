#pragma once

#include <set>

#include "store/collection_policy.h"
#include "store/run_merger.h"

namespace vdarray {

struct PassInput {
    RunList runs;  // Every run of the shard, or the partial runs of a pass and every run below them.
    CollectionPlan plan;
    std::set<SegmentId> unreadable_segments;  // Never chosen as victims.
};

struct PassOutput {
    MergeOutput merge;
    std::optional<CollectionHistory> history;  // Present if the pass is complete.
    bool has_progress = true;                  // False if the complete pass merged and freed nothing.
    std::set<SegmentId> unreadable_segments;   // Those of the input, and the victims that could not be read.
};

// One mark-and-sweep pass. Merges all the runs into a base run, which counts the live bytes of every segment and finds
// the live blocks of the candidates. Then copies those of the best candidates, the victims, to new segments.
//
// A pass that exceeds CollectionPlan::max_step_block_count takes several steps, each over a range of keys. It selects
// its victims by the counts of the previous pass, and every step but the last returns partial runs, which hold all its
// state. Fails only if a run is unreadable.
Task<Result<PassOutput>> run_collection_step(const JobContext& context, const PassInput& input);

}  // namespace vdarray
