#include "common/shell_command.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

namespace vdarray {
namespace {

constexpr size_t kMaxOutputSize = 64 * kKiB;
constexpr Duration kExitPollInterval = 2ms;

using Deadline = std::chrono::steady_clock::time_point;

Result<pid_t> spawn_shell(const std::string& command, int output_descriptor) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
    posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
    posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    posix_spawnattr_t attributes;
    posix_spawnattr_init(&attributes);
    sigset_t signals;
    sigemptyset(&signals);
    posix_spawnattr_setsigmask(&attributes, &signals);
    sigaddset(&signals, SIGPIPE);
    posix_spawnattr_setsigdefault(&attributes, &signals);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
    std::array<std::string, 3> arguments = {"/bin/sh", "-c", command};
    const std::array<char*, 4> pointers = {arguments[0].data(), arguments[1].data(), arguments[2].data(), nullptr};
    pid_t pid = 0;
    const int error_number = posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
    if (error_number != 0) return make_system_error(error_number, "cannot start /bin/sh");
    return pid;
}

// Reads until `pid` has exited, because a daemon that it starts can keep the pipe open. Returns its wait status.
Result<int> read_until_exit(pid_t pid, int descriptor, Duration timeout, std::string& output) {
    const Deadline deadline = std::chrono::steady_clock::now() + timeout;
    while (std::chrono::steady_clock::now() < deadline) {
        int wait_status = 0;
        const bool has_exited = ::waitpid(pid, &wait_status, WNOHANG) == pid;
        std::array<char, kBlockSize> bytes{};
        for (pollfd entry{descriptor, POLLIN, 0}; output.size() <= kMaxOutputSize && ::poll(&entry, 1, 0) > 0;) {
            const ssize_t size = ::read(descriptor, bytes.data(), bytes.size());
            if (size <= 0) break;
            output.append(bytes.data(), size);
        }
        if (has_exited) return wait_status;
        if (output.size() > kMaxOutputSize) break;
        std::this_thread::sleep_for(kExitPollInterval);
    }
    ::kill(-pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
    return make_error(StatusCode::kUnavailable, "the command did not exit within {} ms", timeout / 1ms);
}

}  // namespace

Result<std::string> read_command_output(const std::string& command, Duration timeout) {
    std::array<int, 2> pipe_ends{};
    if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "cannot create a pipe");
    const absl::Cleanup close_pipe = [&] { std::ranges::for_each(pipe_ends, ::close); };
    const Result<pid_t> pid = spawn_shell(command, pipe_ends[1]);
    RETURN_IF_ERROR(pid.status());
    std::string output;
    const Result<int> wait_status = read_until_exit(*pid, pipe_ends[0], timeout, output);
    if (output.size() > kMaxOutputSize)
        return make_error(StatusCode::kInvalidArgument, "the command printed over {} bytes", kMaxOutputSize);
    RETURN_IF_ERROR(wait_status.status());
    if (WIFSIGNALED(*wait_status))
        return make_error(StatusCode::kUnavailable, "the command was ended by signal {}", WTERMSIG(*wait_status));
    if (WEXITSTATUS(*wait_status) != 0)
        return make_error(StatusCode::kUnavailable, "the command exited with status {}", WEXITSTATUS(*wait_status));
    return output;
}

}  // namespace vdarray
