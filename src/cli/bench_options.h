// The command line of `vdarray bench`.
#pragma once

#include "bench/benchmark.h"
#include "cli/array_target.h"

namespace vdarray {

// The options that may differ between the lines of --interactive.
struct PhaseArguments {
    std::vector<double> rates;
    std::vector<uint32_t> queue_depths;
    std::vector<Duration::rep> durations;
    RequestMix mix;
    DatabaseMix database;
    std::string database_option_name;  // Of a given option that requires --database.
    VolumeFilter active_volumes;
    ConnectionOptions connection;
};

struct BenchArguments {
    ArrayTarget target;
    BenchmarkOptions options;
    PhaseArguments phases;
    std::optional<size_t> thread_count;
    std::optional<size_t> bulk_thread_count;
    std::optional<std::string> cpu_list;
    bool is_json = false;
    bool is_interactive = false;
};

void add_bench_options(CLI::App& command, BenchArguments& arguments);
// Sets the options that `command` was not given so that reads and writes of the same blocks overlap in time, through
// both controllers, which makes a history informative.
void apply_history_defaults(const CLI::App& command, PhaseArguments& arguments);
// `line` overrides the request mix, the database mix and the connection options of `defaults`.
Result<PhaseArguments> parse_phase_line(const std::string& line, const PhaseArguments& defaults);

Status validate_arguments(const Workload& workload, const PhaseArguments& arguments);
// Also validates the arguments.
Result<std::vector<LoadPhase>> make_phases(const Workload& workload, const PhaseArguments& arguments);

}  // namespace vdarray
