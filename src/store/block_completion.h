#pragma once

#include <set>

#include "store/run_merger.h"
#include "store/run_writer.h"

namespace vdarray {

// Combines the chunks of each incomplete block during one step of a collection pass, as far as they are readable.
class BlockCompletion {
public:
    // `base` writes the base run that inherits the segments of `merger`.
    BlockCompletion(const JobContext& context, const RunMerger& merger, RunWriter& base)
        : context_(context), merger_(merger), base_(base) {}

    // `entries` is the merger's last result, after pruning.
    Task<> read_blocks(const EntryList& entries);
    // Adds an incomplete entry of the last read_blocks call to the base run, with one new chunk for the readable ones.
    void add_entry(MapEntry entry);
    const std::set<SegmentId>& get_unreadable_segments() const { return unreadable_segments_; }

private:
    struct CombinedBlock {
        std::vector<ChunkLocation> chunks;  // From newest to oldest: of the entry's version, and then of its ancestors.
        IncompleteBlock::Fallback fallback = IncompleteBlock::Fallback::kOlderEntries;  // Below `chunks`.
        BlockImage image;
        size_t chunk_count = 0;  // The newest chunks, which `image` combines.
    };

    // `stack` starts with an incomplete entry.
    CombinedBlock list_chunks(EntryStack stack) const;
    Task<> read_block(EntryStack stack);

    const JobContext& context_;
    const RunMerger& merger_;
    RunWriter& base_;
    std::map<std::pair<BlockKey, BlockVersion>, CombinedBlock> blocks_;
    std::set<SegmentId> unreadable_segments_;
    bool has_timed_out_ = false;
};

}  // namespace vdarray
