// Tells the repetition of a command that has taken effect from a command that conflicts with the catalog. Each check
// precedes its edit, and fails with is_already_applied for a repetition. It leaves a conflict to the edit.
#pragma once

#include "catalog/labels.h"

namespace vdarray {

Status check_volumes_are_new(const Catalog& catalog, const std::vector<std::string>& names, uint64_t size_bytes,
                             const std::string& volume_group, const LabelChanges& labels);
// `snapshot_name` is VOLUME@SNAPSHOT.
Status check_clone_is_new(const Catalog& catalog, const std::string& snapshot_name, const std::string& name,
                          std::optional<uint64_t> quota_bytes, const LabelChanges& labels);
Status check_volume_group_clone_is_new(const Catalog& catalog, const std::string& volume_group,
                                       const std::string& snapshot_name, const std::string& new_volume_group,
                                       std::optional<uint64_t> quota_bytes, const LabelChanges& labels);
Status check_rename_is_new(const Catalog& catalog, const std::string& name, const std::string& new_name);
Status check_undeletion_is_new(const Catalog& catalog, const std::string& name, std::optional<uint64_t> id,
                               const std::string& new_name);
// `volumes` is ascending.
Status check_snapshot_is_new(const Catalog& catalog, const std::string& name, const std::vector<VolumeId>& volumes,
                             uint64_t lock_seconds, uint64_t time_ms, const LabelChanges& labels);
Status check_host_is_new(const Catalog& catalog, const std::string& name, const std::string& nqn,
                         const std::vector<std::string>& addresses, bool allows_multi_conn, const LabelChanges& labels);

}  // namespace vdarray
