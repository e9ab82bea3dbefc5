// The two explicit ways to put an array on blank drives. Both are resumable, and need every drive to respond.
#pragma once

#include "controller/array_status.h"

namespace vdarray {

// Gives kAlreadyExists if a drive belongs to an array that has been in service.
Task<Result<ArrayId>> create_array(Runtime runtime, const Config& config);

struct RestoreOptions {
    std::optional<ArrayId> array_id;  // May be absent if the bucket holds one array.
    // Restores a shard that has strips but no root copy as empty, which deletes the strips. Otherwise it is an error.
    bool discard_shards_without_root = false;
};

struct RestoredShard {
    ShardId shard = 0;
    Sequence sequence = 0;  // The shard holds exactly the writes up to this one.
};

struct RestoredArray {
    ArrayId array_id = 0;
    std::vector<RestoredShard> shards;
};

// Rebuilds the array from the roots in its bucket.
Task<Result<RestoredArray>> restore_array(Runtime runtime, const Config& config, RestoreOptions options);

}  // namespace vdarray
