#pragma once

#include "controller/peer_messages.h"

namespace vdarray {

// Returns the command that accepts what `status` reports, or an error if it would bring no shard back.
Result<ForceTakeover> plan_forced_takeover(const ArrayStatus& status, bool may_drop_later_writes);

// The refusal of a forced takeover that must drop intact writes.
Status make_later_writes_error();

}  // namespace vdarray
