#pragma once

#include <deque>
#include <map>
#include <set>

#include "store/job_runner.h"
#include "store/run.h"

namespace vdarray {

// Streams the overlay of adjacent runs, with one decoded partition per run in memory, and reads ahead.
class RunMerger {
public:
    // `reader` and `runs` must outlive the merger.
    RunMerger(const ChunkReader& reader, const RunList& runs);

    // Restricts the merge to `keys`, which must not begin before the entries read so far end.
    void set_key_range(KeyRange keys);
    // Returns the unreleased segments of all the runs. The merged entries refer to this table.
    const std::vector<SegmentUsage>& get_segments() const { return segments_; }
    // Returns get_segments() with no live chunks counted.
    std::vector<SegmentUsage> get_uncounted_segments() const;
    bool is_finished() const { return position_ == end_; }
    // Returns the next entries, which may be none.
    Task<Result<EntryList>> read_next_entries();
    // `entry` must be an incomplete one of the last result of read_next_entries().
    const IncompleteBlock& get_incomplete_block(const MapEntry& entry) const {
        return incomplete_blocks_.at({entry.keys.begin, entry.version});
    }
    // See VolumeUsage::is_dropped.
    const std::set<FamilyId>& get_dropped_families() const { return dropped_families_; }
    // Returns the run that made read_next_entries() fail, or null if no single run did.
    const Run* get_unreadable_run() const { return unreadable_run_; }

private:
    struct PartitionRead {
        size_t first_index = 0;
        size_t end_index = 0;
        Future<Result<PartitionList>> result;
        PartitionList partitions;  // Empty until `result` has been awaited.
    };
    struct Cursor {
        BlockKey get_next_partition_key() const;
        // True if newer runs drop every volume of the partition, so that it need not be readable.
        bool is_partition_dropped(size_t index) const;

        const Run* run = nullptr;
        std::vector<uint32_t> segment_indexes;    // Maps the run's segment table to `segments_`.
        std::vector<FamilyId> remaining_volumes;  // Ascending: those of the run that no newer run drops.
        std::set<FamilyId> dropped_families;      // By newer runs.
        size_t next_partition_index = 0;
        EntryList entries;  // Of the current partition.
        size_t max_read_count = 2;
        std::deque<PartitionRead> reads;  // Of consecutive partitions, from the current or the next one.
    };

    void start_reads(Cursor& cursor, size_t index);
    Task<Result<std::shared_ptr<Partition>>> get_partition(Cursor& cursor, size_t index);
    Task<Status> read_next_partition(Cursor& cursor);
    IncompleteBlock collect_older_chunks(BlockKey key, BlockVersion version) const;

    const ChunkReader& reader_;
    std::vector<SegmentUsage> segments_;
    std::deque<Cursor> cursors_;
    BlockKey position_ = kAllKeys.begin;
    BlockKey end_ = kAllKeys.end;
    std::set<FamilyId> dropped_families_;
    std::map<std::pair<BlockKey, BlockVersion>, IncompleteBlock> incomplete_blocks_;
    const Run* unreadable_run_ = nullptr;
    std::optional<TaskScope> read_tasks_;
};

// The runs that replace the inputs of a merge.
struct MergeOutput {
    RunPointer merged_run;      // Null if no entry is left.
    RunPointer relocation_run;  // Null unless collection moved blocks. It shadows their entries in `merged_run`.
    std::vector<SegmentUsage> released_segments;
    bool is_partial = false;                // The merge stopped before the last key, so its inputs are still needed.
    FamilyBlockCounts pruned_block_counts;  // Of the blocks that no dataset needs.
};

// Merges `runs`, which are adjacent and of one tier, into one run of the next tier.
Task<Result<MergeOutput>> merge_runs(const JobContext& context, const RunList& runs);

}  // namespace vdarray
