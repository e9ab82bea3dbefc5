#include "controller/data_path/stored_roots.h"

#include "log/restore_point_manifests.h"
#include "log/root_copies.h"
#include "store/manifest.h"

namespace vdarray {

Task<Result<std::vector<ListedSegment>>> list_manifest_segments(ChunkReader reader, Bytes encoded_state,
                                                                bool omits_lost_runs) {
    const Result<RunList> runs = co_await load_runs(reader, decode_manifest_state(encoded_state), omits_lost_runs);
    CO_RETURN_IF_ERROR(runs.status());
    std::vector<ListedSegment> segments;
    for (const RunMerger merger(reader, *runs); const SegmentUsage& segment : merger.get_segments()) {
        segments.push_back({segment.id, segment.get_strip_payload_size() + kStripTrailerSize});
    }
    std::ranges::sort(segments, {}, &ListedSegment::id);
    co_return segments;
}

bool is_segment_listed(std::span<const ListedSegment> listed, const ListedSegment& expected) {
    const auto segment = std::ranges::lower_bound(listed, expected.id, {}, &ListedSegment::id);
    return segment != listed.end() && segment->id == expected.id && segment->min_strip_size == expected.min_strip_size;
}

Duration get_audit_interval(size_t segment_count) {
    constexpr Duration kMinAuditInterval = 30s;
    constexpr Duration kAuditIntervalPerSegment = 40ms;  // 80 minutes for a shard of 5 TB, like a drive's listing.
    return std::max<Duration>(kMinAuditInterval, kAuditIntervalPerSegment * segment_count);
}

// A run's footer is written after all of its segments.
SegmentId get_max_segment_id(const Root& root) {
    const Result<ManifestState> state = decode_manifest_state(root.checkpoint.state);
    if (!state.ok()) return {root.epoch, UINT64_MAX};
    SegmentId max_id;
    for (const RunReference& run : state->runs) max_id = std::max(max_id, run.address.segment);
    return max_id;
}

Task<Result<Root>> StoredRootReader::read_root(StoredRootKey key) const {
    if (const auto* copy_key = std::get_if<RootCopyKey>(&key)) co_return co_await read_root_copy(runtime, *copy_key);
    const auto& manifest_key = std::get<RestorePointKey>(key);
    Result<RestorePointManifest> manifest = co_await read_restore_point_manifest(runtime, manifest_key);
    CO_RETURN_IF_ERROR(manifest.status());
    if (address.shard < manifest->shard_roots.size()) co_return std::move(manifest->shard_roots[address.shard]);
    co_return make_error(StatusCode::kDataLoss, "object {} has no root of shard {}",
                         format_restore_point_key(manifest_key), address.shard);
}

Task<RootSegments> StoredRootReader::read_root_segments(StoredRootKey key) const {
    const Result<Root> root = co_await read_root(key);
    if (root.ok()) co_return RootSegments{get_max_segment_id(*root), co_await read_segments(root->checkpoint.state)};
    const auto* copy_key = std::get_if<RootCopyKey>(&key);
    co_return RootSegments{{copy_key != nullptr ? copy_key->epoch : Epoch{UINT64_MAX}, UINT64_MAX}, root.status()};
}

Task<Result<std::vector<ListedSegment>>> StoredRootReader::read_segments(Bytes manifest_state,
                                                                         bool omits_lost_runs) const {
    const ChunkReader reader{*background_thread.storage, address};
    co_return co_await run_task_on(*background_thread.tasks,
                                   [=] { return list_manifest_segments(reader, manifest_state, omits_lost_runs); });
}

Task<Result<std::vector<ListedSegment>>> StoredRootReader::list_whole_segments() const {
    co_return co_await run_task_on(*background_thread.tasks, [storage = background_thread.storage, shard = address] {
        return storage->list_segments(shard, /*needs_all_strips=*/true);
    });
}

}  // namespace vdarray
