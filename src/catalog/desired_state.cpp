#include "catalog/desired_state.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "catalog/catalog_edits.h"
#include "catalog/catalog_size.h"
#include "catalog/grant_edits.h"
#include "catalog/snapshot_locks.h"
#include "catalog/snapshot_schedules.h"
#include "catalog/volume_deletion.h"
#include "common/names.h"
#include "common/units.h"

namespace vdarray {
namespace {

// The text of each setting of an object, by its key in the file. Omits those with the default value.
using Settings = std::map<std::string, std::string>;

void add_size_setting(Settings& settings, const char* key, uint64_t size_bytes) {
    if (size_bytes != 0) settings[key] = format_size(size_bytes);
}

Settings list_settings(const Labels& labels) {
    Settings settings;
    for (const auto& [key, value] : labels) settings["labels." + key] = fmt::format("{:?}", value);
    return settings;
}

Settings list_settings(const SpaceLimits& limits) {
    Settings settings;
    add_size_setting(settings, "quota", limits.quota_bytes);
    add_size_setting(settings, "reserve", limits.reserved_bytes);
    return settings;
}

Settings list_settings(const Volume& volume) {
    Settings settings = list_settings(volume.labels);
    settings.merge(list_settings(volume.space_limits));
    add_size_setting(settings, "size", volume.size_bytes);
    add_size_setting(settings, "bandwidth", volume.bandwidth_limit);
    if (volume.iops_limit != 0) settings["iops"] = fmt::to_string(volume.iops_limit);
    if (!volume.volume_group.empty()) settings["group"] = volume.volume_group;
    return settings;
}

Settings list_settings(const Host& host) {
    Settings settings = list_settings(host.labels);
    const std::set addresses(host.addresses.begin(), host.addresses.end());
    if (!host.nqn.empty()) settings["nqn"] = host.nqn;
    if (!addresses.empty()) settings["addresses"] = fmt::to_string(fmt::join(addresses, " "));
    if (host.allows_multi_conn) settings["multi_conn"] = "true";
    return settings;
}

Settings list_settings(const Catalog& catalog, const SnapshotSchedule& schedule) {
    Settings settings = list_settings(schedule.labels);
    settings["every"] = format_duration(std::chrono::seconds(schedule.interval_seconds));
    settings["keep"] = fmt::to_string(schedule.keep_count);
    if (schedule.lock_seconds != 0) settings["lock"] = format_duration(std::chrono::seconds(schedule.lock_seconds));
    if (!schedule.volume_group.empty()) settings["group"] = schedule.volume_group;
    if (!schedule.volumes && schedule.volume_group.empty()) settings["all"] = "true";
    if (!schedule.volumes) return settings;
    std::string& names = settings["volumes"];
    for (const VolumeId id : list_scheduled_volumes(catalog, schedule))
        names += (names.empty() ? "" : " ") + catalog.volumes.at(id).name;
    return settings;
}

template <typename Entry>
std::set<std::string_view> list_names(const std::vector<Entry>& entries) {
    std::set<std::string_view> names;
    for (const Entry& entry : entries) names.insert(entry.name);
    return names;
}

class StateEditor {
public:
    StateEditor(Catalog& catalog, const DesiredState& state, uint64_t time_ms)
        : catalog_(catalog), state_(state), time_ms_(time_ms) {}

    // Deletions come first, so that a later reference to a deleted volume is an error, and limits leave room.
    Result<std::vector<PlannedChange>> apply_state() {
        if (state_.should_prune) RETURN_IF_ERROR(prune_objects());
        index_volumes();
        RETURN_IF_ERROR(apply_entries("volumes", state_.volumes, &StateEditor::apply_volume));
        RETURN_IF_ERROR(add_empty_volumes(catalog_, std::move(new_volumes_)));
        index_volumes();
        RETURN_IF_ERROR(apply_entries("groups", state_.volume_groups, &StateEditor::apply_volume_group));
        RETURN_IF_ERROR(apply_entries("hosts", state_.hosts, &StateEditor::apply_host));
        RETURN_IF_ERROR(apply_entries("schedules", state_.schedules, &StateEditor::apply_schedule));
        const auto is_growth = [](const PlannedChange& change) {
            return change.action != ChangeAction::kDelete && change.action != ChangeAction::kRevoke;
        };
        const auto is_schedule_growth = [&](const PlannedChange& change) {
            return is_growth(change) && change.kind == "schedule";
        };
        if (std::ranges::any_of(changes_, is_growth)) RETURN_IF_ERROR(check_provisioned_size(catalog_));
        if (std::ranges::any_of(changes_, is_schedule_growth))
            RETURN_IF_ERROR(add_error_location(check_scheduled_snapshot_count(catalog_), "/schedules"));
        return std::move(changes_);
    }

private:
    // An error of `apply_entry` has a pointer that is relative to the entry, or none.
    template <typename Entry>
    Status apply_entries(std::string_view field, const std::vector<Entry>& entries,
                         Status (StateEditor::*apply_entry)(const Entry&)) {
        std::set<std::string_view> names;
        for (size_t index = 0; index < entries.size(); ++index) {
            const Entry& entry = entries[index];
            const Status status =
                names.insert(entry.name).second
                    ? (this->*apply_entry)(entry)
                    : make_error(StatusCode::kInvalidArgument, "/name: {:?} is listed twice in {}", entry.name, field);
            if (!status.ok()) return add_error_location(status, fmt::format("/{}/{}", field, index));
        }
        return {};
    }

