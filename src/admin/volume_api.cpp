#include "admin/volume_api.h"

#include "admin/attachments.h"
#include "admin/catalog_change.h"
#include "admin/damaged_snapshots.h"
#include "admin/label_api.h"
#include "admin/snapshot_api.h"
#include "admin/space_limit_api.h"
#include "admin/status_report.h"
#include "admin/volume_growth.h"
#include "catalog/catalog_size.h"
#include "catalog/repetition.h"
#include "catalog/snapshot_edits.h"
#include "catalog/snapshot_locks.h"
#include "catalog/volume_deletion.h"
#include "catalog/volume_edits.h"
#include "common/error_code.h"
#include "common/unix_time.h"
#include "controller/pool_status.h"

namespace vdarray {
namespace {

std::vector<Volume> list_volume_and_snapshots(const Catalog& catalog, const Volume& volume) {
    std::vector<Volume> volumes{volume};
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (snapshot.is_active() && snapshot.find_member(volume.id)) {
            volumes.push_back(catalog.describe_member(snapshot, volume));
        }
    }
    return volumes;
}

struct CloneRequest {
    std::string snapshot;
    std::string name;  // Of the new volume or volume group.
    SpaceLimitChanges space_limits;
    LabelChanges labels;
};

Result<CloneRequest> read_clone_request(const Json& body) {
    RETURN_IF_ERROR(check_field_names(body, {"snapshot", "name", "quota_bytes", "labels"}));
    const Result<SpaceLimitChanges> space_limits = read_space_limits(body);
    RETURN_IF_ERROR(space_limits.status());
    const Result<LabelChanges> labels = read_labels(body);
    RETURN_IF_ERROR(labels.status());
    return CloneRequest{body.at("snapshot"), body.at("name"), *space_limits, *labels};
}

// Runs `add_volumes`, and labels the volumes that it adds.
Status add_labeled_volumes(Catalog& catalog, const LabelChanges& labels, absl::FunctionRef<Status()> add_volumes) {
    const VolumeId first_id = catalog.next_volume_id;
    RETURN_IF_ERROR(add_volumes());
    if (labels.empty()) return {};
    for (auto entry = catalog.volumes.lower_bound(first_id); entry != catalog.volumes.end(); ++entry)
        RETURN_IF_ERROR(change_labels(entry->second.labels, labels));
    return check_provisioned_size(catalog);
}

// A repeated command must not purge the next older volume of that name.
Status check_purge_is_unambiguous(const Catalog& catalog, const std::string& name) {
    const auto has_name = [&](const RecoverableVolume& deleted) { return deleted.volume.name == name; };
    const size_t volume_count = std::ranges::count_if(catalog.recoverable_volumes, has_name);
    if (volume_count <= 1) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "{} deleted volumes have the name {}; add --id, which `vdarray volume list --deleted` shows",
                      volume_count, name);
}

// What a request for a rollback affects.
struct RollbackScope {
    std::vector<Volume> volumes;
    std::set<std::string> omitted_volume_names;  // The other members of its snapshots.
};

Result<RollbackScope> get_rollback_scope(const Catalog& catalog, const std::vector<std::string>& names) {
    const Result<std::vector<MemberReference>> references = resolve_snapshot_names(catalog, names);
    RETURN_IF_ERROR(references.status());
    RollbackScope scope;
    std::set<const Snapshot*> snapshots;
    for (const auto& [snapshot, source] : *references) {
        scope.volumes.push_back(*source);
        snapshots.insert(snapshot);
    }
    for (const Snapshot* snapshot : snapshots) {
        for (const SnapshotMember& member : snapshot->members) {
            if (const Volume* volume = catalog.find_volume(member.volume))
                scope.omitted_volume_names.insert(volume->name);
        }
    }
    for (const Volume& volume : scope.volumes) scope.omitted_volume_names.erase(volume.name);
    return scope;
}

Status check_deletion_precondition(const Volume* volume, std::optional<uint64_t> base_version) {
    if (base_version || volume == nullptr || !volume->was_undeleted) return {};
    return make_error(
        StatusCode::kAborted,
        "volume {} was undeleted, possibly after this request was sent; nothing was deleted, so repeat it "
        "with the header {}",
        volume->name, kBaseVersionHeader);
}

class VolumeApi {
public:
    VolumeApi(const Config& config, BlockingController& controller) : config_(config), controller_(controller) {}

