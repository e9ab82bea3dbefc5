// The table of configuration keys.
#pragma once

#include "common/config.h"
#include "common/config_key.h"

namespace vdarray {

// The keys refer to the argument. Array-wide keys are named SECTION.KEY, and node keys KEY.
std::vector<ConfigKey> bind_keys(Config& config);
std::vector<ConfigKey> bind_keys(ControllerNodeConfig& node);
std::vector<ConfigKey> bind_keys(DriveNodeConfig& node);

}  // namespace vdarray
