#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "cli/command.h"
#include "cli/reservation_command.h"
#include "io/heap.h"

namespace {

// A controller or load generator holds more connections than the usual soft limit of 1024 allows.
void raise_open_file_limit() {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
}

// Once a process has threads, each doubling of its descriptor table blocks the caller for an RCU grace period, which
// takes tens of milliseconds. The table never shrinks.
void preallocate_descriptor_table() {
    constexpr long kDescriptorCount = 16384;
    close(fcntl(STDERR_FILENO, F_DUPFD, std::min(kDescriptorCount, sysconf(_SC_OPEN_MAX)) - 1));
}

std::string describe_usage_error(const CLI::App* app, const CLI::Error& error) {
    const CLI::App* command = app;
    while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
    if (command->get_require_subcommand_min() == 0) return "error: " + CLI::FailureMessage::simple(app, error);
    const std::vector<std::string> unknown_words = app->remaining(true);
    const std::string cause = unknown_words.empty() ? "a subcommand is required"
                                                    : fmt::format("{:?} is not a subcommand", unknown_words.front());
    return fmt::format("error: {}\n\n{}", cause, app->help());
}

}  // namespace

int main(int argc, char** argv) {
    using namespace vdarray;
    std::signal(SIGPIPE, SIG_IGN);
    umask(S_IRWXG | S_IRWXO);
    raise_open_file_limit();
    preallocate_descriptor_table();
    retain_freed_memory();
    spdlog::set_default_logger(spdlog::stderr_color_mt("vdarray"));  // Standard output is for results.

    CLI::App app("A block storage array of two controllers, groups of seven drives and an object store.", "vdarray");
    app.set_version_flag("--version", "vdarray " VDARRAY_VERSION);
    app.require_subcommand(1);
    // A usage error can precede the parsing of --json.
    const bool is_json = std::find(argv, argv + argc, std::string_view("--json")) != argv + argc;
    app.failure_message([is_json](const CLI::App* command, const CLI::Error& error) {
        return is_json ? format_error(absl::InvalidArgumentError(error.what()), true)
                       : describe_usage_error(command, error);
    });
    add_status_command(app);
    add_events_command(app);
    add_volume_command(app);
    add_snapshot_command(app);
    add_host_command(app);
    add_apply_command(app);
    add_reservation_command(app);
    add_token_command(app);
    add_cluster_command(app);
    add_array_command(app);
    add_node_commands(app);
    add_bench_command(app);
    add_config_command(app);
    add_support_bundle_command(app);
    CLI11_PARSE(app, argc, argv);
    return 0;
}