    Result<Json> list_volumes(const ApiRequest& request) {
        const Result<LabelChanges> selector = read_label_selector(request);
        RETURN_IF_ERROR(selector.status());
        return describe_volumes(controller_.read_catalog(),
                                [&](const Volume& volume) { return has_labels(volume.labels, *selector); });
    }

    Result<Json> describe_contents(const ApiRequest& request) {
        const Result<CatalogSnapshot> catalog = controller_.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        const Result<const Volume*> volume = get_volume(**catalog, request.name);
        RETURN_IF_ERROR(volume.status());
        const Result<bool> is_blank = controller_.call(
            [&](ControllerNode& node) { return node.is_volume_blank(**volume, (*catalog)->version, /*offset=*/0); });
        RETURN_IF_ERROR(is_blank.status());
        return Json{{"id", (*volume)->id}, {"wwid", format_wwid(**catalog, (*volume)->id)}, {"is_blank", *is_blank}};
    }

    Result<Json> create_volumes(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"names", "size_bytes", "group", "labels"}));
        const std::vector<std::string> names = request.body.at("names");
        const std::string volume_group = request.body.value("group", "");
        std::optional<uint64_t> size_bytes;
        RETURN_IF_ERROR(read_unsigned_field(request.body, "size_bytes", size_bytes));
        if (names.empty() || !size_bytes) {
            return make_error(StatusCode::kInvalidArgument, "give at least one name in names, and size_bytes");
        }
        const Result<LabelChanges> labels = read_labels(request.body);
        RETURN_IF_ERROR(labels.status());
        const auto update = [=](Catalog& catalog) {
            RETURN_IF_ERROR(check_volumes_are_new(catalog, names, *size_bytes, volume_group, *labels));
            return add_labeled_volumes(
                catalog, *labels, [&] { return vdarray::create_volumes(catalog, names, *size_bytes, volume_group); });
        };
        const Result<CatalogSnapshot> catalog =
            change_catalog(controller_, request, update, make_resource_scope(names));
        const std::set<std::string> created_names(names.begin(), names.end());
        return describe_volumes(catalog, [&](const Volume& volume) { return created_names.contains(volume.name); });
    }

    Result<Json> change_volume(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(
            request.body, {"name", "size_bytes", "iops_limit", "bandwidth_limit", "quota_bytes", "reserved_bytes"}));
        if (request.body.empty()) {
            return make_error(StatusCode::kInvalidArgument,
                              "give a new name, size, quota, reservation, IOPS limit or bandwidth limit");
        }
        VolumeChanges changes;
        RETURN_IF_ERROR(read_unsigned_field(request.body, "size_bytes", changes.size_bytes));
        RETURN_IF_ERROR(read_unsigned_field(request.body, "iops_limit", changes.iops_limit));
        RETURN_IF_ERROR(read_unsigned_field(request.body, "bandwidth_limit", changes.bandwidth_limit));
        changes.name = request.body.value("name", request.name);
        const Result<SpaceLimitChanges> space_limits = read_space_limits(request.body);
        RETURN_IF_ERROR(space_limits.status());
        changes.space_limits = *space_limits;
        if (changes.size_bytes) {
            RETURN_IF_ERROR(controller_.call([&](ControllerNode& node) {
                return check_added_range_is_blank(node, request.name, *changes.size_bytes);
            }));
        }
        const auto update = [name = request.name, changes, is_rename = request.body.size() == 1](Catalog& catalog) {
            if (is_rename) RETURN_IF_ERROR(check_rename_is_new(catalog, name, *changes.name));
            return vdarray::change_volume(catalog, name, changes);
        };
        return update_and_describe_volume(request, *changes.name, make_resource_scope({request.name, *changes.name}),
                                          add_reservation_check(controller_, *space_limits, update));
    }

    Result<Json> clone_snapshot(const ApiRequest& request) {
        const Result<CloneRequest> clone = read_clone_request(request.body);
        RETURN_IF_ERROR(clone.status());
        RETURN_IF_ERROR(check_are_undamaged(controller_, {clone->snapshot}));
        const auto update = [clone](Catalog& catalog) {
            RETURN_IF_ERROR(check_clone_is_new(catalog, clone->snapshot, clone->name, clone->space_limits.quota_bytes,
                                               clone->labels));
            RETURN_IF_ERROR(add_labeled_volumes(catalog, clone->labels, [&] {
                return vdarray::clone_snapshot(catalog, clone->snapshot, clone->name);
            }));
            return vdarray::change_volume(catalog, clone->name, {.space_limits = clone->space_limits});
        };
        return update_and_describe_volume(request, clone->name,
                                          make_snapshot_use_scope({clone->name}, {clone->snapshot}), update);
    }

    Result<Json> roll_back_volumes(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"snapshots"}));
        return apply_rollback(request, request.body.at("snapshots"));
    }

    // Fails if a member is not in the snapshot, as the volume group would then mix two points in time.
    Result<Json> roll_back_volume_group(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"snapshot"}));
        const std::string snapshot = request.body.at("snapshot");
        const Result<CatalogSnapshot> catalog = controller_.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        const Result<std::vector<std::string>> names = list_volume_group_snapshots(**catalog, request.name, snapshot);
        RETURN_IF_ERROR(names.status());
        if (names->size() == get_volume_group_ids(**catalog, request.name)->size())
            return apply_rollback(request, *names);
        return make_error(StatusCode::kFailedPrecondition,
                          "snapshot {} lacks some volumes of volume group {}; to roll back only the others, run "
                          "`vdarray volume rollback {}`",
                          snapshot, request.name, fmt::join(*names, " "));
    }

    Result<Json> clone_volume_group(const ApiRequest& request) {
        const Result<CloneRequest> clone = read_clone_request(request.body);
        RETURN_IF_ERROR(clone.status());
        const Result<CatalogSnapshot> current_catalog = controller_.read_catalog();
        RETURN_IF_ERROR(current_catalog.status());
        if (const auto names = list_volume_group_snapshots(**current_catalog, request.name, clone->snapshot);
            names.ok())
            RETURN_IF_ERROR(check_are_undamaged(controller_, *names));
        const auto update = [volume_group = request.name, clone](Catalog& catalog) {
            RETURN_IF_ERROR(check_volume_group_clone_is_new(catalog, volume_group, clone->snapshot, clone->name,
                                                            clone->space_limits.quota_bytes, clone->labels));
            RETURN_IF_ERROR(add_labeled_volumes(catalog, clone->labels, [&] {
                return vdarray::clone_volume_group(catalog, volume_group, clone->snapshot, clone->name);
            }));
            return change_volume_group(catalog, clone->name, clone->space_limits);
        };
        return describe_volumes(
            change_catalog(controller_, request, update, make_snapshot_use_scope({clone->name}, {clone->snapshot})),
            [&](const Volume& volume) { return volume.volume_group == clone->name; });
    }

    Result<Json> delete_volume(const ApiRequest& request) {
        RETURN_IF_ERROR(request.check_parameter_names({"force", "purge", "id"}));
        const bool should_purge = request.get_parameter("purge") == "true";
        const Result<CatalogSnapshot> catalog = controller_.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        const Result<const Volume*> volume = get_volume(**catalog, request.name);
        // An earlier deletion can be stored and not in force.
        if (!volume.ok()) RETURN_IF_ERROR(controller_.enforce_catalog(list_volume_shards(**catalog, {request.name})));
        // A repeated command must not purge an older volume of that name.
        if (!volume.ok() && should_purge && get_recoverable_volume(**catalog, request.name, std::nullopt).ok()) {
            return make_error(StatusCode::kNotFound, "{}; `vdarray volume purge` frees a deleted one",
                              get_message(volume.status()));
        }
        RETURN_IF_ERROR(mark_absence_as_applied(volume.status()));
        if (request.id && *request.id != (*volume)->id) {
            return make_error(StatusCode::kAborted, "volume {} has id {}, not {}; nothing was deleted", request.name,
                              (*volume)->id, *request.id);
        }
        if (!request.is_forced)
            RETURN_IF_ERROR(check_are_detached(controller_, list_volume_and_snapshots(**catalog, **volume)));
        const auto update = [id = (*volume)->id, name = request.name, should_purge, base_version = request.base_version,
                             time_ms = controller_.get_unix_time_ms()](Catalog& updated) {
            RETURN_IF_ERROR(check_deletion_precondition(find_volume_entry(updated, id), base_version));
            RETURN_IF_ERROR(check_is_unlocked(updated, {.id = id, .name = name}, time_ms));
            should_purge ? purge_volume(updated, id) : vdarray::delete_volume(updated, id, time_ms);
            return Status();
        };
        return apply_deletion(request, update);
    }

    Result<Json> list_deleted_volumes(const ApiRequest& /*request*/) {
        const Result<CatalogSnapshot> catalog = controller_.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        std::map<VolumeId, size_t> snapshot_counts;
        for (const Snapshot& snapshot : (*catalog)->snapshots.get_entries()) {
            for (const SnapshotMember& member : snapshot.members)
                snapshot_counts[member.volume] += snapshot.is_active();
        }
        const ArrayStatus status = controller_.get_view().status;
        Json volumes = Json::array();
        for (const RecoverableVolume& deleted : (*catalog)->recoverable_volumes) {
            const Volume& volume = deleted.volume;
            volumes.push_back(
                {{"name", volume.name},
                 {"id", volume.id},
                 {"wwid", format_wwid(**catalog, volume.id)},
                 {"labels", volume.labels},
                 {"size_bytes", volume.size_bytes},
                 {"stored_bytes", describe_volume(config_, status, **catalog, volume).at("stored_bytes")},
                 {"snapshot_count", snapshot_counts[volume.id]},
                 {"deletion_time", format_unix_time(deleted.deletion_time_ms)},
                 {"remaining_seconds", std::max(0min, kRecoveryPeriod - deleted.age_minutes * 1min) / 1s}});
        }
        return volumes;
    }

    Result<Json> undelete_volume(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"name", "id"}));
        const std::string new_name = request.body.value("name", request.name);
        std::optional<uint64_t> id;
        RETURN_IF_ERROR(read_unsigned_field(request.body, "id", id));
        const auto released_bytes = std::make_shared<uint64_t>();
        const auto update = [name = request.name, id, new_name, released_bytes,
                             time_ms = controller_.get_unix_time_ms(),
                             status = controller_.get_view().status](Catalog& catalog) {
            RETURN_IF_ERROR(check_undeletion_is_new(catalog, name, id, new_name));
            const Catalog previous = catalog;
            RETURN_IF_ERROR(vdarray::undelete_volume(catalog, name, id, new_name));
            const uint64_t capacity_bytes = make_pool_space(*status.config, status).capacity_bytes;
            const auto get_bytes = std::bind_front(get_used_bytes, std::cref(status));
            *released_bytes = release_excess_reservation(catalog, catalog.find_volume(new_name)->id, capacity_bytes,
                                                         time_ms, get_bytes);
            return check_keeps_reservations(catalog, previous, "volume " + name, capacity_bytes, time_ms, get_bytes);
        };
        Result<Json> volume =
            update_and_describe_volume(request, new_name, make_resource_scope({request.name, new_name}), update);
        if (volume.ok()) (*volume)["released_reservation_bytes"] = *released_bytes;
        return volume;
    }

    Result<Json> purge_deleted_volume(const ApiRequest& request) {
        std::optional<uint64_t> id;
        RETURN_IF_ERROR(request.check_parameter_names({"id"}));
        RETURN_IF_ERROR(request.read_positive_parameter("id", kMaxAddressableVolumeId, id));
        const auto update = [name = request.name, id, base_version = request.base_version,
                             time_ms = controller_.get_unix_time_ms()](Catalog& catalog) {
            const Result<const RecoverableVolume*> deleted = get_recoverable_volume(catalog, name, id);
            // A volume that has not been deleted is not in the requested state.
            const Volume* existing = catalog.find_volume(name);
            if (!deleted.ok() && existing != nullptr && id.value_or(existing->id) == existing->id)
                return deleted.status();
            RETURN_IF_ERROR(mark_absence_as_applied(deleted.status()));
            if (!id) RETURN_IF_ERROR(check_purge_is_unambiguous(catalog, name));
            RETURN_IF_ERROR(check_deletion_precondition(&(*deleted)->volume, base_version));
            RETURN_IF_ERROR(check_is_unlocked(catalog, (*deleted)->volume, time_ms));
            purge_volume(catalog, (*deleted)->volume.id);
            return Status();
        };
        return apply_deletion(request, update);
    }

