#include <csignal>
#include <iostream>

#include "cli/bench_options.h"
#include "common/units.h"
#include "local/cluster_file.h"

namespace vdarray {
namespace {

std::atomic<bool> is_interrupted;

// The first SIGINT ends the load. The second ends the process.
void handle_interrupt(int signal_number) {
    is_interrupted = true;
    std::signal(signal_number, SIG_DFL);
}

void install_interrupt_handler() {
    is_interrupted = false;
    std::signal(SIGINT, handle_interrupt);
}

Result<std::vector<int>> select_cpus(const BenchArguments& arguments) {
    if (arguments.cpu_list == "none") return std::vector<int>();
    if (arguments.cpu_list || arguments.target.directory.empty())
        return parse_cpu_list(arguments.cpu_list.value_or(""));
    const Result<ClusterFile> cluster = read_cluster_file(arguments.target.directory);
    RETURN_IF_ERROR(cluster.status());
    return cluster->client_cpus;
}

// In a closed loop, each thread needs a request.
size_t select_thread_count(const BenchArguments& arguments, size_t cpu_count) {
    size_t count = arguments.thread_count.value_or(std::max<size_t>(cpu_count, 1));
    for (const uint32_t depth : arguments.phases.queue_depths) count = std::min<size_t>(count, depth);
    return count;
}

Result<Json> run_listed_phases(const AdminClient& admin, const BenchArguments& arguments) {
    const Result<std::vector<LoadPhase>> phases = make_phases(arguments.options.workload, arguments.phases);
    RETURN_IF_ERROR(phases.status());
    const ConnectionOptions& connection = arguments.phases.connection;
    Benchmark benchmark(admin, arguments.options);
    Result<Json> report = benchmark.prefill_volumes(connection);
    RETURN_IF_ERROR(report.status());
    (*report)["phases"] = Json::array();
    for (const LoadPhase& phase : *phases) {
        if (is_interrupted) break;
        const Result<Json> result =
            benchmark.run_phase(phase, arguments.phases.active_volumes, connection, is_interrupted);
        RETURN_IF_ERROR(result.status());
        (*report)["phases"].push_back(*result);
    }
    const Result<Json> verification = benchmark.verify_volumes(connection);
    RETURN_IF_ERROR(verification.status());
    report->update(*verification);
    return report;
}

Status print_json_line(const Result<Json>& result) {
    RETURN_IF_ERROR(result.status());
    std::cout << *result << '\n' << std::flush;
    return {};
}

Status run_interactive_phases(const AdminClient& admin, const BenchArguments& arguments) {
    RETURN_IF_ERROR(validate_arguments(arguments.options.workload, arguments.phases));
    Benchmark benchmark(admin, arguments.options);
    RETURN_IF_ERROR(print_json_line(benchmark.prefill_volumes(arguments.phases.connection)));
    for (std::string line; std::getline(std::cin, line);) {
        const Result<PhaseArguments> parsed = parse_phase_line(line, arguments.phases);
        RETURN_IF_ERROR(parsed.status());
        const Result<std::vector<LoadPhase>> phases = make_phases(arguments.options.workload, *parsed);
        RETURN_IF_ERROR(phases.status());
        for (const LoadPhase& phase : *phases) {
            install_interrupt_handler();
            RETURN_IF_ERROR(print_json_line(
                benchmark.run_phase(phase, parsed->active_volumes, parsed->connection, is_interrupted)));
        }
    }
    return print_json_line(benchmark.verify_volumes(arguments.phases.connection));
}

Status run_bench_command(const CLI::App& command, BenchArguments arguments) {
    if (arguments.options.should_check_history) apply_history_defaults(command, arguments.phases);
    const Result<std::vector<int>> cpus = select_cpus(arguments);
    RETURN_IF_ERROR(cpus.status());
    const Result<AdminClient> admin = make_admin_client(arguments.target);
    RETURN_IF_ERROR(admin.status());
    arguments.options.cpus = *cpus;
    size_t& bulk_thread_count = arguments.options.bulk_thread_count;
    if (arguments.options.workload.is_database) {
        if (command.count("--read-share") == 0) arguments.phases.mix.read_share = kDefaultPageReadShare;
        bulk_thread_count = arguments.bulk_thread_count.value_or(std::max<size_t>(cpus->size() / 2, 1));
    }
    arguments.options.thread_count =
        select_thread_count(arguments, cpus->size() - std::min(cpus->size(), bulk_thread_count));
    arguments.options.directory = arguments.target.directory;

    install_interrupt_handler();
    if (arguments.is_interactive) return run_interactive_phases(*admin, arguments);
    const Result<Json> report = run_listed_phases(*admin, arguments);
    RETURN_IF_ERROR(report.status());
    fmt::print("{}", arguments.is_json ? format_json(*report) + "\n" : format_report(*report));
    return {};
}

}  // namespace

void add_bench_command(CLI::App& app) {
    CLI::App& command = *app.add_subcommand("bench", "Measure latency under load, and verify the data");
    const auto arguments = std::make_shared<BenchArguments>();
    add_bench_options(command, *arguments);
    set_action(command, [&command, arguments] { return run_bench_command(command, *arguments); });
}

}  // namespace vdarray
