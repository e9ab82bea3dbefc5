#include "store/volume_damage.h"

#include "store/run_merger.h"

namespace vdarray {

Task<Result<std::set<VolumeId>>> find_volumes_in_segments(const ChunkReader& reader, const RunList& runs,
                                                          const std::set<SegmentId>& segments) {
    std::set<VolumeId> volumes;
    for (RunMerger merger(reader, runs); !merger.is_finished();) {
        const Result<EntryList> entries = co_await merger.read_next_entries();
        CO_RETURN_IF_ERROR(entries.status());
        for (const MapEntry& entry : *entries) {
            if (entry.is_tombstone()) continue;
            const SegmentId segment = merger.get_segments()[entry.location.segment_index].id;
            if (segments.contains(segment)) volumes.insert(get_block_volume(entry.keys.begin));
        }
        co_await sleep_for(0ns);
    }
    co_return volumes;
}

}  // namespace vdarray
