#include "admin/snapshot_api.h"

#include <absl/strings/str_split.h>

#include "admin/attachments.h"
#include "admin/catalog_change.h"
#include "admin/label_api.h"
#include "admin/status_report.h"
#include "catalog/catalog_size.h"
#include "catalog/repetition.h"
#include "catalog/snapshot_edits.h"
#include "catalog/snapshot_locks.h"
#include "catalog/snapshot_schedules.h"
#include "catalog/space_limits.h"
#include "catalog/volume_edits.h"
#include "common/error_code.h"
#include "common/unix_time.h"
#include "controller/control_plane/snapshot_name_reuse.h"
#include "controller/pool_status.h"

namespace vdarray {
namespace {

// Allows for one change of the leader.
constexpr Duration kWaitTimeout = 2 * kSnapshotTimeout + 4s;

std::vector<MemberReference> select_members(const Catalog& catalog,
                                            absl::FunctionRef<bool(const Snapshot&, VolumeId)> is_selected) {
    std::vector<MemberReference> selected;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        for (const SnapshotMember& member : snapshot.members) {
            if (!snapshot.is_active() || !is_selected(snapshot, member.volume)) continue;
            if (const Volume* source = catalog.find_volume(member.volume)) selected.push_back({&snapshot, source});
        }
    }
    return selected;
}

struct ExclusiveSizes {
    std::map<VolumeDataset, uint64_t> sizes;
    std::set<ShardId> silent_shards;
};

ExclusiveSizes fetch_exclusive_sizes(BlockingController& controller, const std::vector<MemberReference>& members) {
    std::set<ShardId> shards;
    for (const MemberReference& member : members) shards.insert(member.source->shard);
    const auto replies = controller.call([&](ControllerNode& node) {
        std::vector<Task<Result<std::vector<SnapshotUsage>>>> calls;
        calls.reserve(shards.size());
        for (const ShardId shard : shards) calls.push_back(node.get_snapshot_usage(shard));
        return await_all(std::move(calls));
    });
    ExclusiveSizes result;
    for (auto reply = replies.begin(); const ShardId shard : shards) {
        if (reply->ok()) {
            for (const SnapshotUsage& usage : **reply) result.sizes[usage.dataset] = usage.exclusive_bytes;
        } else {
            result.silent_shards.insert(shard);
        }
        ++reply;
    }
    return result;
}

Json describe_members(BlockingController& controller, const Catalog& catalog,
                      const std::vector<MemberReference>& members) {
    ExclusiveSizes exclusive = fetch_exclusive_sizes(controller, members);
    const std::set<VolumeId> attachment_ids = list_attachment_ids(controller.get_view().status);
    const uint64_t time_ms = controller.get_unix_time_ms();
    Json descriptions = Json::array();
    for (const auto& [snapshot, source] : members) {
        const Volume member = catalog.describe_member(*snapshot, *source);
        const bool is_size_known = !exclusive.silent_shards.contains(member.shard);
        descriptions.push_back(
            {{"name", member.name},
             {"volume", source->name},
             {"snapshot", snapshot->name},
             {"id", snapshot->generation},
             {"creation_time", format_unix_time(snapshot->creation_time_ms)},
             {"size_bytes", member.size_bytes},
             {"exclusive_bytes", is_size_known ? Json(exclusive.sizes[member.get_dataset()]) : Json()},
             {"lock_end_time", snapshot->lock_end_time_ms > time_ms
                                   ? Json(format_unix_time(estimate_lock_end_time_ms(catalog, *snapshot, time_ms)))
                                   : Json()},
             {"is_scheduled", snapshot->is_scheduled},
             {"namespace_id", member.id != source->id ? Json(member.id) : Json()},
             {"wwid", member.id != source->id ? Json(format_wwid(catalog, member.id)) : Json()},
             {"labels", snapshot->labels},
             {"is_attached", attachment_ids.contains(member.get_attachment_id())}});
    }
    return descriptions;
}

Json describe_schedule(const Catalog& catalog, const std::string& name, uint64_t time_ms) {
    const SnapshotSchedule& schedule = catalog.schedules.at(name);
    Json volume_names = Json::array();
    for (const VolumeId id : list_scheduled_volumes(catalog, schedule))
        volume_names.push_back(catalog.volumes.at(id).name);
    return {{"name", name},
            {"volumes", volume_names},
            {"group", schedule.volume_group},
            {"has_all_volumes", !schedule.volumes && schedule.volume_group.empty()},
            {"interval_seconds", schedule.interval_seconds},
            {"keep_count", schedule.keep_count},
            {"lock_seconds", schedule.lock_seconds},
            {"labels", schedule.labels},
            {"next_time", format_unix_time(get_next_request_time_ms(schedule, time_ms))},
            {"is_at_limit", schedule.is_at_limit}};
}

// Without names and a volume group, it stands for all volumes.
struct VolumeSelection {
    std::vector<std::string> names;
    std::string volume_group;
};

Result<VolumeSelection> read_volume_selection(const Json& body) {
    VolumeSelection selection{body.value("volumes", std::vector<std::string>()), body.value("group", "")};
    if (!selection.names.empty() + !selection.volume_group.empty() + body.value("has_all_volumes", false) == 1)
        return selection;
    return make_error(StatusCode::kInvalidArgument,
                      "after the name {:?}, give either one or more volumes, or --all (has_all_volumes), or --group",
                      body.value("name", ""));
}

Result<std::vector<VolumeId>> resolve_selection(const Catalog& catalog, const VolumeSelection& selection) {
    if (!selection.volume_group.empty()) return get_volume_group_ids(catalog, selection.volume_group);
    return selection.names.empty() ? list_volume_ids(catalog) : get_volume_ids(catalog, selection.names);
}

Result<Json> list_snapshots(BlockingController& controller, const ApiRequest& request) {
    const Result<CatalogSnapshot> catalog = controller.read_catalog();
    RETURN_IF_ERROR(catalog.status());
    RETURN_IF_ERROR(request.check_parameter_names({"volume", "group", "label"}));
    const Result<LabelChanges> selector = read_label_selector(request);
    RETURN_IF_ERROR(selector.status());
    if (request.parameters.contains("volume") && request.parameters.contains("group"))
        return make_error(StatusCode::kInvalidArgument, "give either volume or group");
    VolumeSelection selection{.volume_group = request.get_parameter("group")};
    if (request.parameters.contains("volume")) selection.names = absl::StrSplit(request.get_parameter("volume"), ',');
    const Result<std::vector<VolumeId>> ids = resolve_selection(**catalog, selection);
    RETURN_IF_ERROR(ids.status());
    const auto is_selected = [&](const Snapshot& snapshot, VolumeId id) {
        return std::ranges::binary_search(*ids, id) && has_labels(snapshot.labels, *selector);
    };
    return describe_members(controller, **catalog, select_members(**catalog, is_selected));
}

// Returns the member VOLUME@SNAPSHOT, or the members of every snapshot that has the name SNAPSHOT.
Result<Json> list_named_members(BlockingController& controller, const ApiRequest& request) {
    const Result<CatalogSnapshot> catalog = controller.read_catalog();
    RETURN_IF_ERROR(catalog.status());
    if (SnapshotName::parse(request.name)) {
        const Result<std::vector<MemberReference>> members = resolve_snapshot_names(**catalog, {request.name});
        RETURN_IF_ERROR(members.status());
        return describe_members(controller, **catalog, *members);
    }
    const std::vector<MemberReference> members =
        select_members(**catalog, [&](const Snapshot& snapshot, VolumeId) { return snapshot.name == request.name; });
    if (members.empty()) return get_snapshot_members(**catalog, request.name).status();
    return describe_members(controller, **catalog, members);
}

Result<Json> create_snapshot(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(
        check_field_names(request.body, {"name", "volumes", "group", "has_all_volumes", "lock_seconds", "labels"}));
    const std::string name = request.body.at("name");
    const Result<VolumeSelection> selection = read_volume_selection(request.body);
    RETURN_IF_ERROR(selection.status());
    const Result<uint64_t> lock_seconds = read_seconds_field(request.body, "lock_seconds", kMaxLockSeconds);
    RETURN_IF_ERROR(lock_seconds.status());
    const Result<LabelChanges> labels = read_labels(request.body);
    RETURN_IF_ERROR(labels.status());
    const auto first_volume = std::make_shared<VolumeId>();
    const auto update = [=, time_ms = controller.get_unix_time_ms()](Catalog& updated) {
        const Result<std::vector<VolumeId>> ids = resolve_selection(updated, *selection);
        RETURN_IF_ERROR(ids.status());
        if (!ids->empty()) *first_volume = ids->front();
        RETURN_IF_ERROR(check_snapshot_is_new(updated, name, *ids, *lock_seconds, time_ms, *labels));
        RETURN_IF_ERROR(request_snapshot(updated, name, *ids, time_ms));
        const Generation generation = updated.snapshots.get_entries().back().generation;
        RETURN_IF_ERROR(change_snapshot_labels(updated, generation, *labels));
        if (!labels->empty()) RETURN_IF_ERROR(check_provisioned_size(updated, kSnapshotCatalogMargin));
        return *lock_seconds == 0 ? Status() : lock_snapshot(updated, generation, time_ms, *lock_seconds);
    };
    Result<CatalogSnapshot> catalog =
        change_catalog(controller, request, update, make_snapshot_scope(name, selection->names));
    if (is_already_applied(catalog.status())) {
        // The earlier request can still be pending, and can be abandoned.
        const Result<CatalogSnapshot> current = controller.read_catalog();
        RETURN_IF_ERROR(current.status());
        RETURN_IF_ERROR(wait_for_snapshot(controller, *current, *first_volume, name).status());
    }
    if (catalog.ok()) catalog = wait_for_snapshot(controller, *catalog, *first_volume, name);
    RETURN_IF_ERROR(catalog.status());
    const Snapshot* created = (*catalog)->find_snapshot(*first_volume, name);
    const auto is_created = [created](const Snapshot& snapshot, VolumeId) { return &snapshot == created; };
    return describe_members(controller, **catalog, select_members(**catalog, is_created));
}

// `names` is one SNAPSHOT, or any number of VOLUME@SNAPSHOT.
Result<std::vector<Volume>> get_named_members(const Catalog& catalog, const std::vector<std::string>& names) {
    if (names.size() == 1) return get_snapshot_members(catalog, names.front());
    const Result<std::vector<MemberReference>> references = resolve_snapshot_names(catalog, names);
    RETURN_IF_ERROR(references.status());
    std::vector<Volume> members;
    for (const auto& [snapshot, source] : *references) members.push_back(catalog.describe_member(*snapshot, *source));
    return members;
}

// `names` is as for get_named_members.
std::set<ShardId> list_deleted_member_shards(const Catalog& catalog, const std::vector<std::string>& names) {
    std::vector<std::string> volume_names;
    for (const std::string& name : names) {
        if (const std::optional<SnapshotName> parts = SnapshotName::parse(name)) volume_names.push_back(parts->volume);
    }
    if (!volume_names.empty()) return list_volume_shards(catalog, volume_names);
    const std::string& name = names.front();
    std::set<ShardId> shards;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (snapshot.state != SnapshotState::kDeleting || snapshot.name != name) continue;
        for (const SnapshotMember& member : snapshot.members)
            shards.insert(find_volume_entry(catalog, member.volume)->shard);
    }
    for (const auto& [id, member] : catalog.granted_snapshots) {
        if (member.is_deleting && member.name.ends_with('@' + name)) shards.insert(member.shard);
    }
    return shards;
}

