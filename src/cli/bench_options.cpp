#include "cli/bench_options.h"

#include "catalog/catalog.h"
#include "common/units.h"
#include "frontend/nvme/protocol.h"

namespace vdarray {
namespace {

constexpr double kDefaultRate = 2000;
constexpr Duration kDefaultDuration = 10s;
constexpr uint32_t kMaxQueueDepth = 65536;
constexpr const char* kDatabaseOptionHeading = "Database mix";

void add_duration_option(CLI::App& command, const std::string& name, Duration& value, const std::string& description) {
    command
        .add_option_function<Duration::rep>(
            name, [&value](Duration::rep count) { value = Duration(count); }, description)
        ->transform(make_duration_parser())
        ->type_name("DURATION")
        ->default_str(format_duration(value));
}

void add_size_option(CLI::App& command, const std::string& name, auto& value, const std::string& description) {
    command.add_option(name, value, description)
        ->transform(make_size_parser())
        ->type_name("SIZE")
        ->default_str(format_size(value));
}

template <typename Value>
void add_choice_option(CLI::App& command, const std::string& name, Value& value, std::map<std::string, Value> choices,
                       const std::string& description) {
    command
        .add_option_function<std::string>(
            name, [&value, choices](const std::string& text) { value = choices.at(text); }, description)
        ->check(CLI::IsMember(choices));
}

void add_controller_option(CLI::App& command, const std::string& name, std::optional<ControllerIndex>& value,
                           const std::string& description) {
    add_choice_option(command, name, value, {{"controller-0", 0}, {"controller-1", 1}}, description);
}

void add_load_options(CLI::App& command, PhaseArguments& arguments) {
    command.option_defaults()->group("Load");
    CLI::Option* rate =
        command.add_option("--rate", arguments.rates, "Open loop: requests per second. A list runs one phase each");
    rate->delimiter(',')->check(CLI::Range(1.0, 1e8).description(""))->default_str(fmt::format("{:.0f}", kDefaultRate));
    command
        .add_option("--queue-depth", arguments.queue_depths,
                    "Closed loop: pending requests in all. A list runs one phase each")
        ->delimiter(',')
        ->check(CLI::Range(1U, kMaxQueueDepth))
        ->excludes(rate);
    command.add_option("--duration", arguments.durations, "Length of every phase, or a list with one value per phase")
        ->delimiter(',')
        ->transform(make_duration_parser())
        ->type_name("DURATION")
        ->default_str(format_duration(kDefaultDuration));
    const auto add_share = [&](const char* name, double& value, const char* description) {
        command.add_option(name, value, description)->check(CLI::Range(0.0, 1.0));
    };
    add_share("--read-share", arguments.mix.read_share, "Share of reads");
    add_share("--zero-share", arguments.mix.zero_share, "Share of requests that zero their range");
    add_share("--repeat-share", arguments.mix.repeat_share,
              "Share of requests for the previous range; 1 rewrites one block");
    command
        .add_option("--active-volumes", arguments.active_volumes.count,
                    "Send requests to the first N volumes only [all]")
        ->check(CLI::Range(size_t{1}, kMaxVolumeCount));
    add_controller_option(command, "--active-owner", arguments.active_volumes.owner,
                          "Send requests only to the volumes that this controller owns at the start of the phase");
}

void add_distribution_option(CLI::App& command, const std::string& name, SizeDistribution& value,
                             const std::string& default_text) {
    const auto parse = [&value, name](const std::string& text) {
        Result<SizeDistribution> parsed = SizeDistribution::parse(text);
        if (!parsed.ok()) throw CLI::ValidationError(name, std::string(get_message(parsed.status())));
        value = *std::move(parsed);
    };
    command.add_option_function<std::string>(name, parse, "Request sizes")
        ->type_name("SIZE[-SIZE][:WEIGHT],...")
        ->default_str(default_text);
}

void add_bulk_job_options(CLI::App& command, const std::string& prefix, BulkJobMix& mix,
                          const std::string& default_sizes) {
    command.add_option(prefix + "s", mix.concurrent_count, "Concurrent jobs, each on another volume")
        ->check(CLI::Range(0, 256))
        ->capture_default_str();
    command.add_option(prefix + "-depth", mix.queue_depth, "Pending requests per job")
        ->check(CLI::Range(1, 1024))
        ->capture_default_str();
    add_distribution_option(command, prefix + "-sizes", mix.sizes, default_sizes);
    command.add_option(prefix + "-coverage", mix.coverage, "Share of a volume's pages that a job transfers")
        ->check(CLI::Range(0.001, 1.0))
        ->capture_default_str();
    add_duration_option(command, prefix + "-pause", mix.pause, "Time between a job and its successor");
}

void add_database_options(CLI::App& command, PhaseArguments& arguments) {
    command.option_defaults()->group(kDatabaseOptionHeading);
    DatabaseMix& mix = arguments.database;
    add_distribution_option(command, "--commit-sizes", mix.commit_sizes, kDefaultCommitSizes);
    add_size_option(command, "--log-block-size", mix.log_block_size, "Alignment of commits");
    command.get_option("--log-block-size")->check(CLI::IsMember({512, 1024, 2048, 4096, 8192}));
    command
        .add_option("--rewrite-share", mix.rewrite_share,
                    "Share of commits that start in the previous one's last block")
        ->check(CLI::Range(0.0, 1.0))
        ->capture_default_str();
    command.add_option("--log-share", mix.log_share, "Share of a volume's working set that is its log")
        ->check(CLI::Range(0.01, 0.9))
        ->capture_default_str();
    add_distribution_option(command, "--page-sizes", mix.page_sizes, kDefaultPageSizes);
    add_bulk_job_options(command, "--checkpoint", mix.checkpoints, kDefaultCheckpointSizes);
    add_bulk_job_options(command, "--backup", mix.backups, kDefaultBackupSizes);
    command.add_flag("--shared-connection", arguments.connection.is_shared,
                     "Send all streams of a volume over one NBD connection or NVMe queue");
    for (CLI::Option* option : command.get_options()) {
        if (option->get_group() != kDatabaseOptionHeading) continue;
        option->each([&arguments, option](const std::string& /*value*/) {
            arguments.database_option_name = option->get_name();
        });
    }
}

void add_generator_options(CLI::App& command, BenchArguments& arguments) {
    command.option_defaults()->group("Load generator");
    command.add_option("--threads", arguments.thread_count, "Load threads [one per remaining CPU of --cpus, or 1]")
        ->check(CLI::Range(1, 256));
    command
        .add_option("--bulk-threads", arguments.bulk_thread_count,
                    "Further threads for checkpoints and backups [half of --cpus, or 1]")
        ->check(CLI::Range(1, 16))
        ->needs("--database");
    command
        .add_option("--cpus", arguments.cpu_list,
                    "CPUs on which the threads poll, or none [client_cpus of a local array]")
        ->type_name("LIST");
    add_duration_option(command, "--timeout", arguments.options.timeout,
                        "Silence of a volume after which the run fails");
}

void add_workload_options(CLI::App& command, BenchmarkOptions& options) {
    command.option_defaults()->group("Workload");
    Workload& workload = options.workload;
    command.add_option("--volumes", options.volume_set.count, "Number of volumes")
        ->check(CLI::Range(size_t{1}, kMaxVolumeCount))
        ->capture_default_str();
    command
        .add_option("--prefix", options.volume_set.name_prefix,
                    "Volumes are PREFIX000 and so on. Their data is overwritten")
        ->capture_default_str();
    add_controller_option(command, "--owned-by", options.owner,
                          "Use only the volumes that this controller owns at the start");
    add_size_option(command, "--volume-size", options.volume_set.size_bytes, "Size of the volumes that are created");
    add_size_option(command, "--working-set", workload.working_set_size, "Bytes written first, and then addressed");
    add_size_option(command, "--size", workload.request_size, "Request size");
    command.add_option("--skew", workload.skew, "Volume i has a share proportional to i^-SKEW")
        ->check(CLI::Range(0.0, 4.0))
        ->capture_default_str();
    command.add_flag("--sequential", workload.is_sequential, "Address each volume in ascending order");
    command.add_flag("--compressible", workload.is_compressible, "Write data that LZ4 compresses 2:1");
    command
        .add_flag("--database", workload.is_database,
                  "Send commits and page reads at --rate, beside checkpoints and backups")
        ->excludes("--size", "--sequential", "--check-history");
}

void add_connection_options(CLI::App& command, ConnectionOptions& connection) {
    command.option_defaults()->group("Connections");
    add_choice_option(command, "--protocol", connection.protocol,
                      {{"nbd", ClientProtocol::kNbd}, {"nvme", ClientProtocol::kNvme}}, "Client protocol [nbd]");
    add_choice_option(command, "--path", connection.path,
                      {{"owner", PathPolicy::kOwner},
                       {"peer", PathPolicy::kPeer},
                       {"both", PathPolicy::kBoth},
                       {"controller-0", PathPolicy::kController0},
                       {"controller-1", PathPolicy::kController1}},
                      "Controller that receives a volume's requests [owner]");
    command.add_flag("--multipath", connection.is_multipath,
                     "Resend on the other controller after a reset or a timeout");
    add_duration_option(command, "--path-timeout", connection.path_timeout,
                        "Silence after which --multipath changes path");
    command.add_option("--host-nqn", connection.host_nqn, "NVMe host name")->capture_default_str();
    command.add_option("--nvme-queues", connection.nvme_queue_count, "NVMe I/O queues per thread and controller")
        ->check(CLI::Range(1U, nvme::kMaxIoQueueCount))
        ->capture_default_str();
}

}  // namespace

void add_bench_options(CLI::App& command, BenchArguments& arguments) {
    command.add_flag("--json", arguments.is_json, "Print the report as JSON");
    command.add_flag("--interactive", arguments.is_interactive,
                     "Read the options of each phase from a line of stdin, and print one line of JSON per stage");
    command.add_flag("--check-history", arguments.options.should_check_history,
                     "Mix reads, writes and zeroing through both controllers, and check linearizability");
    add_target_options(command, arguments.target);
    add_load_options(command, arguments.phases);
    add_workload_options(command, arguments.options);
    add_database_options(command, arguments.phases);
    add_connection_options(command, arguments.phases.connection);
    add_generator_options(command, arguments);
}

void apply_history_defaults(const CLI::App& command, PhaseArguments& arguments) {
    if (command.count("--path") == 0) arguments.connection.path = PathPolicy::kBoth;
    if (command.count("--repeat-share") == 0) arguments.mix.repeat_share = 0.5;
    if (command.count("--read-share") + command.count("--zero-share") == 0) {
        arguments.mix.read_share = 0.4;
        arguments.mix.zero_share = 0.05;
    }
}

Result<PhaseArguments> parse_phase_line(const std::string& line, const PhaseArguments& defaults) {
    PhaseArguments arguments{.mix = defaults.mix, .database = defaults.database, .connection = defaults.connection};
    CLI::App parser;
    add_load_options(parser, arguments);
    add_database_options(parser, arguments);
    add_connection_options(parser, arguments.connection);
    try {
        parser.parse(line);
    } catch (const CLI::ParseError& error) {
        return make_error(StatusCode::kInvalidArgument, "invalid phase {:?}: {}", line, error.what());
    }
    return arguments;
}

Status validate_arguments(const Workload& workload, const PhaseArguments& arguments) {
    const uint32_t limit =
        arguments.connection.protocol == ClientProtocol::kNvme ? nvme::kMaxDataSize : kMaxTransferSize;
    if (workload.request_size == 0 || workload.request_size % kSectorSize != 0 || workload.request_size > limit) {
        return make_error(StatusCode::kInvalidArgument, "--size {} must be a multiple of {} from {} to {}",
                          workload.request_size, kSectorSize, kSectorSize, format_size(limit));
    }
    if (arguments.mix.read_share + arguments.mix.zero_share > 1) {
        return make_error(StatusCode::kInvalidArgument, "--read-share {} plus --zero-share {} exceeds 1",
                          arguments.mix.read_share, arguments.mix.zero_share);
    }
    if (!workload.is_database && !arguments.database_option_name.empty()) {
        return make_error(StatusCode::kInvalidArgument, "{} requires --database", arguments.database_option_name);
    }
    if (workload.is_database &&
        (!arguments.queue_depths.empty() || arguments.mix.zero_share + arguments.mix.repeat_share > 0)) {
        return absl::InvalidArgumentError("--database excludes --queue-depth, --zero-share and --repeat-share");
    }
    if (workload.working_set_size / workload.get_slot_size() > kMaxSlotCount) {
        return make_error(StatusCode::kInvalidArgument, "--working-set {} exceeds {} times {} bytes",
                          format_size(workload.working_set_size), kMaxSlotCount, workload.get_slot_size());
    }
    return {};
}

Result<std::vector<LoadPhase>> make_phases(const Workload& workload, const PhaseArguments& arguments) {
    RETURN_IF_ERROR(validate_arguments(workload, arguments));
    std::vector<LoadPhase> phases;
    phases.reserve(arguments.rates.size() + arguments.queue_depths.size());
    for (const double rate : arguments.rates) phases.push_back({.rate = rate});
    for (const uint32_t depth : arguments.queue_depths) phases.push_back({.queue_depth = depth});
    if (phases.empty()) phases.push_back({.rate = kDefaultRate});
    const std::vector<Duration::rep>& durations = arguments.durations;
    if (durations.size() > 1 && durations.size() != phases.size()) {
        return make_error(StatusCode::kInvalidArgument,
                          "--duration has {} values for {} phases; give one, or one per phase", durations.size(),
                          phases.size());
    }
    for (size_t index = 0; index < phases.size(); ++index) {
        phases[index].duration = durations.empty() ? kDefaultDuration : Duration(durations[index % durations.size()]);
        phases[index].mix = arguments.mix;
        phases[index].database = arguments.database;
    }
    return phases;
}

}  // namespace vdarray
