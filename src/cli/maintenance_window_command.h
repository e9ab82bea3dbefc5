#pragma once

#include "cli/command.h"

namespace vdarray {

// Adds `array maintenance start` and `array maintenance end`.
void add_maintenance_window_command(CLI::App& array);

}  // namespace vdarray
