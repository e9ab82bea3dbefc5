#include "admin/apply_api.h"

#include <spdlog/spdlog.h>

#include "admin/attachments.h"
#include "admin/catalog_change.h"
#include "admin/label_api.h"
#include "admin/space_limit_api.h"
#include "catalog/desired_state.h"
#include "catalog/snapshot_locks.h"

namespace vdarray {
namespace {

// Leaves `value` unchanged if the field is absent.
template <typename T>
void read_optional_field(const Json& body, const char* field, std::optional<T>& value) {
    if (body.contains(field)) value = body[field].get<T>();
}

Status read_optional_labels(const Json& body, std::optional<LabelChanges>& labels) {
    Result<LabelChanges> changes = read_labels(body);
    RETURN_IF_ERROR(changes.status());
    if (body.contains("labels")) labels = *std::move(changes);
    return {};
}

Status read_entry(const Json& body, DesiredVolume& volume) {
    RETURN_IF_ERROR(check_field_names(body, {"name", "size_bytes", "group", "iops_limit", "bandwidth_limit",
                                             "quota_bytes", "reserved_bytes", "labels"}));
    read_optional_field(body, "group", volume.volume_group);
    RETURN_IF_ERROR(read_unsigned_field(body, "size_bytes", volume.settings.size_bytes));
    RETURN_IF_ERROR(read_unsigned_field(body, "iops_limit", volume.settings.iops_limit));
    RETURN_IF_ERROR(read_unsigned_field(body, "bandwidth_limit", volume.settings.bandwidth_limit));
    const Result<SpaceLimitChanges> space_limits = read_space_limits(body);
    RETURN_IF_ERROR(space_limits.status());
    volume.settings.space_limits = *space_limits;
    return read_optional_labels(body, volume.labels);
}

Status read_entry(const Json& body, DesiredVolumeGroup& volume_group) {
    RETURN_IF_ERROR(check_field_names(body, {"name", "quota_bytes", "reserved_bytes"}));
    const Result<SpaceLimitChanges> space_limits = read_space_limits(body);
    if (space_limits.ok()) volume_group.space_limits = *space_limits;
    return space_limits.status();
}

Status read_entry(const Json& body, DesiredHost& host) {
    RETURN_IF_ERROR(check_field_names(body, {"name", "nqn", "addresses", "multi_conn", "volumes", "labels"}));
    read_optional_field(body, "nqn", host.nqn);
    read_optional_field(body, "addresses", host.addresses);
    read_optional_field(body, "multi_conn", host.allows_multi_conn);
    read_optional_field(body, "volumes", host.volumes);
    return read_optional_labels(body, host.labels);
}

Status read_entry(const Json& body, DesiredSchedule& schedule) {
    RETURN_IF_ERROR(check_field_names(body, {"name", "volumes", "group", "has_all_volumes", "interval_seconds",
                                             "keep_count", "lock_seconds", "labels"}));
    schedule.volumes = body.value("volumes", std::vector<std::string>());
    const std::string volume_group = body.value("group", "");
    if (!schedule.volumes.empty() + !volume_group.empty() + body.value("has_all_volumes", false) != 1) {
        return make_error(StatusCode::kInvalidArgument,
                          "schedule {} needs either volumes, or group, or all = true (has_all_volumes)", schedule.name);
    }
    std::optional<uint64_t> interval_seconds;
    std::optional<uint64_t> keep_count;
    RETURN_IF_ERROR(read_unsigned_field(body, "interval_seconds", interval_seconds));
    RETURN_IF_ERROR(read_unsigned_field(body, "keep_count", keep_count));
    if (!interval_seconds || !keep_count) {
        return make_error(StatusCode::kInvalidArgument,
                          "schedule {} needs every (interval_seconds) and keep (keep_count)", schedule.name);
    }
    const Result<uint64_t> lock_seconds = read_seconds_field(body, "lock_seconds", kMaxLockSeconds);
    RETURN_IF_ERROR(add_error_location(lock_seconds.status(), "/lock_seconds"));
    schedule.settings = {.interval_seconds = *interval_seconds,
                         .keep_count = *keep_count,
                         .volume_group = volume_group,
                         .lock_seconds = *lock_seconds};
    return read_optional_labels(body, schedule.labels);
}

template <typename Entry>
Status read_entries(const Json& body, const char* field, std::vector<Entry>& entries) {
    if (!body.contains(field)) return {};
    for (const Json& item : body[field].get_ref<const Json::array_t&>()) {
        const Status status = read_entry(item, entries.emplace_back(Entry{.name = item.at("name")}));
        if (!status.ok()) return add_error_location(status, fmt::format("/{}/{}", field, entries.size() - 1));
    }
    return {};
}

Result<DesiredState> read_desired_state(const Json& body) {
    RETURN_IF_ERROR(check_field_names(body, {"volumes", "groups", "hosts", "schedules", "prune", "dry_run"}));
    DesiredState state{.should_prune = body.value("prune", false)};
    RETURN_IF_ERROR(read_entries(body, "volumes", state.volumes));
    RETURN_IF_ERROR(read_entries(body, "groups", state.volume_groups));
    RETURN_IF_ERROR(read_entries(body, "hosts", state.hosts));
    RETURN_IF_ERROR(read_entries(body, "schedules", state.schedules));
    return state;
}

using Plan = std::vector<PlannedChange>;

std::vector<std::string> list_deleted_names(const Plan& plan, std::string_view kind) {
    std::vector<std::string> names;
    for (const PlannedChange& change : plan) {
        if (change.action == ChangeAction::kDelete && change.kind == kind) names.push_back(change.name);
    }
    return names;
}

ChangeScope make_plan_scope(const Plan& plan) {
    std::set<std::string> names;
    for (const PlannedChange& change : plan) {
        names.insert(change.name);
        names.insert(change.volumes.begin(), change.volumes.end());
    }
    return make_resource_scope({names.begin(), names.end()});
}

Status check_deleted_volumes_are_detached(BlockingController& controller, const Catalog& catalog, const Plan& plan) {
    const Result<std::vector<VolumeId>> ids = get_volume_ids(catalog, list_deleted_names(plan, "volume"));
    RETURN_IF_ERROR(ids.status());
    if (ids->empty()) return {};
    std::vector<Volume> datasets;
    for (const VolumeId id : *ids) datasets.push_back(catalog.volumes.at(id));
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        for (const SnapshotMember& member : snapshot.members) {
            if (snapshot.is_active() && std::ranges::binary_search(*ids, member.volume))
                datasets.push_back(catalog.describe_member(snapshot, catalog.volumes.at(member.volume)));
        }
    }
    return check_are_detached(controller, datasets);
}

// Includes the revocations and deletions of an earlier request that was interrupted before they were in force.
Status enforce_removals(BlockingController& controller, const CatalogSnapshot& catalog, const Plan& plan) {
    std::set<ShardId> shards;
    for (const RecoverableVolume& deleted : catalog->recoverable_volumes) shards.insert(deleted.volume.shard);
    for (const auto& [name, host] : catalog->hosts)
        shards.merge(list_host_shards(*catalog, {.revoked_volumes = host.revoked_volumes}));
    const std::vector<std::string> host_names = list_deleted_names(plan, "host");
    if (shards.empty() && host_names.empty()) return {};
    const auto finish_removals = [=](Catalog& edited) {
        erase_confirmed_revocations(edited, *catalog, shards);
        for (const std::string& name : host_names) {
            if (catalog->hosts.contains(name))
                RETURN_IF_ERROR(finish_host_removal(edited, name, catalog->hosts.at(name)));
        }
        return Status();
    };
    Status status = controller.enforce_catalog(shards);
    if (status.ok()) status = change_catalog(controller, {}, finish_removals, make_resource_scope(host_names)).status();
    if (status.ok()) return {};
    return make_error(StatusCode::kUnavailable,
                      "the changes are stored, but their removals may not be in force, so repeat this command: {}",
                      get_message(status));
}

std::string_view get_name(ChangeAction action) {
    return std::array{"create", "change", "delete", "grant", "revoke"}.at(static_cast<size_t>(action));
}

std::string format_change(const PlannedChange& change) {
    return fmt::format("{} {} {}{}{}", get_name(change.action), change.kind, change.name,
                       change.details.empty() ? "" : ": ", change.details);
}

// The request does not name what it removes.
std::string summarize_plan(const Plan& plan, bool is_dry_run) {
    constexpr size_t kMaxSize = 200;
    std::string summary = fmt::format("{} change(s){}", plan.size(), is_dry_run ? " in a dry run" : "");
    for (const PlannedChange& change : plan) {
        if (change.action != ChangeAction::kDelete && change.action != ChangeAction::kRevoke) continue;
        summary += ", " + format_change(change);
        if (summary.size() > kMaxSize) return summary.substr(0, kMaxSize) + "...";
    }
    return summary;
}

Json describe_plan(const Plan& plan, bool is_dry_run) {
    Json changes = Json::array();
    for (const PlannedChange& change : plan) {
        changes.push_back({{"action", get_name(change.action)},
                           {"kind", change.kind},
                           {"name", change.name},
                           {"details", change.details}});
    }
    return {{"dry_run", is_dry_run}, {"summary", summarize_plan(plan, is_dry_run)}, {"changes", std::move(changes)}};
}

// The reservations are checked as a sum, so `error` gets the location of the first changed entry that has one.
Status locate_reservation_error(const Status& error, const Json& body, const Plan& plan) {
    for (const PlannedChange& change : plan) {
        const std::string field = std::string(change.kind) + 's';
        for (size_t index = 0; body.contains(field) && index < body[field].size(); ++index) {
            const Json& entry = body[field][index];
            if (entry.at("name") == change.name && entry.contains("reserved_bytes") && entry["reserved_bytes"] != 0)
                return add_error_location(error, fmt::format("/{}/{}/reserved_bytes", field, index));
        }
    }
    return error;
}

Result<Json> apply_request(BlockingController& controller, const ApiRequest& request) {
    Result<DesiredState> state = read_desired_state(request.body);
    RETURN_IF_ERROR(state.status());
    const bool should_prune = state->should_prune;
    const bool is_dry_run = request.body.value("dry_run", false);
    const auto plan = std::make_shared<Plan>();
    const CatalogUpdate edit =
        add_reservation_check(controller, {.reserved_bytes = 0},
                              [plan, state = std::make_shared<const DesiredState>(*std::move(state)),
                               time_ms = controller.get_unix_time_ms()](Catalog& catalog) {
                                  Result<Plan> changes = apply_desired_state(catalog, *state, time_ms);
                                  RETURN_IF_ERROR(changes.status());
                                  *plan = *std::move(changes);
                                  return Status();
                              });

    Result<CatalogSnapshot> catalog = controller.read_catalog();
    RETURN_IF_ERROR(catalog.status());
    Catalog trial_catalog = **catalog;
    // Only the check of the reservations can fail once the plan is set.
    if (const Status status = edit(trial_catalog); !status.ok())
        return locate_reservation_error(status, request.body, *plan);
    if (!request.is_forced) RETURN_IF_ERROR(check_deleted_volumes_are_detached(controller, **catalog, *plan));
    if (is_dry_run) return describe_plan(*plan, is_dry_run);
    if (!plan->empty()) {
        // The scope makes the request fail with kAborted if a volume to delete has appeared since the trial.
        catalog = controller.update_catalog([edit, plan, base_version = request.base_version](Catalog& edited) {
            RETURN_IF_ERROR(edit(edited));
            return record_name_changes(edited, make_plan_scope(*plan), base_version);
        });
        RETURN_IF_ERROR(catalog.status());
        for (const PlannedChange& change : *plan) spdlog::info("apply by {}: {}", request.user, format_change(change));
    }
    if (should_prune) RETURN_IF_ERROR(enforce_removals(controller, *catalog, *plan));
    RETURN_IF_ERROR(enforce_on_controllers(controller));
    return describe_plan(*plan, is_dry_run);
}

}  // namespace

void add_apply_route(HttpServer& server, BlockingController& controller) {
    server.add_api_route(HttpMethod::kPost, "/v1/apply", Precondition::kBaseVersion,
                         std::bind_front(apply_request, std::ref(controller)));
}

}  // namespace vdarray
