#include "controller/control_plane/hold_service.h"

#include <spdlog/spdlog.h>

#include "common/throttle.h"
#include "io/object_listing.h"
#include "io/retry.h"
#include "log/restore_point_manifests.h"

namespace vdarray {
namespace {

// Deletes the manifests of the hold, except `kept_key`, and its root copies of format versions 2 and 3.
Task<Status> delete_hold_objects(Runtime runtime, ArrayId array_id, HoldId id, std::string kept_key = {}) {
    auto objects = co_await list_all_objects(runtime.object_store, runtime.random, get_roots_prefix(array_id, id));
    CO_RETURN_IF_ERROR(objects.status());
    std::ranges::reverse(*objects);  // The root copy of the catalog is deleted first.
    for (const FileEntry& object : *objects) {
        const std::string& key = object.name;
        if (key == kept_key || (!parse_restore_point_key(key) && !parse_root_copy_key(key))) continue;
        CO_RETURN_IF_ERROR(
            co_await retry_request(runtime.random, [&] { return runtime.object_store.delete_object(key); }));
    }
    co_return Status();
}

class HoldService {
public:
    HoldService(const Runtime& runtime, CatalogService& catalog, MarkerService& markers)
        : runtime_(runtime), catalog_(catalog), markers_(markers), tasks_(runtime.executor) {}

    Task<> run() {
        while (true) {
            for (const auto& [id, hold] : catalog_.get_snapshot()->holds) {
                if (served_ids_.insert(id).second) tasks_.spawn(serve_hold(id));
            }
            co_await catalog_.get_changed().wait();
        }
    }

private:
    bool is_pending(HoldId id) const { return catalog_.get_snapshot()->is_hold_pending(id); }
    bool is_listed(HoldId id) const { return catalog_.get_snapshot()->holds.contains(id); }

    void log_retry(std::string_view step, HoldId id, const Status& error) {
        if (warning_throttle_.try_acquire(runtime_.executor.get_time()))
            spdlog::warn("retrying the {} of the hold with id {}: {}", step, id, get_message(error));
    }

    Task<> serve_hold(HoldId id) {
        for (Backoff backoff(runtime_.random); is_pending(id); co_await backoff.wait()) co_await take_hold(id);
        while (is_listed(id) && is_hold_taken(catalog_.get_snapshot()->holds.at(id).state))
            co_await catalog_.get_changed().wait();
        for (Backoff backoff(runtime_.random); is_listed(id); co_await backoff.wait()) {
            const Status status = co_await remove_hold(id);
            if (status.ok()) break;
            log_retry("removal", id, status);
        }
        served_ids_.erase(id);
    }

    Task<> wait_while_pending(HoldId id) const {
        while (is_pending(id)) co_await catalog_.get_changed().wait();
    }

    // Gives nullopt, and cancels `task`, once the hold is no longer pending.
    template <typename T>
    Task<std::optional<T>> run_while_pending(HoldId id, Task<T> task) const {
        std::optional<T> result;
        co_await await_either(forward_result(std::move(task), [&](T value) { result = std::move(value); }),
                              wait_while_pending(id));
        co_return result;
    }

    // Returns early if the hold needs a new marker. A release cancels no upload, so that it deletes the manifest.
    Task<> take_hold(HoldId id) {
        const auto point = co_await run_while_pending(id, markers_.collect_restore_point(id));
        // The activation can be delayed for any time, so each attempt has its own audit.
        for (Backoff backoff(runtime_.random); point && is_pending(id); co_await backoff.wait()) {
            if (co_await run_while_pending(id, markers_.audit_hold(point->manifest.key)) != true) co_return;
            const Status status = co_await activate_hold(*point);
            if (status.ok()) co_return;
            log_retry("activation", id, status);
        }
    }

    Task<Status> activate_hold(const CollectedRestorePoint& point) const {
        const RestorePointKey& key = point.manifest.key;
        // An earlier attempt can have left a manifest, whose segments the shards no longer keep.
        CO_RETURN_IF_ERROR(
            co_await delete_hold_objects(runtime_, key.array_id, key.hold_id, format_restore_point_key(key)));
        CO_RETURN_IF_ERROR(co_await write_restore_point_manifest(runtime_, point.manifest));
        const CatalogUpdate update = [key, is_partial = point.is_partial](Catalog& updated) {
            if (!updated.is_hold_pending(key.hold_id)) return Status();
            Hold& hold = updated.holds.at(key.hold_id);
            hold.state = is_partial || hold.is_verification_cancelled ? HoldState::kPartial : HoldState::kActive;
            hold.manifest_key = key;
            return Status();
        };
        co_return (co_await catalog_.update(update)).status();
    }

    Task<Status> remove_hold(HoldId id) const {
        CO_RETURN_IF_ERROR(co_await delete_hold_objects(runtime_, catalog_.get_snapshot()->array_id, id));
        const CatalogUpdate update = [id](Catalog& updated) {
            updated.holds.erase(id);
            return Status();
        };
        co_return (co_await catalog_.update(update)).status();
    }

    const Runtime runtime_;
    CatalogService& catalog_;
    MarkerService& markers_;
    std::set<HoldId> served_ids_;
    Throttle warning_throttle_;
    TaskScope tasks_;
};

}  // namespace

Task<> run_hold_service(Runtime runtime, CatalogService& catalog, MarkerService& markers) {
    HoldService service(runtime, catalog, markers);
    co_await service.run();
}

}  // namespace vdarray