private:
    Result<Json> apply_rollback(const ApiRequest& request, const std::vector<std::string>& names) {
        Result<CatalogSnapshot> catalog = controller_.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        const Result<RollbackScope> scope = get_rollback_scope(**catalog, names);
        RETURN_IF_ERROR(scope.status());
        RETURN_IF_ERROR(check_are_undamaged(controller_, names));
        if (!request.is_forced) RETURN_IF_ERROR(check_are_detached(controller_, scope->volumes));

        const auto undo_name = std::make_shared<std::string>();
        std::vector<std::string> volume_names;
        std::ranges::transform(scope->volumes, std::back_inserter(volume_names), &Volume::name);
        const auto update = [names, undo_name, time_ms = controller_.get_unix_time_ms()](Catalog& updated) {
            *undo_name = make_undo_name(updated, time_ms);
            return vdarray::roll_back_volumes(updated, names, *undo_name, time_ms);
        };
        catalog = change_catalog(controller_, request, update, make_snapshot_use_scope(volume_names, names));
        RETURN_IF_ERROR(catalog.status());
        if (!enforce_on_controllers(controller_).ok() ||
            !wait_for_snapshot(controller_, *catalog, scope->volumes.front().id, *undo_name).ok()) {
            return make_error(StatusCode::kUnavailable,
                              "the rollback is committed, so do not repeat it; it completes, and snapshot {} appears, "
                              "once its shards accept writes; see `vdarray status`",
                              *undo_name);
        }
        Json undo_snapshots = Json::array();
        for (const Volume& volume : scope->volumes) undo_snapshots.push_back(volume.name + '@' + *undo_name);
        return Json{{"undo_snapshots", undo_snapshots}, {"omitted_volumes", scope->omitted_volume_names}};
    }

    Result<Json> apply_deletion(const ApiRequest& request, CatalogUpdate update) {
        const Result<CatalogSnapshot> catalog = change_catalog(controller_, request, std::move(update));
        RETURN_IF_ERROR(catalog.status());
        return make_empty_reply(
            confirm_revocations(controller_, *catalog, list_volume_shards(**catalog, {request.name})));
    }

    Result<Json> describe_volumes(const Result<CatalogSnapshot>& catalog,
                                  const std::function<bool(const Volume&)>& is_selected) {
        RETURN_IF_ERROR(catalog.status());
        const ArrayStatus status = controller_.get_view().status;
        Json volumes = Json::array();
        for (const auto& [id, volume] : (*catalog)->volumes) {
            if (is_selected(volume) && !volume.is_deleting)
                volumes.push_back(describe_volume(config_, status, **catalog, volume));
        }
        return volumes;
    }

    Result<Json> update_and_describe_volume(const ApiRequest& request, const std::string& name, ChangeScope scope,
                                            CatalogUpdate update) {
        const Result<CatalogSnapshot> catalog =
            change_and_enforce_catalog(controller_, request, std::move(update), std::move(scope));
        RETURN_IF_ERROR(catalog.status());
        const Result<const Volume*> volume = get_volume(**catalog, name);
        RETURN_IF_ERROR(volume.status());
        return describe_volume(config_, controller_.get_view().status, **catalog, **volume);
    }

    const Config& config_;
    BlockingController& controller_;
};

}  // namespace

