#include "export/exported_volume.h"

#include <fmt/format.h>

#include <ranges>

#include "catalog/volume_edits.h"
#include "common/unix_time.h"

namespace vdarray {
namespace {

std::string format_names(std::vector<std::string> names) {
    constexpr size_t kMaxListedNameCount = 20;
    if (names.size() > kMaxListedNameCount) {
        names.resize(kMaxListedNameCount);
        names.emplace_back("...");
    }
    return names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "));
}

// Empty if no deleted volume has this name.
std::string describe_deleted_volumes(const Catalog& catalog, const std::string& volume_name) {
    std::vector<std::string> options;
    for (const RecoverableVolume& deleted : std::views::reverse(catalog.recoverable_volumes)) {
        if (deleted.volume.name != volume_name) continue;
        options.push_back(
            fmt::format("--id {} (deleted at {})", deleted.volume.id, format_unix_time(deleted.deletion_time_ms)));
    }
    if (options.empty()) return "";
    return fmt::format("; for a deleted volume {}, add {}", volume_name, format_names(std::move(options)));
}

Result<ExportedVolume> find_source(const Catalog& catalog, const std::string& name, std::optional<VolumeId> id) {
    const auto is_selected = [&](const Volume& volume) {
        return volume.name == name && id.value_or(volume.id) == volume.id;
    };
    if (const Volume* volume = catalog.find_volume(name); volume != nullptr && is_selected(*volume))
        return ExportedVolume{*volume};
    const std::vector<RecoverableVolume>& deleted = catalog.recoverable_volumes;
    const auto match_count = std::ranges::count_if(deleted, is_selected, &RecoverableVolume::volume);
    if (match_count == 1)
        return ExportedVolume{std::ranges::find_if(deleted, is_selected, &RecoverableVolume::volume)->volume, true};
    if (match_count > 1) {
        return make_error(StatusCode::kInvalidArgument, "{} deleted volumes have the name {}{}", match_count, name,
                          describe_deleted_volumes(catalog, name));
    }
    std::vector<std::string> names;
    for (const auto& [volume_name, volume_id] : index_volume_names(catalog)) names.emplace_back(volume_name);
    return make_error(StatusCode::kNotFound, "the restore point of array {:016x} has no volume {:?}{}; it has {}{}",
                      catalog.array_id, name, id ? fmt::format(" with the id {}", *id) : "",
                      format_names(std::move(names)), describe_deleted_volumes(catalog, name));
}

}  // namespace

std::string get_volume_name(const std::string& name) {
    const std::optional<SnapshotName> parts = SnapshotName::parse(name);
    return parts ? parts->volume : name;
}

Result<ExportedVolume> find_exported_volume(const Catalog& catalog, const std::string& name,
                                            std::optional<VolumeId> volume_id) {
    Result<ExportedVolume> found = find_source(catalog, get_volume_name(name), volume_id);
    const std::optional<SnapshotName> parts = SnapshotName::parse(name);
    if (!found.ok() || !parts) return found;
    const Volume& source = found->volume;
    if (const Snapshot* snapshot = catalog.find_snapshot(source.id, parts->snapshot))
        return ExportedVolume{catalog.describe_member(*snapshot, source), found->is_deleted};
    std::vector<std::string> names;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (snapshot.is_active() && snapshot.find_member(source.id)) names.push_back(source.name + '@' + snapshot.name);
    }
    return make_error(StatusCode::kNotFound, "the restore point of array {:016x} has no snapshot {:?}; it has {}{}",
                      catalog.array_id, name, format_names(std::move(names)),
                      found->is_deleted ? "" : describe_deleted_volumes(catalog, source.name));
}

bool has_name_changed(const Catalog& catalog, const Catalog& later, const std::string& name,
                      std::optional<VolumeId> volume_id) {
    const auto find_dataset = [&](const Catalog& searched) -> std::optional<VolumeDataset> {
        const Result<ExportedVolume> found = find_exported_volume(searched, name, volume_id);
        if (!found.ok()) return std::nullopt;
        return found->volume.get_dataset();
    };
    return later.version > catalog.version && find_dataset(catalog) != find_dataset(later);
}

}  // namespace vdarray
