#include "admin/node_log.h"

#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#include <spdlog/async.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

namespace vdarray {
namespace {

const std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt>& get_recent_log() {
    constexpr size_t kRetainedLineCount = 2000;
    static const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(kRetainedLineCount);
    return sink;
}

// Passes lines to a thread that writes them. If that blocks, the oldest queued lines are dropped.
class QueuedErrorSink final : public spdlog::sinks::sink {
public:
    explicit QueuedErrorSink(const std::string& node_name)
        : logger_(std::make_shared<spdlog::async_logger>(node_name, std::make_shared<spdlog::sinks::stderr_sink_mt>(),
                                                         thread_, spdlog::async_overflow_policy::overrun_oldest)) {
        logger_->set_level(spdlog::level::trace);
    }

    void log(const spdlog::details::log_msg& message) override {
        const size_t dropped_count = thread_->overrun_counter();
        if (dropped_count > reported_count_ && thread_->queue_size() == 0) {
            logger_->warn("dropped {} log lines while standard error was blocked",
                          dropped_count - reported_count_.exchange(dropped_count));
        }
        logger_->log(message.time, message.source, message.level, message.payload);
    }
    // The queue is empty once the thread has taken the flush request, and so has written every line before it.
    void flush() override {
        constexpr int kMaxPollCount = 200;
        logger_->flush();
        for (int count = 0; count < kMaxPollCount && thread_->queue_size() > 0; ++count)
            std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    void set_pattern(const std::string& pattern) override { logger_->set_pattern(pattern); }
    void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
        logger_->set_formatter(std::move(formatter));
    }

private:
    static constexpr size_t kMaxQueuedLineCount = 4096;

    const std::shared_ptr<spdlog::details::thread_pool> thread_ =
        std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1);
    const std::shared_ptr<spdlog::async_logger> logger_;
    std::atomic<size_t> reported_count_ = 0;
};

void log_stack_trace_on_crash() {
    absl::InitializeSymbolizer(nullptr);
    absl::InstallFailureSignalHandler({});
    std::signal(SIGTERM, SIG_DFL);  // The normal way to stop a node.
}

}  // namespace

void start_node_log(const std::string& node_name) {
    const spdlog::sinks_init_list sinks = {std::make_shared<QueuedErrorSink>(node_name), get_recent_log()};
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(node_name, sinks));
    spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
    spdlog::cfg::load_env_levels();
    log_stack_trace_on_crash();
    spdlog::info("starting vdarray {}", VDARRAY_VERSION);
}

std::vector<std::string> get_recent_log_lines() { return get_recent_log()->last_formatted(); }

}  // namespace vdarray
