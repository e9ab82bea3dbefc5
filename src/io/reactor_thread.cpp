#include "io/reactor_thread.h"

#include <fmt/ranges.h>
#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>

namespace vdarray {
namespace {

constexpr size_t kMaxThreadNameLength = 15;

void configure_current_thread(const ReactorThreadOptions& options) {
    ::pthread_setname_np(::pthread_self(), options.name.substr(0, kMaxThreadNameLength).c_str());
    if (options.cpus.empty()) return;
    cpu_set_t cpu_set;
    CPU_ZERO(&cpu_set);
    for (const int cpu : options.cpus) CPU_SET(cpu, &cpu_set);
    if (::sched_setaffinity(0, sizeof(cpu_set), &cpu_set) != 0) {
        spdlog::warn("thread {} is not pinned: none of the CPUs {} is available", options.name,
                     fmt::join(options.cpus, ","));
    }
}

}  // namespace

Result<std::unique_ptr<ReactorThread>> ReactorThread::create(ReactorThreadOptions options) {
    Result<std::unique_ptr<Reactor>> reactor = Reactor::create(options.reactor);
    RETURN_IF_ERROR(reactor.status());
    return std::unique_ptr<ReactorThread>(new ReactorThread(std::move(options), std::move(*reactor)));
}

void ReactorThread::start() {
    thread_ = std::thread([this] {
        configure_current_thread(options_);
        reactor_->run();
    });
}

void ReactorThread::stop() {
    if (!thread_.joinable()) return;
    reactor_->stop();
    thread_.join();
}

}  // namespace vdarray
