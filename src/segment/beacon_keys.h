// Finds a controller's newest beacon among the keys of its generations. See journal/key-generations.md.
//
// The key of generation 0 is never deleted. The last beacon of a generation tells a reader to list the others.
#pragma once

#include "format/live_set_messages.h"
#include "io/object_store.h"
#include "io/task.h"

namespace vdarray {

// One GET if `request.generation` is current. Gives kNotFound if the bucket has no beacon.
Task<Result<Buffer>> read_beacon_object(ObjectStore& store, ReadBucketBeacon request);

// Keeps the keys of generation 0, of `current`, and of the generation before it, which a drive can still expect.
Task<Status> delete_outdated_beacons(ObjectStore& store, ArrayId array_id, ControllerIndex controller,
                                     BucketBeacon current);

}  // namespace vdarray
