// Read-only access to the arrays that a restored array descends from.
#pragma once

#include "format/lineage.h"
#include "format/object_keys.h"
#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

// Reads `ranges` of the object of `key` with one GET, and concatenates them. Tries the array's own prefix, then those
// of its sources. A short object gives kOutOfRange.
Task<Result<Buffer>> read_strip_object(Runtime runtime, Lineage lineage, StripKey key,
                                       const std::vector<ByteRange>& ranges);

// Returns a source's verified copy of the strip, with the trailer of `key`. Gives kNotFound if the segment is not
// inherited or no source has the strip, and kDataLoss if every copy is damaged.
Task<Result<Buffer>> download_source_strip(Runtime runtime, Lineage lineage, StripKey key);

enum class ArrayActivity { kUnknown, kStopped, kRunning };
// Watches the array's bucket beacons for a few seconds. Gives kStopped at once if none exists, and kUnknown if a
// request keeps failing. The default `renewal_timeout` is longer than two intervals between renewals. It is
// extended by the upload time that the beacons report.
Task<ArrayActivity> probe_array_activity(Runtime runtime, ArrayId array_id, Duration renewal_timeout = 5s);

// The bucket of [restore_source], if any, and then the array's own.
std::vector<ObjectStore*> get_object_stores(const Runtime& runtime);

}  // namespace vdarray