void add_volume_routes(HttpServer& server, const Config& config, BlockingController& controller) {
    const auto api = std::make_shared<VolumeApi>(config, controller);
    const auto add_route = [&](HttpMethod method, const char* path, Precondition precondition, auto handler) {
        server.add_api_route(method, path, precondition, std::bind_front(handler, api));
    };
    add_route(HttpMethod::kGet, "/v1/volumes", Precondition::kNone, &VolumeApi::list_volumes);
    add_route(HttpMethod::kPost, "/v1/volumes", Precondition::kNone, &VolumeApi::create_volumes);
    add_route(HttpMethod::kPatch, "/v1/volumes/{name}", Precondition::kBaseVersion, &VolumeApi::change_volume);
    add_route(HttpMethod::kDelete, "/v1/volumes/{name}", Precondition::kBaseVersionOrId, &VolumeApi::delete_volume);
    add_route(HttpMethod::kPost, "/v1/clones", Precondition::kNone, &VolumeApi::clone_snapshot);
    add_route(HttpMethod::kPost, "/v1/rollbacks", Precondition::kBaseVersion, &VolumeApi::roll_back_volumes);
    add_route(HttpMethod::kPost, "/v1/volume-groups/{name}/clone", Precondition::kNone, &VolumeApi::clone_volume_group);
    add_route(HttpMethod::kPost, "/v1/volume-groups/{name}/rollback", Precondition::kBaseVersion,
              &VolumeApi::roll_back_volume_group);
    add_route(HttpMethod::kGet, "/v1/volumes/{name}/contents", Precondition::kNone, &VolumeApi::describe_contents);
    server.add_collection_routes("/v1/deleted-volumes", "deleted volume",
                                 std::bind_front(&VolumeApi::list_deleted_volumes, api));
    server.add_recovery_route(HttpMethod::kPost, "/v1/deleted-volumes/{name}/undelete", Precondition::kBaseVersion,
                              std::bind_front(&VolumeApi::undelete_volume, api));
    add_route(HttpMethod::kDelete, "/v1/deleted-volumes/{name}", Precondition::kBaseVersionOrId,
              &VolumeApi::purge_deleted_volume);
}

}  // namespace vdarray
