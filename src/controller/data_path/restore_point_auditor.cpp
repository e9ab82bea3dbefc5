#include "controller/data_path/restore_point_auditor.h"

#include "log/restore_point_manifests.h"

namespace vdarray {

RestorePointAuditor::RestorePointAuditor(Options options)
    : options_(std::move(options)), tasks_(options_.reader.runtime.executor) {
    tasks_.spawn(run_audits());
}

// With the default store.flush_age, no restore point outlasts its checkpoint for a whole interval.
Task<> RestorePointAuditor::run_audits() {
    // The previous owner's interval is lost, and this one spends its first on learning the published id.
    constexpr Duration kInitialInterval = 10s;
    for (int count = 0;; ++count) {
        const RestorePointId id = options_.published_id;
        co_await sleep_for(count < 2 ? kInitialInterval : get_audit_interval(segment_count_));
        if (id != options_.published_id || options_.is_checkpoint_published()) continue;
        (co_await audit_restore_point()).IgnoreError();  // The status reports the failed requests.
    }
}

Task<Status> RestorePointAuditor::audit_restore_point() {
    const StoredRootReader& reader = options_.reader;
    const RestorePointId published_id = options_.published_id;
    Result<std::vector<RestorePointKey>> keys =
        co_await list_restore_point_manifests(reader.runtime, get_restore_points_prefix(reader.address.array_id));
    CO_RETURN_IF_ERROR(keys.status());
    if (published_id != RestorePointId{}) {
        // A leader of a later view takes an earlier manifest for the newest one.
        if (std::ranges::all_of(*keys, [&](const RestorePointKey& key) { return key.id < published_id; }))
            damaged_id_ = published_id;
        std::erase_if(*keys, [&](const RestorePointKey& key) { return key.id != published_id; });
    }
    if (keys->empty()) co_return Status();
    const RestorePointKey key = keys->back();
    const Result<Root> root = co_await reader.read_root(key);
    CO_RETURN_IF_ERROR(root.status());
    if (root->checkpoint.state == options_.log.get_root().checkpoint.state) co_return Status();

    const Result<std::vector<ListedSegment>> whole = co_await reader.list_whole_segments();
    CO_RETURN_IF_ERROR(whole.status());
    segment_count_ = whole->size();
    const Result<std::vector<ListedSegment>> live =
        co_await reader.read_segments(options_.log.get_root().checkpoint.state);
    CO_RETURN_IF_ERROR(live.status());
    const Result<std::vector<ListedSegment>> needed = co_await reader.read_segments(root->checkpoint.state);
    if (!needed.ok() && !is_object_damage(needed.status())) co_return needed.status();
    const auto is_lost = [&](const ListedSegment& segment) {
        return !is_segment_listed(*live, segment) && !is_segment_listed(*whole, segment);
    };
    if (!needed.ok() || std::ranges::any_of(*needed, is_lost)) damaged_id_ = key.id;
    co_return Status();
}

}  // namespace vdarray
