// The last hold of each array and name that `array hold` has started for this user on this host.
//
// A copy of the bucket that has received nothing looks the same as it did after the previous backup. The history lets
// `array verify --bucket-only --hold NAME` tell the two apart.
#pragma once

#include <string>

#include "common/status.h"

namespace vdarray {

// `array_id` has 16 hexadecimal digits.
Status record_last_hold(const std::string& array_id, const std::string& name, const std::string& qualified_name);
// Returns the qualified name, or an empty string.
std::string find_last_hold(const std::string& array_id, const std::string& name);

}  // namespace vdarray