ChangeScope make_deletion_scope(const std::vector<std::string>& names) {
    ChangeScope scope = make_snapshot_use_scope({}, names);
    std::set<std::string> changed_names;
    for (const std::string& name : names) changed_names.insert(make_snapshot_scope(name).changed_names.front());
    scope.changed_names.assign(changed_names.begin(), changed_names.end());
    return scope;
}

// Deletes all of `names` or none.
Result<Json> apply_deletion(BlockingController& controller, const ApiRequest& request,
                            const std::vector<std::string>& names) {
    Result<CatalogSnapshot> catalog = controller.read_catalog();
    RETURN_IF_ERROR(catalog.status());
    const Result<std::vector<Volume>> members = get_named_members(**catalog, names);
    // An earlier deletion can be stored and not in force.
    if (!members.ok()) RETURN_IF_ERROR(controller.enforce_catalog(list_deleted_member_shards(**catalog, names)));
    const auto exists = [&](const std::string& name) { return (*catalog)->find_snapshot(name).has_value(); };
    if (!members.ok() && std::ranges::none_of(names, exists)) return mark_absence_as_applied(members.status());
    RETURN_IF_ERROR(members.status());
    if (!request.is_forced) RETURN_IF_ERROR(check_are_detached(controller, *members));
    const auto update = [names, time_ms = controller.get_unix_time_ms()](Catalog& updated) {
        return delete_unlocked_snapshots(updated, names, time_ms);
    };
    catalog = change_catalog(controller, request, update, make_deletion_scope(names));
    RETURN_IF_ERROR(catalog.status());
    return make_empty_reply(confirm_revocations(controller, *catalog, list_deleted_member_shards(**catalog, names)));
}

