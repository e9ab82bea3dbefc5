// Reads records from a log device in steps that are short enough not to delay appends.
#pragma once

#include "drive/log_device.h"

namespace vdarray {

enum class RecordPart { kHeader, kFragment };

// Returns `part` of each of `records` that the device holds, concatenated in ascending order. A fragment that is
// damaged, or is freed during the call, is left out. Fails if the result would exceed 32 MiB.
Task<Result<Buffer>> read_records(LogDevice& device, ShardId shard, const RecordSet& records, RecordPart part);

}  // namespace vdarray
