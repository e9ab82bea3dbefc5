// The log of a node's process.
#pragma once

#include <string>
#include <vector>

namespace vdarray {

// Sends the log and the stack trace of a crash to standard error. Call it before other threads start. The variable
// SPDLOG_LEVEL selects the level. Logging never waits for standard error, and a flush waits 200 ms at most.
void start_node_log(const std::string& node_name);
// Returns the last lines that were logged since start_node_log, oldest first.
std::vector<std::string> get_recent_log_lines();

}  // namespace vdarray
