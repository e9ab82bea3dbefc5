#pragma once

#include <set>

#include "store/collection_policy.h"
#include "store/run_merger.h"

namespace vdarray {

struct PassInput {
    RunList runs;  // The partial runs of the pass, if any, and its inputs.
    CollectionPlan plan;
    std::set<SegmentId> unreadable_segments;  // Never chosen as victims.
    uint32_t input_run_count = 0;             // See RunFooter. If it is 0, no run is older than `runs`.
};

struct PassOutput {
    MergeOutput merge;
    std::optional<CollectionHistory> history;  // Present if the pass is complete.
    bool has_progress = true;                  // False if the complete pass merged and freed nothing.
    std::set<SegmentId> unreadable_segments;   // Those of the input, and the victims that could not be read.
};

// Returns an upper bound for the segments in flight, the marked blocks and the pending reads of one step.
uint64_t estimate_step_memory(const CollectionPlan& plan, const ShardSummary& shard, size_t strip_size);

// One mark-and-sweep pass. Merges all the runs into a base run, which counts the live bytes of every segment and finds
// the live blocks of the candidates. Then copies those of the best candidates, the victims, to new segments.
//
// A pass that exceeds CollectionPlan::max_step_block_count takes several steps, each over a range of keys. It selects
// its victims by the counts of the previous pass, and every step but the last returns partial runs, which hold all its
// state. Fails only if a run is unreadable, and then sets `unreadable_run`, if that is given and the run is known.
Task<Result<PassOutput>> run_collection_step(const JobContext& context, const PassInput& input,
                                             const Run** unreadable_run = nullptr);

}  // namespace vdarray
