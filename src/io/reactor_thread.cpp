#include "io/reactor_thread.h"

#include "common/allocation_cache.h"
#include "io/cpu_affinity.h"
#include "io/write_tracer.h"

namespace vdarray {

Result<std::unique_ptr<ReactorThread>> ReactorThread::create(ReactorThreadOptions options) {
    Result<std::unique_ptr<Reactor>> reactor = Reactor::create(options.reactor);
    RETURN_IF_ERROR(reactor.status());
    return std::unique_ptr<ReactorThread>(new ReactorThread(std::move(options), std::move(*reactor)));
}

void ReactorThread::start() {
    thread_ = std::thread([this] {
        configure_current_thread(options_.name, options_.cpus);
        AllocationCache allocation_cache;
        const WriteTracer write_tracer;
        reactor_->run();
    });
}

void ReactorThread::stop() {
    if (!thread_.joinable()) return;
    reactor_->stop();
    thread_.join();
}

}  // namespace vdarray
