// Which volumes and snapshots have clients, on either controller.
#pragma once

#include <set>

#include "admin/blocking_controller.h"

namespace vdarray {

// See Volume::get_attachment_id.
std::set<VolumeId> list_attachment_ids(const ArrayStatus& status);
// `volumes` can include snapshots.
Status check_are_detached(BlockingController& controller, const std::vector<Volume>& volumes);

}  // namespace vdarray
