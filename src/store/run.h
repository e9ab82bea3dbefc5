// A run is an immutable EntryList, stored as a tree of chunks: a footer, partitions and pages.
//
// Each segment of a shard is in the segment table of exactly one run. The list of runs is therefore the whole
// manifest, a flush adds to it only its own run, and a merge can tell by itself which segments have no live chunk.
#pragma once

#include <memory>

#include "store/bloom_filter.h"
#include "store/chunk.h"
#include "store/map_entry.h"
#include "store/pool_space.h"

namespace vdarray {

// Flush produces tier 0, and merging runs of one tier produces the next. Collection produces the bottom tier.
constexpr uint8_t kBottomTier = 0xff;
// The output so far of a collection pass, directly above its inputs. It holds its segments, but look-ups and merges
// ignore its entries.
constexpr uint8_t kPartialTier = 0xfe;

struct SegmentUsage {
    SegmentId id;
    uint32_t stored_bytes = 0;  // 0 once the segment is released: only shadowed entries still refer to it.
    uint32_t live_bytes = 0;    // Chunks of this run, including the blocks that newer runs shadow.
    uint32_t live_block_count = 0;
    bool has_plaintext = true;  // In any block, live or not.

    bool is_released() const { return stored_bytes == 0; }
    uint32_t get_strip_payload_size() const { return stored_bytes / id.get_data_strip_count(); }
    uint32_t get_garbage_bytes() const { return stored_bytes - live_bytes; }
    double get_live_fraction() const { return static_cast<double>(live_bytes) / stored_bytes; }
    VDARRAY_FIELDS(id, stored_bytes, live_bytes, live_block_count, kSinceVersion4, has_plaintext)
};

// Refers to the page or partition that holds the entries from `first_key` up to the `first_key` of the next one.
// A stack lies in one partition, and in one page if it fits. Otherwise it starts a page, and continues in pages with
// the same `first_key`.
struct IndexEntry {
    BlockKey first_key = 0;
    ChunkLocation location;

    VDARRAY_FIELDS(first_key, location)
};

// Returns the number of entries of `index` whose first_key is at most `key`.
size_t count_index_entries_up_to(std::span<const IndexEntry> index, BlockKey key);

struct Partition {
    struct CachedPage {
        size_t index = 0;
        Buffer bytes;
    };

    struct PageRange {
        size_t begin = 0;
        size_t end = 0;
    };

    const KeyRange* find_tombstone(BlockKey key) const;
    // Returns the pages that hold the last stack at or before `key`.
    PageRange find_pages(BlockKey key) const;
    // Turns the rows of consecutive pages into entries. The result is valid only for the keys of those pages.
    EntryList add_tombstones(EntryList rows) const;
    const Buffer* find_cached_page(size_t index) const;
    size_t get_memory_size() const;  // Without cached pages.

    BloomFilter filter;  // Of the keys in `pages`.
    // Ascending: the keys of the stacks without a block. Rows at the first key give the versions, unless only 0 exists.
    std::vector<KeyRange> tombstones;
    std::vector<IndexEntry> pages;
    std::vector<CachedPage> cached_pages;

    VDARRAY_FIELDS(filter, tombstones, pages)
};

// What the next step of a collection pass needs besides the runs.
struct PassProgress {
    BlockKey next_key = 0;
    std::vector<uint32_t> victims;  // Indexes into the segment table.
    bool is_rebalancing = false;
    FamilyBlockCounts pruned_block_counts;

    VDARRAY_FIELDS(next_key, victims, is_rebalancing, kSinceVersion4, pruned_block_counts)
};

// Where to find the sectors that a block's chunk lacks, because flush could not read them. Such a block does not shadow
// its older entries: a merge lists those of the same version here, and keeps the one of the next visible version.
struct IncompleteBlock {
    // The source of the sectors that none of these chunks has.
    enum class Fallback : uint8_t {
        kOlderEntries,
        kZeros,
        kNone,  // They are lost. Format versions 1 and 2 kept no older versions.
    };

    BlockKey key = 0;
    std::vector<ChunkLocation> older_chunks;  // From newest to oldest.
    Fallback fallback = Fallback::kOlderEntries;
    BlockVersion version = 0;