    void index_volumes() {
        volume_ids_.clear();
        volume_groups_.clear();
        for (const auto& [name, id] : index_volume_names(catalog_)) {
            volume_ids_.emplace(name, id);
            volume_groups_.insert(catalog_.volumes.at(id).volume_group);
        }
    }

    Status check_volume_group_exists(const std::string& name) const {
        return !name.empty() && volume_groups_.contains(name) ? Status()
                                                              : get_volume_group_ids(catalog_, name).status();
    }

    Result<std::set<VolumeId>> resolve_volume_names(const std::vector<std::string>& names) const {
        std::set<VolumeId> ids;
        for (size_t index = 0; index < names.size(); ++index) {
            const auto entry = volume_ids_.find(names[index]);
            if (entry == volume_ids_.end()) {
                return make_error(StatusCode::kNotFound, "/volumes/{}: volume {:?} is not listed, and {}", index,
                                  names[index],
                                  state_.should_prune ? "does not exist or would be deleted" : "does not exist");
            }
            ids.insert(entry->second);
        }
        return ids;
    }

    // `previous` is absent for a new object.
    void record_change(const char* kind, const std::string& name, std::optional<Settings> previous, Settings current) {
        if (previous == current) return;
        std::vector<std::string> details;
        for (const auto& [key, value] : previous.value_or(Settings())) current.try_emplace(key, "none");
        for (const auto& [key, value] : current) {
            if (!previous) {
                details.push_back(fmt::format("{} {}", key, value));
            } else if (const std::string& old_value = previous->try_emplace(key, "none").first->second;
                       old_value != value) {
                details.push_back(fmt::format("{} {} -> {}", key, old_value, value));
            }
        }
        changes_.push_back({previous ? ChangeAction::kChange : ChangeAction::kCreate, kind, name,
                            fmt::to_string(fmt::join(details, ", "))});
    }

    void record_grants(ChangeAction action, const std::string& host_name, const std::set<VolumeId>& ids) {
        if (ids.empty()) return;
        PlannedChange& change = changes_.emplace_back(PlannedChange{action, "host", host_name});
        for (const VolumeId id : ids) change.volumes.push_back(find_volume_entry(catalog_, id)->name);
        change.details = fmt::to_string(fmt::join(change.volumes, " "));
    }

    Status apply_labels(Labels& labels, const std::optional<LabelChanges>& changes) const {
        if (!changes) return {};
        if (state_.should_prune) labels.clear();
        return add_error_location(change_labels(labels, *changes), "/labels");
    }

    Status apply_volume(const DesiredVolume& desired) {
        RETURN_IF_ERROR(add_error_location(validate_name(desired.name, "volume name"), "/name"));
        const auto entry = volume_ids_.find(desired.name);
        const bool is_new = entry == volume_ids_.end();
        if (is_new) RETURN_IF_ERROR(check_new_volume(desired));
        Volume& volume = is_new ? new_volumes_.emplace_back(
                                      Volume{.name = desired.name, .volume_group = desired.volume_group.value_or("")})
                                : catalog_.volumes.at(entry->second);
        if (desired.volume_group && desired.volume_group != volume.volume_group) {
            return make_error(StatusCode::kFailedPrecondition,
                              "/group: volume {} has the group {:?}, which cannot change; copy it to a new volume",
                              volume.name, volume.volume_group);
        }
        const std::optional<Settings> previous = is_new ? std::nullopt : std::optional(list_settings(volume));
        RETURN_IF_ERROR(add_error_location(change_volume_settings(volume, {.size_bytes = desired.settings.size_bytes}),
                                           "/size_bytes"));
        RETURN_IF_ERROR(add_error_location(change_volume_settings(volume, desired.settings), "/quota_bytes"));
        RETURN_IF_ERROR(apply_labels(volume.labels, desired.labels));
        record_change("volume", volume.name, previous, list_settings(volume));
        return {};
    }

