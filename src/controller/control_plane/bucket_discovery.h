// Finds what a bucket holds of an array. Every request is retried a few times.
#pragma once

#include "format/root.h"
#include "io/runtime.h"

namespace vdarray {

// Fails unless the bucket has objects of exactly one array.
Task<Result<ArrayId>> find_only_array(Runtime runtime);
// Returns the newest copy of each shard that has one.
Task<Result<std::map<ShardId, Root>>> read_root_copies(Runtime runtime, ArrayId array_id);
// Fails if the strips were written by an array with another number of groups.
Task<Status> check_strip_placement(Runtime runtime, ArrayId array_id, size_t group_count);
Task<Result<bool>> has_shard_strips(Runtime runtime, ArrayId array_id, ShardId shard, size_t group_count);

}  // namespace vdarray