    std::pair<BlockKey, BlockVersion> get_sort_key() const { return {key, ~version}; }
    VDARRAY_FIELDS(key, older_chunks, fallback, kSinceVersion4, version)
};

struct RunFooter {
    uint8_t tier = 0;
    uint64_t entry_count = 0;
    uint64_t tombstone_block_count = 0;
    std::vector<SegmentUsage> segments;
    std::vector<IndexEntry> partitions;
    std::vector<VolumeUsage> volumes;                // Ascending.
    std::optional<PassProgress> progress;            // Only in a partial base run.
    std::vector<IncompleteBlock> incomplete_blocks;  // In the order of their entries.
    // The number of inputs of a collection pass that left out older runs because one was unreadable. Otherwise 0.
    uint32_t input_run_count = 0;
    FamilyUsageMap families;  // Only in a base run.
    // Only in a run of relocated blocks: the base run below it may have higher versions of its keys.
    bool has_superseded_versions = false;

    // The entry of `key` and `version` must be incomplete.
    IncompleteBlock get_incomplete_block(BlockKey key, BlockVersion version) const;
    // Adds the chunk's segment to `segments` unless it is the last one, and extends its stored_bytes over the chunk.
    ChunkLocation register_chunk(const ChunkAddress& address);
    ChunkAddress get_address(const ChunkLocation& location) const {
        return {segments[location.segment_index].id, location.strip_index, location.offset, location.length};
    }

    VDARRAY_TAGGED_FIELDS(tier, entry_count, tombstone_block_count, segments, partitions, kSinceVersion2, volumes,
                          progress, kSinceVersion3, incomplete_blocks, input_run_count, kSinceVersion4, families,
                          has_superseded_versions)
};

// A footer that exceeds one chunk is split, and the list of its chunks is stored in the same way, `depth` times over.
struct RunReference {
    ChunkAddress address;
    uint8_t depth = 0;
    uint8_t format_version = 1;  // Of the run. Version 1 did not store it.

    VDARRAY_FIELDS(address, depth, kSinceVersion2, format_version)
};

// The oldest run with an entry of a volume that no newer run drops.
struct OldestVolumeRun {
    VolumeId volume = 0;
    uint16_t older_run_count = 0;

    VDARRAY_FIELDS(volume, older_run_count)
};

// Absent if the volumes are unknown or too many.
using VolumeIndex = std::optional<std::vector<OldestVolumeRun>>;

struct RunUsage {
    uint64_t stored_bytes = 0;
    uint64_t live_bytes = 0;
};

struct Run {
    // `footer_chunks` holds the chunks that `reference` leads to, in the order written. A stored footer cannot
    // account for them itself.
    Run(const ShardAddress& shard, RunReference reference, RunFooter footer,
        std::span<const ChunkAddress> footer_chunks);

    bool is_resident() const { return resident_bytes > 0; }
    bool is_partial() const { return footer.tier == kPartialTier; }
    // A placeholder is the last element of a RunList, and stands for runs of which the first has an unreadable footer.
    bool is_placeholder() const { return !unloaded_references.empty(); }
    // Fails for a placeholder, whose entries and segments are unknown.
    Status check_loaded() const;
    // True if no collection pass has merged the run.
    bool is_upper() const { return footer.tier < kPartialTier; }

    RunReference reference;
    RunFooter footer;
    RunUsage usage;
    DriveGroupBytes drive_group_bytes;
    std::map<size_t, size_t> narrow_segment_counts;  // By drive group: those with live blocks.
    std::vector<uint32_t> segment_sizes;  // Ascending: the stored bytes of each segment that has live blocks.
    size_t plaintext_segment_count = 0;
    uint64_t plaintext_bytes = 0;  // The stored bytes of those segments.
    size_t resident_bytes = 0;
    std::vector<RunReference> unloaded_references;
    VolumeIndex unloaded_volumes;
    // Parallel to footer.partitions. In a resident run, every partition and page is present and never changes, so any
    // thread may use them. In other runs, they belong to the BlockMap on the shard's worker.
    mutable std::vector<std::shared_ptr<Partition>> cached_partitions;
};

using PartitionList = std::vector<std::shared_ptr<Partition>>;
using RunPointer = std::shared_ptr<const Run>;
using RunList = std::vector<RunPointer>;  // From newest to oldest.

// These check the structure of what they read, so that no other code has to. load_run reads only the footer.
Task<Result<RunPointer>> load_run(const ChunkReader& reader, RunReference reference);
Task<Result<PartitionList>> load_partitions(const ChunkReader& reader, const Run& run, size_t first_index,
                                            size_t count);
Task<Result<std::vector<Chunk>>> load_pages(const ChunkReader& reader, const Run& run,
                                            std::span<const IndexEntry> pages);

}  // namespace vdarray
