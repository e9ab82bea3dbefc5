// Reads and writes the manifests of restore points and holds in a bucket. Every request is retried a few times.
#pragma once

#include "format/restore_point_manifest.h"
#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

Task<Status> write_restore_point_manifest(Runtime runtime, RestorePointManifest manifest);
Task<Result<RestorePointManifest>> read_restore_point_manifest(Runtime runtime, RestorePointKey key);
// Returns the manifests under `prefix` in key order. With get_holds_prefix(), those of all holds.
Task<Result<std::vector<RestorePointKey>>> list_restore_point_manifests(Runtime runtime, std::string prefix);

}  // namespace vdarray
