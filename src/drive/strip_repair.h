#pragma once

#include "common/throttle.h"
#include "drive/local_strips.h"
#include "io/runtime.h"

namespace vdarray {

// Makes the local copy and the object of a strip valid, from each other or from the segment's other objects.
// Refill, scrub and reported damage all use this procedure.
class StripRepair {
public:
    // `on_loss` is called when a file that the index names, or the array's marker, does not exist.
    StripRepair(const Runtime& runtime, StripIndex& index, LocalStrips& local_strips, StripMetrics& metrics,
                Callback<> on_loss)
        : clock_(runtime.executor),
          object_store_(runtime.object_store),
          index_(index),
          local_strips_(local_strips),
          metrics_(metrics),
          on_loss_(std::move(on_loss)) {}

    // The caller holds the strip's lock, and retries after an error. Removes the local copy of a deleted segment.
    Task<Status> repair_strip(StripKey key, StripIndex::Verification verification);

private:
    Task<Result<Buffer>> download_verified_strip(StripKey key);
    Task<Result<bool>> has_sibling_objects(StripKey key);
    Task<Result<bool>> is_segment_deleted(StripKey key);
    Task<Result<Buffer>> rebuild_from_siblings(StripKey key);
    Task<Status> restore_object(StripKey key, Result<Buffer> local_copy, Status object_error);
    Task<Status> restore_local_copy(StripKey key, Buffer strip, Status local_error);

    const Clock& clock_;
    ObjectStore& object_store_;
    StripIndex& index_;
    LocalStrips& local_strips_;
    StripMetrics& metrics_;
    Callback<> on_loss_;
    Throttle missing_marker_throttle_{10min};
};

}  // namespace vdarray