Result<Json> delete_named_snapshot(BlockingController& controller, const ApiRequest& request) {
    return apply_deletion(controller, request, {request.name});
}

Result<Json> delete_listed_snapshots(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(check_field_names(request.body, {"snapshots"}));
    const std::vector<std::string> names = request.body.at("snapshots");
    if (names.empty()) return make_error(StatusCode::kInvalidArgument, "give at least one name in snapshots");
    return apply_deletion(controller, request, names);
}

// A lock applies to every member of a snapshot and cannot be undone, so the name of one member is not enough.
Status check_is_whole_snapshot(const Catalog& catalog, const std::string& name, const std::vector<Volume>& members) {
    if (!SnapshotName::parse(name)) return {};
    size_t member_count = 0;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (!snapshot.is_active() || snapshot.generation != members.front().generation) continue;
        member_count += std::ranges::count_if(snapshot.members, [&](const SnapshotMember& member) {
            return !find_volume_entry(catalog, member.volume)->is_deleting;
        });
    }
    if (member_count == members.size()) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "{} is part of a snapshot of {} volumes, and a lock prevents the deletion of all of them; add "
                      "--force to lock them all",
                      members.front().name, member_count);
}

Result<Json> lock_named_snapshot(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(check_field_names(request.body, {"lock_seconds"}));
    const Result<uint64_t> lock_seconds = read_seconds_field(request.body, "lock_seconds", kMaxLockSeconds);
    RETURN_IF_ERROR(lock_seconds.status());
    if (*lock_seconds == 0) return make_error(StatusCode::kInvalidArgument, "give lock_seconds");
    const uint64_t time_ms = controller.get_unix_time_ms();
    const auto update = [name = request.name, is_forced = request.is_forced, time_ms, lock_seconds,
                         status = controller.get_view().status](Catalog& catalog) {
        const Result<std::vector<Volume>> members = get_snapshot_members(catalog, name);
        RETURN_IF_ERROR(members.status());
        if (!is_forced) RETURN_IF_ERROR(check_is_whole_snapshot(catalog, name, *members));
        const Catalog previous = catalog;
        RETURN_IF_ERROR(lock_snapshot(catalog, members->front().generation, time_ms, *lock_seconds));
        return check_keeps_reservations(catalog, previous, "a deleted volume of snapshot " + name,
                                        make_pool_space(*status.config, status).capacity_bytes, time_ms,
                                        std::bind_front(get_used_bytes, std::cref(status)));
    };
    RETURN_IF_ERROR(change_catalog(controller, request, update, make_snapshot_scope(request.name)).status());
    return Json{{"lock_end_time", format_unix_time(time_ms + 1000 * *lock_seconds)}};
}

