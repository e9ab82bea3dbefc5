#include "io/network_thread.h"

#include "io/cpu_affinity.h"

namespace vdarray {
namespace {

// A full completion queue ends the watch on the wake signal, and this thread must then submit its replacement.
constexpr Duration kMaxSleepDuration = 200ms;

}  // namespace

Result<std::unique_ptr<NetworkThread>> NetworkThread::start(const PollingOptions& polling, std::vector<int> cpus,
                                                            WakeSignal& reactor_signal) {
    std::unique_ptr<NetworkThread> thread(new NetworkThread(polling));
    Result<std::unique_ptr<Ring>> ring = Ring::create(thread->wake_signal_, Ring::Submitter::kOtherThread);
    RETURN_IF_ERROR(ring.status());
    thread->ring_ = *std::move(ring);
    thread->thread_ = std::thread([self = thread.get(), polling, cpus = std::move(cpus), &reactor_signal] {
        configure_current_thread("network", cpus);
        if (polling.poll_duration == 0ns) request_short_time_slice();
        self->run(reactor_signal);
    });
    return thread;
}

NetworkThread::~NetworkThread() {
    if (!thread_.joinable()) return;
    ring_->cancel_all();
    is_stopped_ = true;
    thread_.join();
}

void NetworkThread::run(WakeSignal& reactor_signal) {
    ring_->bind_to_thread();
    while (!is_stopped_) {
        const Instant start_time = std::chrono::steady_clock::now();
        const bool has_work = ring_->submit();
        const bool should_sleep = !has_work && !polling_.is_polling();
        if (should_sleep) wait_for_work();
        if ((has_work || should_sleep) && ring_->has_completions()) reactor_signal.wake_if_sleeping();
        polling_.finish_iteration(start_time, has_work);
    }
}

void NetworkThread::wait_for_work() {
    // The kernel does not wait while there are completions, and the reactor may need this CPU to take them.
    if (ring_->has_completions()) return std::this_thread::yield();
    wake_signal_.set_sleeping(true);
    ring_->submit_and_wait(kMaxSleepDuration);
    wake_signal_.set_sleeping(false);
}

}  // namespace vdarray
