// A branch of a damaged snapshot would serve other blocks than the snapshot had, without a read error.
#pragma once

#include "admin/blocking_controller.h"

namespace vdarray {

// Ignores the names that are not those of a snapshot. Gives kUnavailable if the owner of one does not answer.
Status check_are_undamaged(BlockingController& controller, const std::vector<std::string>& snapshot_names);

}  // namespace vdarray
