#include "store/volume_damage.h"

#include "store/run_merger.h"

namespace vdarray {

bool may_have_lost_sectors(const RunList& runs) {
    return std::ranges::any_of(runs, [](const RunPointer& run) {
        return run->reference.format_version < kSinceVersion3.version ||
               std::ranges::count(run->footer.incomplete_blocks, IncompleteBlock::Fallback::kNone,
                                  &IncompleteBlock::fallback) > 0;
    });
}

Task<Result<std::set<VolumeId>>> find_volumes_in_segments(const ChunkReader& reader, const RunList& runs,
                                                          const std::set<SegmentId>& segments) {
    std::set<VolumeId> volumes;
    RunMerger merger(reader, runs);
    const auto is_in_segments = [&](const ChunkLocation& location) {
        return segments.contains(merger.get_segments()[location.segment_index].id);
    };
    while (!merger.is_finished()) {
        const Result<EntryList> entries = co_await merger.read_next_entries();
        CO_RETURN_IF_ERROR(entries.status());
        for (const MapEntry& entry : *entries) {
            if (entry.is_tombstone()) continue;
            bool is_affected = is_in_segments(entry.location);
            if (entry.is_incomplete()) {
                const IncompleteBlock& block = merger.get_incomplete_block(entry.keys.begin);
                is_affected |= block.fallback == IncompleteBlock::Fallback::kNone ||
                               std::ranges::any_of(block.older_chunks, is_in_segments);
            }
            if (is_affected) volumes.insert(get_block_volume(entry.keys.begin));
        }
        co_await sleep_for(0ns);
    }
    co_return volumes;
}

}  // namespace vdarray
