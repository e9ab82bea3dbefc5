#include "simulation/runner.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <absl/cleanup/cleanup.h>

namespace vdarray {
namespace {

class SimulatedTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
public:
    explicit SimulatedTimeSink(RunContext& context)
        : context_(context), scheduler_(context.simulation.get_scheduler()) {}

private:
    void sink_it_(const spdlog::details::log_msg& message) override {
        const SimulatedExecutor* executor = scheduler_.get_current_executor();
        fmt::print("{:11.3f} {:<15} {}\n",
                   std::chrono::duration<double, std::milli>(scheduler_.get_elapsed_time()).count(),
                   executor != nullptr ? executor->get_name() : "", message.payload);
        flush_();  // An assertion can end the process at any point.
        if (message.level == spdlog::level::critical)
            context_.report_violation("invariant", {message.payload.data(), message.payload.size()});
    }
    void flush_() override { std::fflush(stdout); }

    RunContext& context_;
    const Scheduler& scheduler_;
};

}  // namespace

RunOptions add_wide_segments(RunOptions options) {
    options.edit_tunables = [edit_tunables = options.edit_tunables](Tunables& tunables) {
        if (edit_tunables) edit_tunables(tunables);
        use_wide_segments(tunables);
    };
    return options;
}

RunOptions use_first_feature_version(RunOptions options) {
    static const Release release{get_program_release().version, kFirstFeatureVersion, kFirstFeatureVersion};
    options.release = &release;
    return options;
}

RunResult run_seed(uint64_t seed, const RunOptions& options) {
    RunContext context(seed, options.edit_tunables);
    context.inapplicable_checks = options.inapplicable_checks;
    context.client.release = options.release;
    const absl::Cleanup restore_logger = [logger = spdlog::default_logger()] { spdlog::set_default_logger(logger); };
    const auto sink = std::make_shared<SimulatedTimeSink>(context);
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("simulation", sink));
    spdlog::default_logger()->set_level(std::min(options.log_level, spdlog::level::critical));
    spdlog::warn("seed {}: {}", seed, describe_tunables(context.tunables));

    Scenario scenario(context);
    try {
        scenario.start();
        options.schedule(scenario);
    } catch (const ViolationReported&) {
        spdlog::info("ending the run");
    }
    scenario.check_histories();

    const Scheduler& scheduler = context.simulation.get_scheduler();
    RunResult result{.violation = context.get_violation(),
                     .trace_hash = scheduler.get_trace_hash(),
                     .event_count = scheduler.get_event_count(),
                     .simulated_time = context.get_time()};
    for (VolumeWorkload& workload : scenario.workloads) {
        result.request_count += workload.get_record().history.get_operations().size();
    }
    return result;
}

}  // namespace vdarray
