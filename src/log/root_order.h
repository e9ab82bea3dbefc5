#pragma once

#include "common/status.h"
#include "format/root.h"

namespace vdarray {

// Requires that `next` has durable <= local <= committed sequence, and that none is lower than in `previous`, its
// predecessor in one epoch. Any root may omit the local checkpoint. Accepts every successor of a root that is out of
// order itself, so that stored data cannot keep a shard from committing roots.
Status check_root_order(const Root& previous, const Root& next);

}  // namespace vdarray
