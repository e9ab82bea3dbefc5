#pragma once

#include "cli/command.h"

namespace vdarray {

// Adds `rotate-key` and `rotate-secret`.
void add_rotation_commands(CLI::App& parent);

}  // namespace vdarray
