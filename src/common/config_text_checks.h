// Checks of the text settings that a node would otherwise find unusable only when it starts.
#pragma once

#include "common/config.h"
#include "common/status.h"

namespace vdarray {

// Checks every path, and the host of each node. Uses neither the file system nor the network.
Status validate_paths_and_hosts(Config config);

}  // namespace vdarray
