#pragma once

#include <set>

#include "store/run_merger.h"
#include "store/run_writer.h"

namespace vdarray {

// Combines the chunks of each incomplete block during one step of a collection pass, as far as they are readable.
class BlockCompletion {
public:
    // `base` writes the base run that inherits the segments of `merger`.
    BlockCompletion(const ChunkReader& reader, const RunMerger& merger, RunWriter& base)
        : reader_(reader), merger_(merger), base_(base) {}

    // `entries` is the merger's last result.
    Task<> read_blocks(const EntryList& entries);
    // Adds an incomplete entry of the last read_blocks call to the base run, with one new chunk for the readable ones.
    void add_entry(MapEntry entry);
    const std::set<SegmentId>& get_unreadable_segments() const { return unreadable_segments_; }

private:
    struct CombinedBlock {
        BlockImage image;
        size_t chunk_count = 0;  // The newest chunks, which `image` replaces.
    };

    Task<> read_block(MapEntry entry);

    const ChunkReader& reader_;
    const RunMerger& merger_;
    RunWriter& base_;
    std::map<BlockKey, CombinedBlock> blocks_;
    std::set<SegmentId> unreadable_segments_;
    bool has_timed_out_ = false;
};

}  // namespace vdarray
