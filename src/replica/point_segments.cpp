#include "replica/point_segments.h"

#include "controller/data_path/stored_roots.h"
#include "io/async.h"
#include "segment/bucket_segments.h"

namespace vdarray {
namespace {

using ShardResult = Result<PointSegments::value_type>;

ShardAddress make_address(const PointSegmentReader& reader, const Root& root) {
    return {root.array_id, root.shard, reader.original_drive_group_count, root.lineage};
}

ShardResult make_shard_segments(const ShardAddress& address, const Root& root,
                                Result<std::vector<ListedSegment>> segments) {
    if (!segments.ok()) {
        return make_error(segments.status().code(), "cannot read the block map of shard {}: {}", root.shard,
                          get_message(segments.status()));
    }
    return std::make_shared<ShardSegments>(ShardSegments{address, root.checkpoint, *std::move(segments)});
}

Task<ShardResult> read_array_shard(const PointSegmentReader& reader, const Root& root, const PointSegments& known) {
    if (root.shard < known.size() && known[root.shard] && known[root.shard]->checkpoint.state == root.checkpoint.state)
        co_return known[root.shard];
    const StoredRootReader root_reader{reader.replica, make_address(reader, root),
                                       reader.background_threads[root.shard % reader.background_threads.size()]};
    co_return make_shard_segments(root_reader.address, root, co_await root_reader.read_segments(root.checkpoint.state));
}

Task<ShardResult> read_replica_shard(const PointSegmentReader& reader, const Root& root) {
    const ShardAddress address = make_address(reader, root);
    BucketSegments storage(reader.replica, address, /*drive_count=*/0);
    co_return make_shard_segments(address, root,
                                  co_await list_manifest_segments({storage, address}, root.checkpoint.state));
}

Task<Result<PointSegments>> read_shards(const RestorePointManifest& manifest,
                                        std::function<Task<ShardResult>(const Root&)> read_shard) {
    std::vector<Task<ShardResult>> reads;
    std::ranges::transform(manifest.shard_roots, std::back_inserter(reads), read_shard);
    PointSegments segments;
    for (ShardResult& shard : co_await await_all(std::move(reads))) {
        CO_RETURN_IF_ERROR(shard.status());
        segments.push_back(*std::move(shard));
    }
    co_return segments;
}

}  // namespace

bool ShardSegments::contains_segment(const SegmentId& id) const {
    return std::ranges::binary_search(segments, id, {}, &ListedSegment::id);
}

bool ShardSegments::contains_strip(const StripKey& key, uint64_t size) const {
    const auto segment = std::ranges::lower_bound(segments, key.segment, {}, &ListedSegment::id);
    return segment != segments.end() && segment->id == key.segment && segment->min_strip_size == size &&
           address.has_strip_on_drive(key.segment, key.drive);
}

std::vector<ListedSegment> subtract_segments(const ShardSegments& shard, const ShardSegments* other) {
    if (other == nullptr) return shard.segments;
    std::vector<ListedSegment> difference;
    std::ranges::set_difference(shard.segments, other->segments, std::back_inserter(difference), {}, &ListedSegment::id,
                                &ListedSegment::id);
    return difference;
}

Task<Result<PointSegments>> PointSegmentReader::read_from_array(const RestorePointManifest& manifest,
                                                                PointSegments known) const {
    co_return co_await read_shards(manifest, [&](const Root& root) { return read_array_shard(*this, root, known); });
}

Task<Result<PointSegments>> PointSegmentReader::read_from_replica(const RestorePointManifest& manifest) const {
    return read_shards(manifest, [this](const Root& root) { return read_replica_shard(*this, root); });
}

}  // namespace vdarray
