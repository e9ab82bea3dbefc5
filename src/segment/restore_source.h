// Reads of the strips that a restored array inherited, from the prefixes of its sources.
#pragma once

#include "format/lineage.h"
#include "format/object_keys.h"
#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

// Reads `range` of the object of `key`: under the array's own prefix, or else under that of a source.
Task<Result<Buffer>> read_strip_object(Runtime runtime, Lineage lineage, StripKey key, ByteRange range);

// Returns a source's verified copy of the strip, with the trailer of `key`. Gives kNotFound if the segment is not
// inherited or no source has the strip, and kDataLoss if every copy is damaged.
Task<Result<Buffer>> download_source_strip(Runtime runtime, Lineage lineage, StripKey key);

}  // namespace vdarray
