#pragma once

#include "store/block_fetch.h"
#include "store/job_runner.h"
#include "store/memtable.h"
#include "store/run.h"

namespace vdarray {

// The contents, before a memtable, of the blocks that it changes only in part.
struct EarlierBlocks {
    std::vector<BlockKey> keys;
    BlockFetch::Images images;  // Parallel to `keys`. Sectors that were not readable are missing.
};

struct FlushInput {
    std::shared_ptr<const Memtable> memtable;
    EarlierBlocks earlier_blocks;
};

struct FlushOutput {
    RunPointer run;                           // Null if the memtable changes no block.
    std::optional<double> compression_ratio;  // Absent if too few blocks were written to tell.
};

// Writes the blocks of a memtable in key order, and their run in the same segment.
Task<FlushOutput> write_memtable(const JobContext& context, const FlushInput& input);

}  // namespace vdarray
