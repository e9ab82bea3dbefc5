#pragma once

#include "drive/local_strips.h"
#include "io/object_store.h"

namespace vdarray {

// Makes the local copy and the object of a strip valid, from each other or from the segment's other objects.
// Refill, scrub and reported damage all use this procedure.
class StripRepair {
public:
    // `on_file_lost` is called when a file that the index names does not exist.
    StripRepair(ObjectStore& object_store, StripIndex& index, LocalStrips& local_strips, StripMetrics& metrics,
                Callback<> on_file_lost)
        : object_store_(object_store),
          index_(index),
          local_strips_(local_strips),
          metrics_(metrics),
          on_file_lost_(std::move(on_file_lost)) {}

    // The caller holds the strip's lock, and retries after an error. Removes the local copy of a deleted segment.
    Task<Status> repair_strip(StripKey key, StripIndex::Verification verification);

private:
    Task<Result<Buffer>> download_verified_strip(StripKey key);
    Task<Result<bool>> has_sibling_objects(StripKey key);
    Task<Result<Buffer>> rebuild_from_siblings(StripKey key);
    Task<Status> restore_object(StripKey key, Result<Buffer> local_copy, Status object_error);
    Task<Status> restore_local_copy(StripKey key, Buffer strip, Status local_error);

    ObjectStore& object_store_;
    StripIndex& index_;
    LocalStrips& local_strips_;
    StripMetrics& metrics_;
    Callback<> on_file_lost_;
};

}  // namespace vdarray
