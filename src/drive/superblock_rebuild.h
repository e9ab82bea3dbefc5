// Derives a superblock from the rest of a log device, when both of its copies are damaged.
#pragma once

#include "drive/fail_stop_disk.h"
#include "drive/log_layout.h"

namespace vdarray {

// The result's tail includes every write that is still in the ring, also trimmed ones. Its `log_id` is 0 unless all
// shard regions agree on it. Gives nullopt if those regions do not identify one log.
Task<std::optional<Superblock>> rebuild_superblock(FailStopDisk& disk);

}  // namespace vdarray