Result<Json> list_schedules(BlockingController& controller, const ApiRequest& /*request*/) {
    const Result<CatalogSnapshot> catalog = controller.read_catalog();
    RETURN_IF_ERROR(catalog.status());
    Json schedules = Json::array();
    for (const auto& [name, schedule] : (*catalog)->schedules)
        schedules.push_back(describe_schedule(**catalog, name, controller.get_unix_time_ms()));
    return schedules;
}

Result<Json> add_schedule(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(check_field_names(request.body, {"name", "volumes", "group", "has_all_volumes", "interval_seconds",
                                                     "keep_count", "lock_seconds", "may_replace", "labels"}));
    const std::string name = request.body.at("name");
    const Result<VolumeSelection> selection = read_volume_selection(request.body);
    RETURN_IF_ERROR(selection.status());
    std::optional<uint64_t> interval_seconds;
    std::optional<uint64_t> keep_count;
    RETURN_IF_ERROR(read_unsigned_field(request.body, "interval_seconds", interval_seconds));
    RETURN_IF_ERROR(read_unsigned_field(request.body, "keep_count", keep_count));
    if (!interval_seconds || !keep_count)
        return make_error(StatusCode::kInvalidArgument, "give interval_seconds and keep_count");
    const Result<uint64_t> lock_seconds = read_seconds_field(request.body, "lock_seconds", kMaxLockSeconds);
    RETURN_IF_ERROR(lock_seconds.status());
    const Result<LabelChanges> labels = read_labels(request.body);
    RETURN_IF_ERROR(labels.status());
    const bool may_replace = request.body.value("may_replace", false);
    const auto description = std::make_shared<Json>();
    const auto update = [=, time_ms = controller.get_unix_time_ms()](Catalog& catalog) {
        const Result<std::vector<VolumeId>> ids = resolve_selection(catalog, *selection);
        RETURN_IF_ERROR(ids.status());
        const SnapshotSchedule schedule{.volumes = selection->names.empty() ? std::nullopt : std::optional(*ids),
                                        .interval_seconds = *interval_seconds,
                                        .keep_count = *keep_count,
                                        .volume_group = selection->volume_group,
                                        .lock_seconds = *lock_seconds};
        RETURN_IF_ERROR(set_schedule(catalog, name, schedule, may_replace));
        RETURN_IF_ERROR(change_labels(catalog.schedules.at(name).labels, *labels));
        if (!labels->empty()) RETURN_IF_ERROR(check_provisioned_size(catalog));
        *description = describe_schedule(catalog, name, time_ms);
        return Status();
    };
    RETURN_IF_ERROR(change_catalog(controller, request, update, make_resource_scope({name})).status());
    return *description;
}

