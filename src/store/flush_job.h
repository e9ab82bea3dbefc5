#pragma once

#include "store/job_runner.h"
#include "store/memtable.h"
#include "store/run.h"

namespace vdarray {

struct FlushInput {
    std::shared_ptr<const Memtable> memtable;
    std::map<BlockKey, BlockImage> merged_blocks;  // Partial keys, with the older sectors that were readable.
};

struct FlushOutput {
    RunPointer run;                           // Null if the memtable changes no block.
    std::optional<double> compression_ratio;  // Absent if too few blocks were written to tell.
};

// Writes the blocks of a memtable in key order, and their run in the same segment.
Task<FlushOutput> write_memtable(const JobContext& context, const FlushInput& input);

}  // namespace vdarray
