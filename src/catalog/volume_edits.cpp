#include "catalog/volume_edits.h"

#include <set>

#include "catalog/catalog_size.h"
#include "common/names.h"
#include "common/units.h"

namespace vdarray {
namespace {

class ShardSelector {
public:
    explicit ShardSelector(const Catalog& catalog) : volume_counts_(catalog.shard_count) {
        for (const RecoverableVolume& deleted : catalog.recoverable_volumes) record_volume_group(deleted.volume);
        for (const auto& [id, volume] : catalog.volumes) {
            if (!volume.is_deleting) record_volume(volume);
            // A restore of the hold has this volume together with the later members of its volume group.
            if (!volume.volume_group.empty() && catalog.is_kept_for_hold(volume))
                volume_group_shards_.try_emplace(volume.volume_group, volume.shard);
        }
    }

    void assign_shard(Volume& volume) {
        const auto volume_group = volume_group_shards_.find(volume.volume_group);
        volume.shard = volume_group != volume_group_shards_.end() ? volume_group->second : find_emptiest_shard();
        record_volume(volume);
    }

private:
    // Ties go in the order 0, 3, 2, 1, 4, 7, ..., so that each pair of new volumes uses both controllers and two drive
    // groups.
    ShardId find_emptiest_shard() const {
        const auto get_rank = [this](size_t shard) {
            return std::pair(volume_counts_[shard], shard ^ (shard % 2 * 2));
        };
        ShardId emptiest = 0;
        for (size_t shard = 1; shard < volume_counts_.size(); ++shard) {
            if (get_rank(shard) < get_rank(emptiest)) emptiest = shard;
        }
        return emptiest;
    }

    void record_volume(const Volume& volume) {
        ++volume_counts_.at(volume.shard);
        record_volume_group(volume);
    }

    void record_volume_group(const Volume& volume) {
        if (!volume.volume_group.empty()) volume_group_shards_[volume.volume_group] = volume.shard;
    }

    std::vector<size_t> volume_counts_;
    std::map<std::string, ShardId> volume_group_shards_;
};

Status check_names_are_unused(const Catalog& catalog, const std::vector<std::string>& names) {
    std::map<std::string_view, VolumeId> used_names = index_volume_names(catalog);
    for (const std::string& name : names) {
        RETURN_IF_ERROR(validate_name(name, "volume name"));
        if (used_names.emplace(name, 0).second) continue;
        return make_error(StatusCode::kAlreadyExists, "volume {:?} already exists{}; choose another name", name,
                          names.size() > 1 ? " or is listed twice" : "");
    }
    return {};
}

}  // namespace

Result<const Volume*> get_volume(const Catalog& catalog, const std::string& name) {
    if (const Volume* volume = catalog.find_volume(name)) return volume;
    const auto has_name = [&](const RecoverableVolume& deleted) { return deleted.volume.name == name; };
    return make_error(StatusCode::kNotFound, "volume {:?} does not exist; {}", name,
                      std::ranges::any_of(catalog.recoverable_volumes, has_name)
                          ? "it was deleted, and `vdarray volume undelete` restores it"
                          : "`vdarray volume list` shows the names");
}

std::map<std::string_view, VolumeId> index_volume_names(const Catalog& catalog) {
    std::map<std::string_view, VolumeId> ids;
    for (const auto& [id, volume] : catalog.volumes) {
        if (!volume.is_deleting) ids[volume.name] = id;
    }
    return ids;
}

Result<std::vector<VolumeId>> get_volume_ids(const Catalog& catalog, const std::vector<std::string>& names) {
    const std::map<std::string_view, VolumeId> index = index_volume_names(catalog);
    std::set<VolumeId> ids;
    for (const std::string& name : names) {
        const auto entry = index.find(name);
        if (entry == index.end()) return get_volume(catalog, name).status();
        ids.insert(entry->second);
    }
    return std::vector(ids.begin(), ids.end());
}

std::vector<VolumeId> list_volume_ids(const Catalog& catalog) {
    std::vector<VolumeId> ids;
    for (const auto& [id, volume] : catalog.volumes) {
        if (!volume.is_deleting) ids.push_back(id);
    }
    return ids;
}

Result<std::vector<VolumeId>> get_volume_group_ids(const Catalog& catalog, const std::string& volume_group) {
    RETURN_IF_ERROR(validate_name(volume_group, "group name"));
    std::vector<VolumeId> ids = list_volume_ids(catalog);
    std::erase_if(ids, [&](VolumeId id) { return catalog.volumes.at(id).volume_group != volume_group; });
    if (!ids.empty()) return ids;
    return make_error(StatusCode::kNotFound, "volume group {} has no volumes; `vdarray volume groups` shows the names",
                      volume_group);
}

std::vector<const Volume*> list_volume_entries(const Catalog& catalog) {
    std::vector<const Volume*> entries;
    entries.reserve(catalog.volumes.size() + catalog.granted_snapshots.size() + catalog.recoverable_volumes.size());
    for (const auto& [id, volume] : catalog.volumes) entries.push_back(&volume);
    for (const auto& [id, snapshot] : catalog.granted_snapshots) entries.push_back(&snapshot);
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) entries.push_back(&deleted.volume);
    return entries;
}

