// A restore extends a volume over the blocks that it wrote after the catalog's copy, but cannot find those whose pages
// of the block map are lost. If the pages are put back, a resize would expose these blocks in place of zeros.
#pragma once

#include "controller/control_plane/controller_node.h"

namespace vdarray {

// Asks the owner only in a restored array. Ignores an unknown `name` and an invalid `size_bytes`.
Task<Status> check_added_range_is_blank(ControllerNode& node, std::string name, uint64_t size_bytes);

}  // namespace vdarray
