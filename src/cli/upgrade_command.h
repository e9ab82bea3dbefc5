#pragma once

#include "cli/command.h"

namespace vdarray {

// Adds `upgrade check` and `upgrade finalize`.
void add_upgrade_command(CLI::App& array);

}  // namespace vdarray
