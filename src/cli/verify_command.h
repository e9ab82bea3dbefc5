// The subcommands that check and repair the storage of a running array.
#pragma once

#include "cli/array_target.h"

namespace vdarray {

void add_verify_command(CLI::App& parent);
void add_adopt_bucket_command(CLI::App& parent);

}  // namespace vdarray
