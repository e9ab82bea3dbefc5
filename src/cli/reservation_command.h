#pragma once

#include "cli/command.h"

namespace vdarray {

void add_reservation_command(CLI::App& app);

}  // namespace vdarray
