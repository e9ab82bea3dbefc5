#pragma once

#include "format/log_messages.h"

namespace vdarray {

// Omits the last of `reply.lost_fragment_headers` that do not fit into a frame beside the other members.
void limit_fence_reply(Fence::Reply& reply);

}  // namespace vdarray