Result<Json> delete_schedule(BlockingController& controller, const ApiRequest& request) {
    const auto update = [name = request.name](Catalog& catalog) {
        return mark_absence_as_applied(remove_schedule(catalog, name));
    };
    return make_empty_reply(change_catalog(controller, request, update).status());
}

}  // namespace

void add_snapshot_routes(HttpServer& server, BlockingController& controller) {
    const auto add_route = [&](HttpMethod method, const char* path, Precondition precondition, auto handler) {
        server.add_api_route(method, path, precondition, std::bind_front(handler, std::ref(controller)));
    };
    add_route(HttpMethod::kGet, "/v1/snapshots", Precondition::kNone, list_snapshots);
    add_route(HttpMethod::kPost, "/v1/snapshots", Precondition::kNone, create_snapshot);
    add_route(HttpMethod::kDelete, "/v1/snapshots/{name}", Precondition::kBaseVersion, delete_named_snapshot);
    add_route(HttpMethod::kPost, "/v1/snapshot-deletions", Precondition::kBaseVersion, delete_listed_snapshots);
    add_route(HttpMethod::kPost, "/v1/snapshots/{name}/lock", Precondition::kBaseVersion, lock_named_snapshot);
    add_route(HttpMethod::kGet, "/v1/snapshots/{name}", Precondition::kNone, list_named_members);
    server.add_collection_routes("/v1/schedules", "schedule", std::bind_front(list_schedules, std::ref(controller)));
    add_route(HttpMethod::kPost, "/v1/schedules", Precondition::kBaseVersion, add_schedule);
    add_route(HttpMethod::kDelete, "/v1/schedules/{name}", Precondition::kBaseVersion, delete_schedule);
}

Json describe_snapshots(BlockingController& controller, const Catalog& catalog, VolumeId volume) {
    const auto is_selected = [volume](const Snapshot&, VolumeId member) { return member == volume; };
    return describe_members(controller, catalog, select_members(catalog, is_selected));
}

Result<CatalogSnapshot> wait_for_snapshot(BlockingController& controller, CatalogSnapshot catalog, VolumeId volume,
                                          const std::string& name) {
    const auto deadline = std::chrono::steady_clock::now() + kWaitTimeout;
    bool needs_bucket = false;
    while (const Snapshot* snapshot = find_requested_snapshot(*catalog, volume, name)) {
        if (snapshot->is_active()) return catalog;
        needs_bucket = can_name_be_ambiguous(*catalog, *snapshot);
        if (std::chrono::steady_clock::now() > deadline) {
            return make_error(StatusCode::kUnavailable,
                              "snapshot {} is still pending; check `vdarray status` and `vdarray snapshot list`", name);
        }
        catalog = controller.call([&](ControllerNode& node) { return node.wait_for_newer_catalog(catalog->version); });
    }
    if (needs_bucket) {
        return make_error(StatusCode::kUnavailable,
                          "snapshot {} was not taken within {} s; the reuse of a name needs the bucket, and volumes "
                          "that accept writes; choose a new name, or see `vdarray status`",
                          name, kSnapshotTimeout / 1s);
    }
    return make_error(StatusCode::kUnavailable,
                      "snapshot {} was not taken, because one of its volumes accepted no writes for {} s; see "
                      "`vdarray status`",
                      name, kSnapshotTimeout / 1s);
}

}  // namespace vdarray
