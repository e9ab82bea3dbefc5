#include "replica/segment_copier.h"

#include <absl/container/btree_set.h>

#include "io/retry.h"

namespace vdarray {
namespace {

constexpr size_t kBatchSegmentCount = 900;  // About one page of a listing per drive.
constexpr size_t kMaxUploadCountPerShard = 128;
constexpr int kMaxRoundCount = 3;

Task<Status> await_first_error(std::vector<Task<Status>> tasks) {
    for (const Status& status : co_await await_all(std::move(tasks))) CO_RETURN_IF_ERROR(status);
    co_return Status();
}

// Adds the whole strips of `shard` from `first` to `last`, which have the same drive, to `listed_keys`.
Task<Status> list_strip_range(Runtime replica, const ShardSegments& shard, StripKey first, StripKey last,
                              absl::btree_set<StripKey>& listed_keys) {
    const std::string prefix = get_shard_prefix(first.array_id, first.drive, first.shard);
    std::string start_after = format_object_key(first);
    start_after.pop_back();
    while (start_after < format_object_key(last)) {
        const Result<ObjectListing> page = co_await retry_request(
            replica.random, [&] { return replica.object_store.list_objects(prefix, start_after); });
        CO_RETURN_IF_ERROR(page.status());
        for (const FileEntry& object : page->objects) {
            const std::optional<StripKey> key = parse_object_key(object.name);
            if (key && !object.is_archived && shard.contains_strip(*key, object.size)) listed_keys.insert(*key);
        }
        if (!page->is_truncated || page->objects.empty() || page->objects.back().name <= start_after) break;
        start_after = page->objects.back().name;
    }
    co_return Status();
}

}  // namespace

void SegmentCopier::set_copied_segments(PointSegments segments) {
    copied_ = std::move(segments);
    may_have_unknown_strips_ = true;
}

Task<Status> SegmentCopier::copy_segments(PointSegments point) {
    const bool lists_first = std::exchange(may_have_unknown_strips_, true);
    copied_.resize(point.size());
    remaining_bytes_ = 0;
    std::vector<Task<Status>> copies;
    for (size_t shard = 0; shard < point.size(); ++shard) {
        if (point[shard] != copied_[shard]) copies.push_back(copy_shard(point[shard], lists_first));
    }
    CO_RETURN_IF_ERROR(co_await await_first_error(std::move(copies)));
    may_have_unknown_strips_ = false;
    co_return Status();
}

Task<Status> SegmentCopier::copy_shard(PointSegments::value_type shard, bool lists_first) {
    const std::vector<ListedSegment> segments = subtract_segments(*shard, copied_[shard->address.shard].get());
    for (const ListedSegment& segment : segments) remaining_bytes_ += get_object_bytes(segment);
    for (std::span remaining(segments); !remaining.empty();) {
        const std::span batch = remaining.first(std::min(remaining.size(), kBatchSegmentCount));
        CO_RETURN_IF_ERROR(co_await copy_batch(*shard, batch, lists_first));
        for (const ListedSegment& segment : batch) remaining_bytes_ -= get_object_bytes(segment);
        remaining = remaining.subspan(batch.size());
    }
    copied_[shard->address.shard] = shard;
    co_return Status();
}

Task<Status> SegmentCopier::copy_batch(const ShardSegments& shard, std::span<const ListedSegment> segments,
                                       bool lists_first) {
    std::vector<Upload> uploads;
    for (const ListedSegment& segment : segments) {
        for (const StripKey& key : shard.address.get_strip_keys(segment.id)) uploads.push_back({key});
    }
    if (lists_first) CO_RETURN_IF_ERROR(co_await remove_listed_strips(shard, uploads));
    for (int round_count = 0; !uploads.empty(); ++round_count) {
        if (round_count == kMaxRoundCount) {
            co_return make_error(
                StatusCode::kFailedPrecondition,
                "the replica does not list object {}, which {} drives have uploaded; give all nodes the "
                "same [replica]",
                format_object_key(uploads.front().key), kMaxRoundCount);
        }
        std::span pending(uploads);
        std::vector<Task<Status>> workers;
        while (workers.size() < std::min(uploads.size(), kMaxUploadCountPerShard))
            workers.push_back(run_uploads(pending));
        CO_RETURN_IF_ERROR(co_await await_first_error(std::move(workers)));
        CO_RETURN_IF_ERROR(co_await remove_listed_strips(shard, uploads));
        for (const Upload& upload : uploads) {
            dispatcher_.record_drive_fault(
                upload.drive,
                absl::FailedPreconditionError("its uploads are not in the bucket that the leader reaches"));
        }
    }
    co_return Status();
}

Task<Status> SegmentCopier::run_uploads(std::span<Upload>& pending) {
    while (!pending.empty()) {
        Upload& upload = pending.front();
        pending = pending.subspan(1);
        const Result<size_t> drive = co_await dispatcher_.replicate_strip(upload.key);
        if (!drive.ok()) {
            pending = {};
            co_return drive.status();
        }
        upload.drive = *drive;
    }
    co_return Status();
}

Task<Status> SegmentCopier::remove_listed_strips(const ShardSegments& shard, std::vector<Upload>& uploads) const {
    std::map<uint16_t, std::pair<StripKey, StripKey>> ranges_by_drive;
    for (const Upload& upload : uploads)
        ranges_by_drive.try_emplace(upload.key.drive, upload.key, upload.key).first->second.second = upload.key;
    absl::btree_set<StripKey> listed_keys;
    std::vector<Task<Status>> listings;
    listings.reserve(ranges_by_drive.size());
    for (const auto& [drive, range] : ranges_by_drive)
        listings.push_back(list_strip_range(replica_, shard, range.first, range.second, listed_keys));
    CO_RETURN_IF_ERROR(co_await await_first_error(std::move(listings)));
    std::erase_if(uploads, [&](const Upload& upload) { return listed_keys.contains(upload.key); });
    co_return Status();
}

}  // namespace vdarray
