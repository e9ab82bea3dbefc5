// Reads the root that a selected state has for one data shard.
#pragma once

#include "restore/array_summary.h"

namespace vdarray {

struct SelectedRoot {
    Root root;
    bool is_root_copy_absent = false;  // `root` is that of a manifest or a hold instead.
};

// Gives kNotFound or kDataLoss if the root is lost. An older root never replaces a corrupt one.
Task<Result<SelectedRoot>> read_selected_root(Runtime bucket, const SelectedState& selected, ShardId shard);

}  // namespace vdarray
