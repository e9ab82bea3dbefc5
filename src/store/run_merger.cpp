#include "store/run_merger.h"

#include "store/map_page.h"
#include "store/run_writer.h"
#include "store/version_pruner.h"

namespace vdarray {
namespace {

constexpr uint32_t kReleasedSegmentIndex = std::numeric_limits<uint32_t>::max();
constexpr size_t kPartitionsPerRead = 8;  // About 450 KiB with their pages.
constexpr size_t kMaxOldestRunReadCount = 8;

// Bypasses the cache, which belongs to the worker.
Task<Result<PartitionList>> load_partitions_with_pages(const ChunkReader& reader, const Run& run, size_t first_index,
                                                       size_t count) {
    const Result<PartitionList> partitions = co_await load_partitions(reader, run, first_index, count);
    CO_RETURN_IF_ERROR(partitions.status());
    std::vector<IndexEntry> index;
    for (const auto& partition : *partitions)
        index.insert(index.end(), partition->pages.begin(), partition->pages.end());
    Result<std::vector<Chunk>> pages = co_await load_pages(reader, run, index);
    CO_RETURN_IF_ERROR(pages.status());
    auto page = pages->begin();
    for (const auto& partition : *partitions) {
        for (size_t page_index = 0; page_index < partition->pages.size(); ++page_index, ++page) {
            partition->cached_pages.push_back({page_index, std::move(page->bytes)});
        }
    }
    co_return partitions;
}

}  // namespace

RunMerger::RunMerger(const ChunkReader& reader, const RunList& runs) : reader_(reader) {
    for (const RunPointer& run : runs) {
        Cursor& cursor = cursors_.emplace_back(Cursor{.run = run.get()});
        for (const SegmentUsage& segment : run->footer.segments) {
            cursor.segment_indexes.push_back(segment.is_released() ? kReleasedSegmentIndex : segments_.size());
            if (!segment.is_released()) segments_.push_back(segment);
        }
        if (run->is_partial()) {
            cursors_.pop_back();
            continue;
        }
        cursor.dropped_families = dropped_families_;
        for (const VolumeUsage& usage : run->footer.volumes) {
            if (!dropped_families_.contains(usage.get_family())) cursor.remaining_volumes.push_back(usage.get_family());
            if (usage.is_dropped) dropped_families_.insert(usage.get_family());
        }
    }
    if (!cursors_.empty()) cursors_.back().max_read_count = kMaxOldestRunReadCount;
}

void RunMerger::set_key_range(KeyRange keys) {
    position_ = keys.begin;
    end_ = keys.end;
    for (Cursor& cursor : cursors_) {
        const size_t count = count_index_entries_up_to(cursor.run->footer.partitions, keys.begin);
        if (count > cursor.next_partition_index) cursor.next_partition_index = count - 1;
    }
}

std::vector<SegmentUsage> RunMerger::get_uncounted_segments() const {
    std::vector<SegmentUsage> segments;
    segments.reserve(segments_.size());
    for (const SegmentUsage& segment : segments_) {
        segments.push_back(
            {.id = segment.id, .stored_bytes = segment.stored_bytes, .has_plaintext = segment.has_plaintext});
    }
    return segments;
}

BlockKey RunMerger::Cursor::get_next_partition_key() const {
    const std::vector<IndexEntry>& partitions = run->footer.partitions;
    return next_partition_index < partitions.size() ? partitions[next_partition_index].first_key : kAllKeys.end;
}

bool RunMerger::Cursor::is_partition_dropped(size_t index) const {
    if (remaining_volumes.size() == run->footer.volumes.size()) return false;
    const std::vector<IndexEntry>& partitions = run->footer.partitions;
    const BlockKey end = index + 1 < partitions.size() ? partitions[index + 1].first_key : kAllKeys.end;
    const auto volume = std::ranges::lower_bound(remaining_volumes, get_block_family(partitions[index].first_key));
    return volume == remaining_volumes.end() || make_block_key(*volume, 0) >= end;
}

void RunMerger::start_reads(Cursor& cursor, size_t index) {
    while (!cursor.reads.empty() && cursor.reads.front().end_index <= index) cursor.reads.pop_front();
    const size_t limit = count_index_entries_up_to(cursor.run->footer.partitions, end_ - 1);
    while (cursor.reads.size() < cursor.max_read_count) {
        const size_t first_index = cursor.reads.empty() ? index : cursor.reads.back().end_index;
        if (first_index >= limit) return;
        size_t count = 0;
        while (count < std::min(kPartitionsPerRead, limit - first_index) &&
               !cursor.is_partition_dropped(first_index + count))
            ++count;
        if (count == 0) return;
        cursor.reads.push_back(
            {first_index, first_index + count,
             start_task(*read_tasks_, load_partitions_with_pages(reader_, *cursor.run, first_index, count))});
    }
}

Task<Result<std::shared_ptr<Partition>>> RunMerger::get_partition(Cursor& cursor, size_t index) {
    if (cursor.is_partition_dropped(index)) co_return std::make_shared<Partition>();
    if (cursor.run->is_resident()) co_return cursor.run->cached_partitions[index];
    if (!read_tasks_) read_tasks_.emplace(co_await GetExecutor{});
    start_reads(cursor, index);
    PartitionRead& read = cursor.reads.front();
    if (read.partitions.empty()) {
        Result<PartitionList> partitions = co_await read.result;
        CO_RETURN_IF_ERROR(partitions.status());
        read.partitions = *std::move(partitions);
    }
    co_return read.partitions[index - read.first_index];
}

Task<Status> RunMerger::read_next_partition(Cursor& cursor) {
    const auto partition = co_await get_partition(cursor, cursor.next_partition_index++);
    CO_RETURN_IF_ERROR(partition.status());
    EntryList rows = std::move(cursor.entries);
    rows.clear();
    rows.reserve((*partition)->pages.size() * kMaxPageEntryCount);
    for (const Partition::CachedPage& page : (*partition)->cached_pages) MapPage(page.bytes).append_entries(rows);
    for (MapEntry& row : rows) {
        row.location.segment_index = row.is_tombstone() ? 0 : cursor.segment_indexes[row.location.segment_index];
    }
    cursor.entries = (*partition)->add_tombstones(std::move(rows));
    if (cursor.dropped_families.empty()) co_return Status();
    std::erase_if(cursor.entries, [&](const MapEntry& entry) {
        // A tombstone of format version 1 can span several families.
        const FamilyId family = get_block_family(entry.keys.begin);
        return cursor.dropped_families.contains(family) && get_block_family(entry.keys.end - 1) == family;
    });
    co_return Status();
}

IncompleteBlock RunMerger::collect_older_chunks(BlockKey key, BlockVersion version) const {
    IncompleteBlock merged{.key = key, .version = version};
    for (const Cursor& cursor : cursors_) {
        const EntryList entries = clip_entries(cursor.entries, {key, key + 1});
        const auto position = std::ranges::find(entries, version, &MapEntry::version);
        if (position == entries.end()) continue;
        const MapEntry& entry = *position;
        if (!entry.is_tombstone()) merged.older_chunks.push_back(entry.location);
        merged.fallback = IncompleteBlock::Fallback::kZeros;
        if (!entry.is_incomplete()) break;
        const IncompleteBlock block = cursor.run->footer.get_incomplete_block(key, version);
        for (ChunkLocation location : block.older_chunks) {
            location.segment_index = cursor.segment_indexes[location.segment_index];
            merged.older_chunks.push_back(location);
        }
        merged.fallback = block.fallback;
        if (merged.fallback != IncompleteBlock::Fallback::kOlderEntries) break;
    }
    merged.older_chunks.erase(merged.older_chunks.begin());  // The merged entry refers to the newest chunk.
    return merged;
}

Task<Result<EntryList>> RunMerger::read_next_entries() {
    incomplete_blocks_.clear();
    KeyRange window{position_, end_};
    for (Cursor& cursor : cursors_) {
        Status status = cursor.run->check_loaded();
        if (cursor.get_next_partition_key() <= position_) status.Update(co_await read_next_partition(cursor));
        if (!status.ok()) {
            unreadable_run_ = cursor.run;
            co_return status;
        }
        window.end = std::min(window.end, cursor.get_next_partition_key());
    }
    std::vector<EntryList> lists;
    lists.reserve(cursors_.size());
    for (const Cursor& cursor : cursors_) lists.push_back(clip_entries(cursor.entries, window));
    position_ = window.end;
    EntryList entries = overlay_entries(std::move(lists));
    for (const MapEntry& entry : entries) {
        bool is_released = entry.location.segment_index == kReleasedSegmentIndex;
        if (entry.is_incomplete()) {
            const IncompleteBlock& block = incomplete_blocks_[{entry.keys.begin, entry.version}] =
                collect_older_chunks(entry.keys.begin, entry.version);
            is_released |=
                std::ranges::count(block.older_chunks, kReleasedSegmentIndex, &ChunkLocation::segment_index) > 0;
        }
        if (!is_released) continue;
        co_return make_error(StatusCode::kDataLoss, "block key={} is in a released segment", entry.keys.begin);
    }
    co_return entries;
}

Task<Result<MergeOutput>> merge_runs(const JobContext& context, const RunList& runs) {
    RunMerger merger(context.reader, runs);
    const uint8_t tier = runs.front()->footer.tier + 1;
    RunWriter writer(context, context.metrics.map,
                     {.tier = tier,
                      .inherited_segments = merger.get_uncounted_segments(),
                      .dropped_families = merger.get_dropped_families()});
    VersionPruner pruner(*context.version_tree, context.reader.shard, /*is_base=*/false);
    while (!merger.is_finished()) {
        Result<EntryList> entries = co_await merger.read_next_entries();
        CO_RETURN_IF_ERROR(entries.status());
        pruner.prune_entries(*entries);
        for (const MapEntry& entry : *entries) {
            writer.add_entry(entry);
            if (entry.is_incomplete()) writer.add_incomplete_block(merger.get_incomplete_block(entry));
        }
        co_await writer.yield_thread();
    }
    MergeOutput output{.pruned_block_counts = pruner.get_pruned_block_counts()};
    output.merged_run = writer.finish_run(output.released_segments);
    co_await writer.wait_until_written();
    co_return output;
}

}  // namespace vdarray
