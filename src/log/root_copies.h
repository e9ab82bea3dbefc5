// Reads and writes the copies of roots in a bucket. Every request is retried a few times.
#pragma once

#include <map>

#include "format/object_keys.h"
#include "format/root.h"
#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

Task<Status> write_root_copy(Runtime runtime, Root root, HoldId hold_id);
Task<Result<Root>> read_root_copy(Runtime runtime, RootCopyKey key);
// Returns the root copies under `prefix` in key order, without the objects that the array did not write.
Task<Result<std::vector<RootCopyKey>>> list_root_copies(Runtime runtime, std::string prefix);
// The same, but repeats an unanswered listing, and takes the first answer.
Task<Result<std::vector<RootCopyKey>>> list_root_copies_with_hedging(Runtime runtime, std::string prefix);
// Returns the newest copy of each shard. Omits a shard whose newest copy is corrupt.
Task<Result<std::map<ShardId, Root>>> read_newest_root_copies(Runtime runtime, ArrayId array_id, HoldId hold_id);
// Gives kNotFound if the shard has no copy.
Task<Result<Root>> read_newest_root_copy(Runtime runtime, ArrayId array_id, HoldId hold_id, ShardId shard);
// Returns the holds, ascending, for which `keys` has a root copy of the catalog and of every shard.
std::vector<HoldId> list_complete_holds(std::span<const RootCopyKey> keys, uint32_t shard_count);

}  // namespace vdarray