const Volume* find_volume_entry(const Catalog& catalog, VolumeId id) {
    for (const auto* volumes : {&catalog.volumes, &catalog.granted_snapshots}) {
        if (const auto entry = volumes->find(id); entry != volumes->end()) return &entry->second;
    }
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) {
        if (deleted.volume.id == id) return &deleted.volume;
    }
    return nullptr;
}

Volume* find_volume_entry(Catalog& catalog, VolumeId id) {
    return const_cast<Volume*>(find_volume_entry(std::as_const(catalog), id));
}

Status check_new_volume_names(const Catalog& catalog, const std::vector<std::string>& names) {
    if (const size_t volume_count = list_volume_ids(catalog).size(); volume_count + names.size() > kMaxVolumeCount) {
        return make_error(StatusCode::kResourceExhausted,
                          "{} more volumes would exceed the limit of {}, as {} exist; delete some first", names.size(),
                          kMaxVolumeCount, volume_count);
    }
    return check_names_are_unused(catalog, names);
}

Result<VolumeId> allocate_volume_id(Catalog& catalog) {
    if (catalog.next_volume_id <= kMaxAddressableVolumeId) return catalog.next_volume_id++;
    return make_error(StatusCode::kResourceExhausted, "all {} volume ids have been used; create a new array",
                      kMaxAddressableVolumeId);
}

Status add_volume(Catalog& catalog, Volume volume) {
    const Result<VolumeId> id = allocate_volume_id(catalog);
    RETURN_IF_ERROR(id.status());
    volume.id = *id;
    catalog.volumes[*id] = std::move(volume);
    return {};
}

Result<uint64_t> round_volume_size(uint64_t size_bytes) {
    if (size_bytes >= kBlockSize && size_bytes <= kMaxVolumeSize) return round_up(size_bytes, kSectorSize);
    return make_error(StatusCode::kInvalidArgument,
                      "volume size {} is out of range; use a size from {} to {}, with its unit, such as 300GB",
                      format_size(size_bytes), format_size(kBlockSize), format_size(kMaxVolumeSize));
}

Status add_empty_volumes(Catalog& catalog, std::vector<Volume> volumes) {
    ShardSelector selector(catalog);
    for (Volume& volume : volumes) {
        selector.assign_shard(volume);
        RETURN_IF_ERROR(add_volume(catalog, std::move(volume)));
    }
    return {};
}

Status create_volumes(Catalog& catalog, const std::vector<std::string>& names, uint64_t size_bytes,
                      const std::string& volume_group) {
    const Result<uint64_t> rounded_size = round_volume_size(size_bytes);
    RETURN_IF_ERROR(rounded_size.status());
    if (!volume_group.empty()) RETURN_IF_ERROR(validate_name(volume_group, "group name"));
    RETURN_IF_ERROR(check_new_volume_names(catalog, names));
    std::vector<Volume> volumes;
    volumes.reserve(names.size());
    for (const std::string& name : names)
        volumes.push_back({.name = name, .volume_group = volume_group, .size_bytes = *rounded_size});
    RETURN_IF_ERROR(add_empty_volumes(catalog, std::move(volumes)));
    return check_provisioned_size(catalog);
}

Status change_volume_settings(Volume& volume, const VolumeChanges& changes) {
    const Result<uint64_t> size_bytes = round_volume_size(changes.size_bytes.value_or(volume.size_bytes));
    RETURN_IF_ERROR(size_bytes.status());
    if (*size_bytes < volume.size_bytes) {
        return make_error(StatusCode::kFailedPrecondition,
                          "volume {} cannot shrink to {}; use a size of at least {}, or copy it to a new volume",
                          volume.name, format_size(*size_bytes), format_size(volume.size_bytes));
    }
    volume.size_bytes = *size_bytes;
    volume.iops_limit = changes.iops_limit.value_or(volume.iops_limit);
    volume.bandwidth_limit = changes.bandwidth_limit.value_or(volume.bandwidth_limit);
    changes.space_limits.apply_to(volume.space_limits);
    return validate_space_limits(volume.space_limits);
}

Status change_volume(Catalog& catalog, const std::string& name, const VolumeChanges& changes) {
    const Result<const Volume*> current = get_volume(catalog, name);
    RETURN_IF_ERROR(current.status());
    Volume& volume = catalog.volumes.at((*current)->id);
    RETURN_IF_ERROR(change_volume_settings(volume, changes));
    if (!changes.name || *changes.name == name) return {};
    RETURN_IF_ERROR(check_names_are_unused(catalog, {*changes.name}));
    for (auto& [id, snapshot] : catalog.granted_snapshots) {
        if (snapshot.name.starts_with(name + '@')) snapshot.name.replace(0, name.size(), *changes.name);
    }
    volume.previous_name = std::exchange(volume.name, *changes.name);
    return {};
}

}  // namespace vdarray
