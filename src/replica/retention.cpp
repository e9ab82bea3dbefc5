#include "replica/retention.h"

#include <numeric>

#include "controller/data_path/stored_roots.h"
#include "io/object_listing.h"
#include "log/restore_point_manifests.h"
#include "rpc/node_directory.h"

namespace vdarray {
namespace {

constexpr size_t kMaxDeletionCount = 32;  // In flight, per caller.

Task<Status> delete_objects(Runtime replica, std::span<const std::string> keys) {
    while (!keys.empty()) {
        std::vector<Task<Status>> deletions;
        for (; !keys.empty() && deletions.size() < kMaxDeletionCount; keys = keys.subspan(1)) {
            deletions.push_back(retry_request(
                replica.random, [&replica, &key = keys.front()] { return replica.object_store.delete_object(key); }));
        }
        for (const Status& status : co_await await_all(std::move(deletions))) CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
}

// True if neither `point` nor a later restore point refers to the strip.
bool is_dropped(const StripKey& key, const PointSegments& point) {
    return key.shard < point.size() && key.segment < point[key.shard]->checkpoint.segment_floor &&
           !point[key.shard]->contains_segment(key.segment);
}

// A forced takeover can return to a checkpoint that precedes `oldest`.
bool is_expired(const StripKey& key, const PointSegments& newest, const PointSegments& oldest) {
    return is_dropped(key, oldest) && !newest[key.shard]->contains_segment(key.segment);
}

bool contains_readable_strip(const PointSegments& point, const StripKey& key, const FileEntry& object) {
    return key.shard < point.size() && !object.is_archived && point[key.shard]->contains_strip(key, object.size);
}

uint64_t count_strips(const PointSegments& point) {
    uint64_t count = 0;
    for (const auto& shard : point) {
        for (const ListedSegment& segment : shard->segments) count += segment.id.get_width();
    }
    return count;
}

// Sees each strip once, and returns true if it must be deleted.
using StripVisitor = std::function<bool(const StripKey&, const FileEntry&)>;

Task<Status> sweep_drive(Runtime replica, std::string prefix, const StripVisitor& visitor, Status& deletion_status) {
    ObjectPager pager(replica.object_store, std::move(prefix));
    while (!pager.is_finished()) {
        const auto page = co_await retry_request(replica.random, [&] { return pager.read_next_page(); });
        CO_RETURN_IF_ERROR(page.status());
        std::vector<std::string> deleted_keys;
        for (const FileEntry& object : *page) {
            const std::optional<StripKey> key = parse_object_key(object.name);
            if (key && visitor(*key, object)) deleted_keys.push_back(object.name);
        }
        if (deletion_status.ok()) deletion_status.Update(co_await delete_objects(replica, deleted_keys));
    }
    co_return Status();
}

Task<Status> sweep_all_drives(Runtime replica, ArrayId array_id, StripVisitor visitor, Status& deletion_status) {
    std::vector<Task<Status>> sweeps;
    while (sweeps.size() < replica.directory->get_drive_count())
        sweeps.push_back(sweep_drive(replica, get_drive_prefix(array_id, sweeps.size()), visitor, deletion_status));
    for (const Status& status : co_await await_all(std::move(sweeps))) CO_RETURN_IF_ERROR(status);
    co_return Status();
}

}  // namespace

Task<Result<size_t>> count_manifests_up_to(Runtime bucket, std::span<const RestorePointKey> keys, uint64_t time_ms) {
    size_t count = 0;
    for (size_t end = keys.size(); count < end;) {
        const size_t middle = std::midpoint(count, end - 1);
        size_t index = middle;
        Result<RestorePointManifest> manifest;
        for (; index < end; ++index) {
            manifest = co_await read_restore_point_manifest(bucket, keys[index]);
            if (manifest.ok()) break;
            if (!absl::IsNotFound(manifest.status()) && !absl::IsDataLoss(manifest.status()))
                co_return manifest.status();
        }
        if (manifest.ok() && manifest->time_ms <= time_ms) {
            count = index + 1;
        } else {
            end = middle;
        }
    }
    co_return count;
}

Task<Result<RestorePointManifest>> delete_expired_manifests(Runtime replica, std::vector<RestorePointKey> keys,
                                                            uint64_t time_ms) {
    const Result<size_t> count = co_await count_manifests_up_to(replica, keys, time_ms);
    CO_RETURN_IF_ERROR(count.status());
    std::vector<std::string> expired_keys;
    while (expired_keys.size() + 1 < *count)
        expired_keys.push_back(format_restore_point_key(keys[expired_keys.size()]));
    CO_RETURN_IF_ERROR(co_await delete_objects(replica, expired_keys));
    co_return co_await read_restore_point_manifest(replica, keys.at(expired_keys.size()));
}

Task<Result<SweepResult>> sweep_strips(Runtime replica, PointSegments newest, PointSegments oldest) {
    SweepResult result{count_strips(newest), count_strips(oldest)};
    const StripVisitor visitor = [&](const StripKey& key, const FileEntry& object) {
        result.absent_strip_count -= contains_readable_strip(newest, key, object);
        result.absent_oldest_strip_count -= contains_readable_strip(oldest, key, object);
        return is_expired(key, newest, oldest);
    };
    const ArrayId array_id = newest.front()->address.array_id;
    CO_RETURN_IF_ERROR(co_await sweep_all_drives(replica, array_id, visitor, result.deletion_status));
    co_return result;
}

Task<Status> delete_unreferenced_strips(Runtime replica, std::vector<Root> newest_roots, PointSegments later_point) {
    // A segment of an earlier manifest is below the floor, or precedes the footer of the run that replaced it.
    std::vector<SegmentId> max_referenced_ids(later_point.size());
    for (const Root& root : newest_roots)
        max_referenced_ids.at(root.shard) = std::max(root.checkpoint.segment_floor, get_max_segment_id(root));
    const StripVisitor is_unreferenced = [&](const StripKey& key, const FileEntry& /*object*/) {
        return is_dropped(key, later_point) && key.segment > max_referenced_ids[key.shard];
    };
    Status deletion_status;
    const ArrayId array_id = later_point.front()->address.array_id;
    CO_RETURN_IF_ERROR(co_await sweep_all_drives(replica, array_id, is_unreferenced, deletion_status));
    co_return deletion_status;
}

}  // namespace vdarray
