#pragma once

#include <string>

#include "common/status.h"
#include "common/types.h"

namespace vdarray {

// Runs `command` with /bin/sh and returns its standard output, which no error quotes. Its standard error is this
// process's. Blocks for at most `timeout`, and then kills the command's process group.
Result<std::string> read_command_output(const std::string& command, Duration timeout = 30s);

}  // namespace vdarray