    Status check_new_volume(const DesiredVolume& desired) const {
        if (!desired.settings.size_bytes)
            return make_error(StatusCode::kInvalidArgument, "volume {} does not exist, so it needs a size",
                              desired.name);
        if (volume_ids_.size() + new_volumes_.size() >= kMaxVolumeCount)
            return make_error(StatusCode::kResourceExhausted, "volume {} would exceed the limit of {} volumes",
                              desired.name, kMaxVolumeCount);
        if (desired.volume_group.value_or("").empty()) return {};
        return add_error_location(validate_name(*desired.volume_group, "group name"), "/group");
    }

    Status apply_volume_group(const DesiredVolumeGroup& desired) {
        auto& limits_by_name = catalog_.volume_group_space_limits;
        if (!limits_by_name.contains(desired.name))
            RETURN_IF_ERROR(add_error_location(check_volume_group_exists(desired.name), "/name"));
        SpaceLimits& limits = limits_by_name[desired.name];
        const Settings previous = list_settings(limits);
        desired.space_limits.apply_to(limits);
        RETURN_IF_ERROR(add_error_location(validate_space_limits(limits), "/quota_bytes"));
        record_change("group", desired.name, previous, list_settings(limits));
        if (limits == SpaceLimits{}) limits_by_name.erase(desired.name);
        return {};
    }

    Status apply_identity(const DesiredHost& desired, const Host& stored) {
        RETURN_IF_ERROR(add_error_location(validate_name(desired.name, "host name"), "/name"));
        const std::string nqn = desired.nqn.value_or(stored.nqn);
        const std::vector<std::string> addresses = desired.addresses.value_or(stored.addresses);
        // Two steps tell which field is wrong.
        if (nqn != stored.nqn)
            RETURN_IF_ERROR(
                add_error_location(set_host_identity(catalog_, desired.name, nqn, stored.addresses), "/nqn"));
        if (addresses == stored.addresses && catalog_.hosts.contains(desired.name)) return {};
        return add_error_location(set_host_identity(catalog_, desired.name, nqn, addresses), "/addresses");
    }

    Status apply_host(const DesiredHost& desired) {
        const bool is_new = !catalog_.hosts.contains(desired.name);
        const Host stored = is_new ? Host() : catalog_.hosts.at(desired.name);
        RETURN_IF_ERROR(apply_identity(desired, stored));
        Host& host = catalog_.hosts.at(desired.name);
        host.allows_multi_conn = desired.allows_multi_conn.value_or(host.allows_multi_conn);
        RETURN_IF_ERROR(apply_labels(host.labels, desired.labels));
        record_change("host", desired.name, is_new ? std::nullopt : std::optional(list_settings(stored)),
                      list_settings(host));
        if (!desired.volumes) return {};
        const Result<std::set<VolumeId>> ids = resolve_volume_names(*desired.volumes);
        RETURN_IF_ERROR(ids.status());
        return apply_grants(desired.name, *ids);
    }

    Status apply_grants(const std::string& host_name, std::set<VolumeId> granted_ids) {
        Host& host = catalog_.hosts.at(host_name);
        std::set<VolumeId> revoked_ids;
        for (const VolumeId id : host.granted_volumes) {
            if (granted_ids.erase(id) == 0 && state_.should_prune && catalog_.find_volume(id) != nullptr &&
                !is_volume_managed(id))
                revoked_ids.insert(id);
        }
        revoke_volumes(catalog_, host, [&](VolumeId id) { return revoked_ids.contains(id); });
        if (!granted_ids.empty()) RETURN_IF_ERROR(grant_volumes(catalog_, host, granted_ids));
        record_grants(ChangeAction::kRevoke, host_name, revoked_ids);
        record_grants(ChangeAction::kGrant, host_name, granted_ids);
        return {};
    }

    // Unlike a listed host, an unlisted one also loses its grants of snapshots and of deleted volumes.
    void revoke_unmanaged_grants(const std::string& host_name, Host& host) {
        std::set<VolumeId> ids;
        for (const VolumeId id : host.granted_volumes) {
            if (!is_volume_managed(id)) ids.insert(id);
        }
        record_grants(ChangeAction::kRevoke, host_name, ids);
        if (!ids.empty()) revoke_grants(catalog_, host, ids);
    }

