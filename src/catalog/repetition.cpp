#include "catalog/repetition.h"

#include <fmt/format.h>

#include "catalog/catalog_edits.h"
#include "catalog/snapshot_edits.h"
#include "catalog/volume_deletion.h"
#include "common/error_code.h"

namespace vdarray {
namespace {

Status make_repetition_error(std::string_view subject) {
    return mark_already_applied(
        make_error(StatusCode::kAlreadyExists, "{} already exists with these settings", subject));
}

// The snapshot can have been deleted since, or replaced by another one of that name.
bool is_clone_of(const Catalog& catalog, const Volume& volume, const std::string& snapshot_name) {
    if (volume.origin_generation == 0 || volume.origin_name != snapshot_name) return false;
    const std::optional<Volume> snapshot = catalog.find_snapshot(snapshot_name);
    return !snapshot || snapshot->generation == volume.origin_generation;
}

// A lock of release 0.6 began with the request, shortly before the creation time.
bool has_requested_lock(const Snapshot& snapshot, uint64_t lock_seconds, uint64_t time_ms) {
    return lock_seconds == 0 || (snapshot.lock_end_time_ms > time_ms &&
                                 snapshot.lock_end_time_ms > snapshot.creation_time_ms + 1000 * (lock_seconds - 1));
}

}  // namespace

Status check_volumes_are_new(const Catalog& catalog, const std::vector<std::string>& names, uint64_t size_bytes,
                             const std::string& volume_group, const LabelChanges& labels) {
    const Result<std::vector<VolumeId>> ids = get_volume_ids(catalog, names);
    if (!ids.ok() || ids->size() != names.size()) return {};
    for (const VolumeId id : *ids) {
        const Volume& volume = catalog.volumes.at(id);
        if (volume.size_bytes != round_up(size_bytes, kSectorSize) || volume.volume_group != volume_group ||
            volume.origin_generation != 0 || !has_labels(volume.labels, labels))
            return {};
    }
    return make_repetition_error(names.size() == 1 ? fmt::format("volume {:?}", names.front())
                                                   : fmt::format("each of the {} volumes", names.size()));
}

Status check_clone_is_new(const Catalog& catalog, const std::string& snapshot_name, const std::string& name,
                          std::optional<uint64_t> quota_bytes, const LabelChanges& labels) {
    const Volume* volume = catalog.find_volume(name);
    if (volume == nullptr || !is_clone_of(catalog, *volume, snapshot_name) || !has_labels(volume->labels, labels) ||
        (quota_bytes && quota_bytes != volume->space_limits.quota_bytes))
        return {};
    return make_repetition_error(fmt::format("volume {:?}", name));
}

Status check_volume_group_clone_is_new(const Catalog& catalog, const std::string& volume_group,
                                       const std::string& snapshot_name, const std::string& new_volume_group,
                                       std::optional<uint64_t> quota_bytes, const LabelChanges& labels) {
    const Result<std::vector<VolumeId>> ids = get_volume_group_ids(catalog, new_volume_group);
    if (!ids.ok()) return {};
    const Result<std::vector<std::string>> names = list_volume_group_snapshots(catalog, volume_group, snapshot_name);
    if (!names.ok() || names->size() != ids->size()) return {};
    const Generation generation = catalog.find_snapshot(names->front())->generation;
    const std::set<std::string> origin_names(names->begin(), names->end());
    for (const VolumeId id : *ids) {
        const Volume& volume = catalog.volumes.at(id);
        if (volume.origin_generation != generation || !origin_names.contains(volume.origin_name) ||
            !has_labels(volume.labels, labels))
            return {};
    }
    const auto limits = catalog.volume_group_space_limits.find(new_volume_group);
    const uint64_t stored_quota = limits == catalog.volume_group_space_limits.end() ? 0 : limits->second.quota_bytes;
    if (quota_bytes && quota_bytes != stored_quota) return {};
    return mark_already_applied(make_error(StatusCode::kAlreadyExists,
                                           "volume group {} already has volumes, which are the clones of snapshot {}",
                                           new_volume_group, snapshot_name));
}

Status check_rename_is_new(const Catalog& catalog, const std::string& name, const std::string& new_name) {
    const Volume* volume = catalog.find_volume(new_name);
    if (volume == nullptr || volume->previous_name != name || catalog.find_volume(name) != nullptr) return {};
    return mark_already_applied(make_error(StatusCode::kNotFound, "volume {} was renamed to {}", name, new_name));
}

Status check_undeletion_is_new(const Catalog& catalog, const std::string& name, std::optional<uint64_t> id,
                               const std::string& new_name) {
    const Volume* volume = catalog.find_volume(new_name);
    if (volume == nullptr || !volume->was_undeleted || volume->previous_name != name || (id && id != volume->id))
        return {};
    const Result<const RecoverableVolume*> deleted = get_recoverable_volume(catalog, name, id);
    if (deleted.ok() && (*deleted)->volume.id > volume->id) return {};
    return mark_already_applied(make_error(StatusCode::kAlreadyExists, "volume {} (id {}) was already undeleted{}",
                                           new_name, volume->id,
                                           deleted.ok() ? "; for an earlier one of that name, use --id and --as" : ""));
}

Status check_snapshot_is_new(const Catalog& catalog, const std::string& name, const std::vector<VolumeId>& volumes,
                             uint64_t lock_seconds, uint64_t time_ms, const LabelChanges& labels) {
    const Snapshot* snapshot = volumes.empty() ? nullptr : find_requested_snapshot(catalog, volumes.front(), name);
    if (snapshot == nullptr || !has_requested_lock(*snapshot, lock_seconds, time_ms) ||
        !has_labels(snapshot->labels, labels))
        return {};
    if (!std::ranges::all_of(volumes, [&](VolumeId id) { return snapshot->find_member(id) != nullptr; })) return {};
    return make_repetition_error(fmt::format("snapshot {}@{}", catalog.volumes.at(volumes.front()).name, name));
}

Status check_host_is_new(const Catalog& catalog, const std::string& name, const std::string& nqn,
                         const std::vector<std::string>& addresses, bool allows_multi_conn,
                         const LabelChanges& labels) {
    const auto entry = catalog.hosts.find(name);
    if (entry == catalog.hosts.end()) return {};
    const Host& host = entry->second;
    std::set<std::string> requested_addresses;
    for (const std::string& address : addresses) requested_addresses.insert(normalize_address(address).value_or(""));
    if (host.nqn != nqn || std::set(host.addresses.begin(), host.addresses.end()) != requested_addresses ||
        host.allows_multi_conn != allows_multi_conn || !has_labels(host.labels, labels))
        return {};
    return make_repetition_error("host " + name);
}

}  // namespace vdarray
