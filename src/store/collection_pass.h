#pragma once

#include <set>

#include "store/collection_policy.h"
#include "store/run_merger.h"

namespace vdarray {

struct PassInput {
    RunList runs;  // Every run of the shard.
    CollectionPlan plan;
    std::set<SegmentId> unreadable_segments;  // Never chosen as victims.
};

struct PassOutput {
    MergeOutput merge;
    CollectionHistory history;
    std::set<SegmentId> unreadable_segments;  // Those of the input, and the victims that could not be read.
};

// One mark-and-sweep pass. Merges all the runs into a base run, which counts the live bytes of every segment and finds
// the live blocks of the candidates. Then copies those of the best candidates, the victims, to new segments.
// Fails only if a run is unreadable.
Task<Result<PassOutput>> run_collection_pass(const JobContext& context, const PassInput& input);

}  // namespace vdarray
