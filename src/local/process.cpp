#include "local/process.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "common/files.h"
#include "io/file_descriptor.h"

namespace vdarray {
namespace {

constexpr std::chrono::milliseconds kExitTimeout = 30s;

struct ProcessState {
    std::string start_time;
    bool is_exiting = false;
    double cpu_seconds = 0;
};

std::optional<ProcessState> read_process_state(int pid) {
    // The fields of proc(5), counted from the one after the command name, which can contain spaces.
    constexpr size_t kFlagsIndex = 6;
    constexpr size_t kUserTimeIndex = 11;
    constexpr size_t kSystemTimeIndex = 12;
    constexpr size_t kStartTimeIndex = 19;
    constexpr size_t kPendingSignalsIndex = 28;
    constexpr uint64_t kExitingOrSignaledFlags = 0x404;

    const Result<std::string> text = read_whole_file(fmt::format("/proc/{}/stat", pid));
    if (!text.ok()) return std::nullopt;
    const std::vector<std::string> fields = absl::StrSplit(text->substr(text->rfind(')') + 2), ' ');
    std::string boot_id = read_whole_file("/proc/sys/kernel/random/boot_id").value_or("");
    absl::StripAsciiWhitespace(&boot_id);
    const bool is_kill_pending = (std::stoull(fields.at(kPendingSignalsIndex)) >> (SIGKILL - 1) & 1) != 0;
    const double cpu_tick_count = std::stod(fields.at(kUserTimeIndex)) + std::stod(fields.at(kSystemTimeIndex));
    return ProcessState{boot_id + "/" + fields.at(kStartTimeIndex),
                        is_kill_pending || (std::stoull(fields.at(kFlagsIndex)) & kExitingOrSignaledFlags) != 0,
                        cpu_tick_count / sysconf(_SC_CLK_TCK)};
}

struct ProcessHandle {
    FileDescriptor descriptor;
    bool is_exiting = false;

    bool wait_for_exit() const {
        pollfd event{.fd = descriptor.get(), .events = POLLIN};
        return poll(&event, 1, kExitTimeout.count()) > 0;
    }
};

// The start time is checked after the descriptor is opened, so the descriptor cannot refer to a later process.
std::optional<ProcessHandle> open_process(const ProcessId& process) {
    FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, process.pid, 0)));
    if (!descriptor.is_valid()) return std::nullopt;
    const std::optional<ProcessState> state = read_process_state(process.pid);
    if (!state || state->start_time != process.start_time) return std::nullopt;
    return ProcessHandle{std::move(descriptor), state->is_exiting};
}

Result<int> spawn_program(const std::vector<std::string>& arguments, const posix_spawn_file_actions_t* actions,
                          const posix_spawnattr_t* attributes) {
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return const_cast<char*>(text.c_str()); });
    int pid = 0;
    const int error_number = posix_spawnp(&pid, pointers.front(), actions, attributes, pointers.data(), environ);
    if (error_number != 0) return make_system_error(error_number, "cannot start {}", arguments.front());
    return pid;
}

}  // namespace

Result<ProcessId> spawn_self(const std::vector<std::string>& arguments, const std::filesystem::path& log_path) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
    posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
    posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
    posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);

    posix_spawnattr_t attributes;
    posix_spawnattr_init(&attributes);
    sigset_t signals;
    sigemptyset(&signals);
    posix_spawnattr_setsigmask(&attributes, &signals);
    std::signal(SIGHUP, SIG_IGN);  // The node inherits this, and so outlives the terminal.
    sigfillset(&signals);
    sigdelset(&signals, SIGHUP);
    posix_spawnattr_setsigdefault(&attributes, &signals);
    // Linux makes each session a scheduling group, and sched_yield does not pass the CPU to another group.
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

    std::vector<std::string> command = {std::filesystem::read_symlink("/proc/self/exe")};
    command.insert(command.end(), arguments.begin(), arguments.end());
    const Result<int> pid = spawn_program(command, &actions, &attributes);
    posix_spawnattr_destroy(&attributes);
    posix_spawn_file_actions_destroy(&actions);
    RETURN_IF_ERROR(pid.status());
    return ProcessId{*pid, read_process_state(*pid).value_or(ProcessState{}).start_time};
}

Status run_program(const std::vector<std::string>& arguments) {
    const Result<int> pid = spawn_program(arguments, nullptr, nullptr);
    RETURN_IF_ERROR(pid.status());
    if (int status = 0; waitpid(*pid, &status, 0) == *pid && status == 0) return {};
    return make_error(StatusCode::kInternal, "{} failed", arguments.front());
}

bool is_process_running(const ProcessId& process) {
    const std::optional<ProcessHandle> handle = open_process(process);
    return handle && !(handle->is_exiting && handle->wait_for_exit());
}

std::optional<double> read_cpu_seconds(const ProcessId& process) {
    const std::optional<ProcessState> state = read_process_state(process.pid);
    if (!state || state->start_time != process.start_time) return std::nullopt;
    return state->cpu_seconds;
}

Status kill_processes(const std::vector<ProcessId>& processes) {
    for (const ProcessId& process : processes) {
        const std::optional<ProcessHandle> handle = open_process(process);
        if (handle && syscall(SYS_pidfd_send_signal, handle->descriptor.get(), SIGKILL, nullptr, 0) != 0 &&
            errno != ESRCH) {
            return make_system_error(errno, "cannot stop process {}", process.pid);
        }
    }
    for (const ProcessId& process : processes) {
        if (const auto handle = open_process(process); handle && !handle->wait_for_exit()) {
            return make_error(StatusCode::kDeadlineExceeded, "process {} did not exit within {} s", process.pid,
                              kExitTimeout / 1s);
        }
    }
    return {};
}

}  // namespace vdarray
