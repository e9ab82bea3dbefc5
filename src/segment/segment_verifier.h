#pragma once

#include "format/strip.h"
#include "io/async.h"
#include "segment/drive_group_deadline.h"
#include "segment/drive_link.h"

namespace vdarray {

// Downloads the object of `key`, and returns its size if it is valid and came from the array's bucket.
Task<Result<uint64_t>> verify_strip_object(Runtime runtime, StripKey key);

// Verifies the checksums of objects. Each drive downloads its own. If it fails, or takes much longer than the rest of
// its group, this thread downloads the object.
class SegmentVerifier {
public:
    explicit SegmentVerifier(const Runtime& runtime) : runtime_(runtime) {}

    // `uses_drives` requires kSecondFeatureVersion.
    Task<Status> verify_objects(const DriveLinks& links, SegmentKeys keys, HoldId hold_id, bool uses_drives);

private:
    Task<Status> verify_object(DriveLink& link, VerifyObject request, bool uses_drive, DriveGroupDeadline& deadline);
    // With `repairs_damage`, replaces an invalid or absent object by one that is rebuilt from the rest of the segment.
    Task<Status> download_object(StripKey key, bool repairs_damage);

    Runtime runtime_;
    size_t download_count_ = 0;
    Condition download_finished_;
};

}  // namespace vdarray
