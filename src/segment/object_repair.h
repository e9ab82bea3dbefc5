#pragma once

#include "format/strip.h"
#include "segment/drive_link.h"

namespace vdarray {

// Has the objects of the segment `keys` verified and repaired. A connected drive does that for its own, later. This
// thread rebuilds the absent or damaged objects of the other drives from the rest of the segment.
Task<> repair_segment_objects(Runtime runtime, const DriveLinks& links, SegmentKeys keys, bool reports_to_drives);

}  // namespace vdarray
