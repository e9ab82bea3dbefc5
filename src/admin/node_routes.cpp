#include "admin/node_routes.h"

#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#include <prometheus/text_serializer.h>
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

std::string format_metrics(const Metrics& metrics) {
    return prometheus::TextSerializer().Serialize(metrics.get_registry().Collect());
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

void add_node_routes(HttpServer& server, Metrics& metrics, std::function<void(Metrics&)> collect_extra) {
    metrics.get_gauge("build_info", "Always 1.", {{"version", VDARRAY_VERSION}}).Set(1);
    metrics.get_gauge("start_time_seconds", "Unix time at which the node started.").SetToCurrentTime();
    server.add_public_document("/metrics", "text/plain; version=0.0.4", [&metrics, collect_extra] {
        Metrics extra_metrics;
        if (collect_extra) collect_extra(extra_metrics);
        return format_metrics(metrics) + format_metrics(extra_metrics);
    });
    server.add_api_route(HttpMethod::kGet, "/v1/log",
                         [](const ApiRequest&) { return Json(get_recent_log()->last_formatted()); });
}

}  // namespace vdarray
