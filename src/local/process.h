// Detached child processes that later invocations can find again. No function signals a process that reuses a pid.
#pragma once

#include <filesystem>
#include <optional>

#include "local/cluster_file.h"

namespace vdarray {

// Starts this program in a new process group. Its output is appended to `log_path`, and it inherits no other
// descriptor.
Result<ProcessId> spawn_self(const std::vector<std::string>& arguments, const std::filesystem::path& log_path);
// Runs a program from PATH to completion.
Status run_program(const std::vector<std::string>& arguments);

// True for a paused process too. Waits for a process that is exiting, so false means that its files are closed.
bool is_process_running(const ProcessId& process);
// Returns the user and system time, or nullopt if the process no longer exists.
std::optional<double> read_cpu_seconds(const ProcessId& process);
// Sends SIGKILL, as nodes have no shutdown procedure, and waits for the processes to exit.
Status kill_processes(const std::vector<ProcessId>& processes);

}  // namespace vdarray
