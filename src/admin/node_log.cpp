#include "admin/node_log.h"

#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

namespace vdarray {
namespace {

const std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt>& get_recent_log() {
    constexpr size_t kRetainedLineCount = 2000;
    static const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(kRetainedLineCount);
    return sink;
}

void log_stack_trace_on_crash() {
    absl::InitializeSymbolizer(nullptr);
    absl::InstallFailureSignalHandler({});
    std::signal(SIGTERM, SIG_DFL);  // The normal way to stop a node.
}

}  // namespace

void start_node_log(const std::string& node_name) {
    const spdlog::sinks_init_list sinks = {std::make_shared<spdlog::sinks::stderr_sink_mt>(), get_recent_log()};
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(node_name, sinks));
    spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
    spdlog::cfg::load_env_levels();
    log_stack_trace_on_crash();
    spdlog::info("starting vdarray {}", VDARRAY_VERSION);
}

std::vector<std::string> get_recent_log_lines() { return get_recent_log()->last_formatted(); }

}  // namespace vdarray
