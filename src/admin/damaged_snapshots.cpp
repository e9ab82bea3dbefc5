#include "admin/damaged_snapshots.h"

namespace vdarray {
namespace {

// An owner of release 0.6 reports only ShardRedundancy::kMaxReportedSnapshotCount of them, in its status.
Result<std::vector<VolumeDataset>> list_damaged_snapshots(BlockingController& controller, const Catalog& catalog,
                                                          ShardId shard) {
    if (catalog.feature_version >= kSecondFeatureVersion)
        return controller.call(
            [&](ControllerNode& node) { return node.list_damaged_snapshots(shard, catalog.version); });
    const ArrayStatus status = controller.get_view().status;
    const auto entry = std::ranges::find(status.shards, shard, &ShardStatus::shard);
    return entry == status.shards.end() ? std::vector<VolumeDataset>() : entry->damaged_snapshots;
}

}  // namespace

Status check_are_undamaged(BlockingController& controller, const std::vector<std::string>& snapshot_names) {
    const Result<CatalogSnapshot> catalog = controller.read_catalog();
    RETURN_IF_ERROR(catalog.status());
    std::map<ShardId, std::map<VolumeDataset, std::string>> names_by_shard;
    for (const std::string& name : snapshot_names) {
        if (const std::optional<Volume> snapshot = (*catalog)->find_snapshot(name))
            names_by_shard[snapshot->shard][snapshot->get_dataset()] = name;
    }
    for (const auto& [shard, names] : names_by_shard) {
        const Result<std::vector<VolumeDataset>> damaged = list_damaged_snapshots(controller, **catalog, shard);
        RETURN_IF_ERROR(damaged.status());
        for (const VolumeDataset dataset : *damaged) {
            if (!names.contains(dataset)) continue;
            return make_error(StatusCode::kFailedPrecondition,
                              "snapshot {0} was damaged by a forced takeover; use another one, and run "
                              "`vdarray snapshot delete {0}`",
                              names.at(dataset));
        }
    }
    return {};
}

}  // namespace vdarray
