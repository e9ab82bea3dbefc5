#pragma once

#include "cli/command.h"

namespace vdarray {

void add_host_secret_commands(CLI::App& parent);

}  // namespace vdarray