    bool is_volume_managed(VolumeId id) const {
        const Volume* volume = catalog_.find_volume(id);
        return volume != nullptr && volume->labels.contains(kManagerLabel);
    }

    Status apply_schedule(const DesiredSchedule& desired) {
        SnapshotSchedule schedule = desired.settings;
        const Result<std::set<VolumeId>> ids = resolve_volume_names(desired.volumes);
        RETURN_IF_ERROR(ids.status());
        if (!ids->empty()) schedule.volumes.emplace(ids->begin(), ids->end());
        if (!schedule.volume_group.empty())
            RETURN_IF_ERROR(add_error_location(check_volume_group_exists(schedule.volume_group), "/group"));
        std::optional<Settings> previous;
        if (const auto entry = catalog_.schedules.find(desired.name); entry != catalog_.schedules.end()) {
            previous = list_settings(catalog_, entry->second);
            schedule.labels = entry->second.labels;
        }
        RETURN_IF_ERROR(apply_labels(schedule.labels, desired.labels));
        const Labels labels = schedule.labels;
        if (previous && previous == list_settings(catalog_, schedule)) return {};
        RETURN_IF_ERROR(store_schedule(catalog_, desired.name, std::move(schedule), /*may_replace=*/true));
        catalog_.schedules.at(desired.name).labels = labels;
        record_change("schedule", desired.name, previous, list_settings(catalog_, catalog_.schedules.at(desired.name)));
        return {};
    }

    // Records the deletion of each of `objects` that `listed_names` lacks, and returns their keys.
    template <typename Key, typename Object>
    std::vector<Key> plan_deletions(const char* kind, const std::map<Key, Object>& objects,
                                    const std::set<std::string_view>& listed_names) {
        std::vector<Key> keys;
        if (listed_names.empty()) return keys;
        for (const auto& [key, object] : objects) {
            std::string name;
            if constexpr (std::is_same_v<Object, Volume>) {
                if (object.is_deleting) continue;
                name = object.name;
            } else {
                name = key;
            }
            if (listed_names.contains(name) || object.labels.contains(kManagerLabel)) continue;
            keys.push_back(key);
            changes_.push_back({ChangeAction::kDelete, kind, name});
        }
        return keys;
    }

    Status prune_objects() {
        for (const std::string& name : plan_deletions("schedule", catalog_.schedules, list_names(state_.schedules)))
            catalog_.schedules.erase(name);
        // Removing a host would revoke its grants of managed volumes, so such a host loses only its other grants.
        std::set<std::string_view> kept_host_names = list_names(state_.hosts);
        for (auto& [name, host] : catalog_.hosts) {
            if (state_.hosts.empty() || host.labels.contains(kManagerLabel) ||
                std::ranges::none_of(host.granted_volumes, [this](VolumeId id) { return is_volume_managed(id); }))
                continue;
            if (kept_host_names.insert(name).second) revoke_unmanaged_grants(name, host);
        }
        for (const std::string& name : plan_deletions("host", catalog_.hosts, kept_host_names))
            RETURN_IF_ERROR(start_host_removal(catalog_, name));
        const std::vector<VolumeId> ids = plan_deletions("volume", catalog_.volumes, list_names(state_.volumes));
        // Further deletions would purge the oldest deleted volumes.
        if (!ids.empty() && ids.size() + catalog_.recoverable_volumes.size() > kMaxRecoverableVolumeCount) {
            return make_error(
                StatusCode::kResourceExhausted,
                "{} volumes would be deleted, and only {} can be recoverable at a time; delete or purge some first",
                ids.size(), kMaxRecoverableVolumeCount);
        }
        for (const VolumeId id : ids) {
            RETURN_IF_ERROR(check_is_unlocked(catalog_, catalog_.volumes.at(id), time_ms_));
            delete_volume(catalog_, id, time_ms_);
        }
        return {};
    }

    Catalog& catalog_;
    const DesiredState& state_;
    const uint64_t time_ms_;
    absl::flat_hash_map<std::string, VolumeId> volume_ids_;
    std::set<std::string> volume_groups_;
    std::vector<Volume> new_volumes_;
    std::vector<PlannedChange> changes_;
};

}  // namespace

Status add_error_location(const Status& status, std::string_view pointer) {
    if (status.ok()) return status;
    const std::string_view message = get_message(status);
    return make_error(status.code(), "{}{}{}", pointer, message.starts_with('/') ? "" : ": ", message);
}

Result<std::vector<PlannedChange>> apply_desired_state(Catalog& catalog, const DesiredState& state, uint64_t time_ms) {
    return StateEditor(catalog, state, time_ms).apply_state();
}

}  // namespace vdarray
