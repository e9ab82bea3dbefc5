#include "io/send_thread.h"

#include "io/cpu_affinity.h"

namespace vdarray {
namespace {

// A full completion queue ends the watch on the wake signal, and this thread must then submit its replacement.
constexpr Duration kMaxSleepDuration = 200ms;

}  // namespace

Result<std::unique_ptr<SendThread>> SendThread::start(WakeSignal& reactor_signal) {
    std::unique_ptr<SendThread> thread(new SendThread());
    Result<std::unique_ptr<Ring>> ring = Ring::create(thread->wake_signal_, Ring::Submitter::kOtherThread);
    RETURN_IF_ERROR(ring.status());
    thread->ring_ = *std::move(ring);
    thread->thread_ = std::thread([self = thread.get(), &reactor_signal] {
        configure_current_thread("bulk-send", {});
        request_short_time_slice();
        self->run(reactor_signal);
    });
    return thread;
}

SendThread::~SendThread() {
    if (!thread_.joinable()) return;
    ring_->cancel_all();
    is_stopped_ = true;
    thread_.join();
}

void SendThread::run(WakeSignal& reactor_signal) {
    ring_->bind_to_thread();
    while (!is_stopped_) {
        if (!ring_->submit()) wait_for_work();
        if (ring_->has_completions()) reactor_signal.wake_if_sleeping();
    }
}

void SendThread::wait_for_work() {
    // The kernel does not wait while there are completions, and the reactor may need this CPU to take them.
    if (ring_->has_completions()) return std::this_thread::yield();
    wake_signal_.set_sleeping(true);
    ring_->submit_and_wait(kMaxSleepDuration);
    wake_signal_.set_sleeping(false);
}

}  // namespace vdarray
