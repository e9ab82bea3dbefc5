// Checks the bucket access of blank drives before they get a slot.
#pragma once

#include "rpc/channel.h"

namespace vdarray {

// Each of `drives` must read this controller's current beacon, or a later one. See BucketVerifier. Returns one status
// per drive, or an error if this controller cannot read the beacon. Each message names the node.
Task<Result<std::vector<Status>>> check_new_drive_buckets(Runtime runtime, std::vector<ChannelOptions> drives);

}  // namespace vdarray
