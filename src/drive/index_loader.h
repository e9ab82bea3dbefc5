#pragma once

#include <set>

#include "drive/log_device.h"

namespace vdarray {

// Scans the ring for the records that a ShardIndex has evicted. One ascending scan serves all the shards that need it.
class IndexLoader {
public:
    IndexLoader(Executor& executor, LogDevice& device) : device_(device), scope_(executor) {}

    // `position` is a result of ShardIndex::prepare_read, which the caller then repeats.
    Task<> load_records(ShardId shard, LogPosition position);

private:
    Task<> run_scans();
    // Returns the position up to which it has loaded the writes.
    Task<LogPosition> load_chunk(LogPosition begin);

    LogDevice& device_;
    std::set<ShardId> shards_;  // Those with a running load.
    Condition progressed_;
    TaskScope scope_;  // At most one task.
};

}  // namespace vdarray
