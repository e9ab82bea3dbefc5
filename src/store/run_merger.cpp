#include "store/run_merger.h"

#include "store/map_page.h"
#include "store/run_writer.h"

namespace vdarray {
namespace {

constexpr uint32_t kReleasedSegmentIndex = std::numeric_limits<uint32_t>::max();

// Bypasses the cache, which belongs to the worker, unless `run` is resident.
Task<Result<std::shared_ptr<Partition>>> load_partition_with_pages(const ChunkReader& reader, const Run& run,
                                                                   size_t index) {
    if (run.is_resident()) co_return run.cached_partitions[index];
    const Result<std::shared_ptr<Partition>> loaded = co_await load_partition(reader, run, index);
    CO_RETURN_IF_ERROR(loaded.status());
    Partition& partition = **loaded;
    Result<std::vector<Chunk>> pages = co_await load_pages(reader, run, partition.pages);
    CO_RETURN_IF_ERROR(pages.status());
    for (Chunk& page : *pages) partition.cached_pages.push_back({partition.cached_pages.size(), std::move(page.bytes)});
    co_return loaded;
}

}  // namespace

RunMerger::RunMerger(const ChunkReader& reader, const RunList& runs) : reader_(reader) {
    for (const RunPointer& run : runs) {
        Cursor& cursor = cursors_.emplace_back(Cursor{.run = run.get()});
        for (const SegmentUsage& segment : run->footer.segments) {
            cursor.segment_indexes.push_back(segment.is_released() ? kReleasedSegmentIndex : segments_.size());
            if (!segment.is_released()) segments_.push_back(segment);
        }
    }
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
    for (const SegmentUsage& segment : segments_) segments.push_back({segment.id, segment.stored_bytes});
    return segments;
}

BlockKey RunMerger::Cursor::get_next_partition_key() const {
    const std::vector<IndexEntry>& partitions = run->footer.partitions;
    return next_partition_index < partitions.size() ? partitions[next_partition_index].first_key : kAllKeys.end;
}

Task<Status> RunMerger::read_next_partition(Cursor& cursor) {
    const auto partition = co_await load_partition_with_pages(reader_, *cursor.run, cursor.next_partition_index++);
    CO_RETURN_IF_ERROR(partition.status());
    std::vector<EntryList> lists{(*partition)->get_tombstone_entries()};
    EntryList& blocks = lists.emplace_back(std::move(cursor.entries));
    blocks.clear();
    blocks.reserve((*partition)->pages.size() * kMaxPageEntryCount);
    for (const Partition::CachedPage& page : (*partition)->cached_pages) MapPage(page.bytes).append_entries(blocks);
    for (MapEntry& entry : blocks) entry.location.segment_index = cursor.segment_indexes[entry.location.segment_index];
    cursor.entries = overlay_entries(std::move(lists));
    co_return Status();
}

Task<Result<EntryList>> RunMerger::read_next_entries() {
    KeyRange window{position_, end_};
    for (Cursor& cursor : cursors_) {
        if (cursor.get_next_partition_key() <= position_) {
            CO_RETURN_IF_ERROR(co_await read_next_partition(cursor));
        }
        window.end = std::min(window.end, cursor.get_next_partition_key());
    }
    std::vector<EntryList> lists;
    lists.reserve(cursors_.size());
    for (const Cursor& cursor : cursors_) lists.push_back(clip_entries(cursor.entries, window));
    position_ = window.end;
    EntryList entries = overlay_entries(std::move(lists));
    for (const MapEntry& entry : entries) {
        if (entry.location.segment_index != kReleasedSegmentIndex) continue;
        co_return make_error(StatusCode::kDataLoss, "block key={} is in a released segment", entry.keys.begin);
    }
    co_return entries;
}

Task<Result<MergeOutput>> merge_runs(const JobContext& context, const RunList& runs) {
    RunMerger merger(context.reader, runs);
    const uint8_t tier = runs.front()->footer.tier + 1;
    RunWriter writer(context, context.metrics.map,
                     {.tier = tier, .inherited_segments = merger.get_uncounted_segments()});
    while (!merger.is_finished()) {
        const Result<EntryList> entries = co_await merger.read_next_entries();
        CO_RETURN_IF_ERROR(entries.status());
        for (const MapEntry& entry : *entries) writer.add_entry(entry);
        co_await writer.yield_thread();
    }
    MergeOutput output;
    output.merged_run = writer.finish_run(output.released_segments);
    co_await writer.wait_until_written();
    co_return output;
}

}  // namespace vdarray
