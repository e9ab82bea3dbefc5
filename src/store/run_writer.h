#pragma once

#include <set>

#include "common/codec.h"
#include "store/run.h"
#include "store/segment_packer.h"

namespace vdarray {

// Streams one run, and optionally the blocks that it refers to, into segments of its own. Memory use is one partition
// and the footer, plus the whole run for as long as it is small enough to stay resident.
class RunWriter {
public:
    struct Options {
        uint8_t tier = 0;
        bool is_base = false;  // No older run exists, so filters are omitted.
        // The segments of the merged runs, with no live chunks counted. Entries may refer to them by index.
        std::vector<SegmentUsage> inherited_segments;
        Placement placement = Placement::kProportional;
        uint64_t min_pipeline_bytes = 0;
        RunPointer partial_run;               // To continue, if not null. Its table starts with `inherited_segments`.
        std::set<FamilyId> dropped_families;  // See VolumeUsage::is_dropped.
    };

    RunWriter(const JobContext& context, const SegmentCounters& counters, Options options);

    // Stores a block, and encrypts it if it is in plaintext and the cipher is active. It counts as live once add_entry
    // refers to it. `checksum` is the CRC32C of `bytes`.
    ChunkLocation write_block(BlockKey key, ByteSpan bytes, uint32_t checksum);
    // Entries must be in the order of an EntryList.
    void add_entry(const MapEntry& entry);
    // Must follow the add_entry call of each incomplete entry.
    void add_incomplete_block(IncompleteBlock block);
    // Stops counting the block at `location` as live. A newer run must shadow its entry from the start.
    void mark_block_shadowed(const ChunkLocation& location);
    // These two set members of RunFooter.
    void set_family_usages(FamilyUsageMap usages) { footer_.families = std::move(usages); }
    void mark_versions_superseded() { footer_.has_superseded_versions = true; }
    const RunFooter& get_footer() const { return footer_; }
    bool is_base() const { return is_base_; }
    // See RunFooter.
    void set_input_run_count(uint32_t count) { footer_.input_run_count = count; }
    void set_expected_size(uint64_t size) { packer_.set_expected_size(size); }
    Task<> yield_thread() { return packer_.yield_thread(); }

    // Returns null if the run has no entries. Appends the inherited segments without live blocks to `released`.
    // The run may be used once wait_until_written() has returned.
    RunPointer finish_run(std::vector<SegmentUsage>& released);
    // Returns the entries so far as a partial run, which does not hold the inherited segments, or null if there are
    // none.
    RunPointer suspend_run(std::optional<PassProgress> progress);
    Task<> wait_until_written() { return packer_.wait_until_written(); }

private:
    void count_live_block(const ChunkLocation& location);
    EntryStack get_last_stack() const { return std::span(rows_).subspan(stack_index_); }
    void finish_stack();
    bool try_extend_tombstone(EntryStack stack);
    RunPointer seal_run();
    void write_pages(size_t row_count);
    void write_remaining_entries();
    void write_partition();
    ChunkLocation write_map_chunk(ByteSpan bytes);
    RunReference write_footer(std::vector<ChunkAddress>& footer_chunks);

    SegmentPacker packer_;
    BlockCipher& cipher_;
    const ShardAddress& shard_;
    const bool is_base_;
    const size_t max_resident_bytes_;
    const size_t inherited_segment_count_;
    const std::set<FamilyId> dropped_families_;
    RunFooter footer_;
    EntryList rows_;          // Not yet in a page.
    size_t stack_index_ = 0;  // Of the first of `rows_` that finish_stack has not seen.
    EntryList last_tombstone_stack_;
    Partition partition_;
    std::optional<BlockKey> partition_first_key_;
    std::vector<BlockKey> partition_keys_;
    std::vector<std::shared_ptr<Partition>> resident_partitions_;
    size_t resident_bytes_ = 0;
};

}  // namespace vdarray
