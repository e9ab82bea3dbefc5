#include "io/reactor.h"

#include "io/descriptor_poller.h"
#include "io/send_thread.h"
#include "io/tcp_network.h"
#include "io/write_tracer.h"

namespace vdarray {

Result<std::unique_ptr<Reactor>> Reactor::create(const ReactorOptions& options) {
    std::unique_ptr<Reactor> reactor(new Reactor(options));
    RETURN_IF_ERROR(reactor->create_rings(options));
    reactor->poller_ = std::make_unique<DescriptorPoller>(*reactor->ring_);
    if (!reactor->poller_->is_valid()) return make_system_error(errno, "cannot create an epoll descriptor");
    reactor->network_ = std::make_unique<TcpNetwork>(*reactor);
    return reactor;
}

Reactor::Reactor(const ReactorOptions& options) : polling_(options.polling) {}

Status Reactor::create_rings(const ReactorOptions& options) {
    Result<std::unique_ptr<Ring>> ring = Ring::create(wake_signal_, Ring::Submitter::kOwner);
    RETURN_IF_ERROR(ring.status());
    ring_ = *std::move(ring);
    rings_.push_back(ring_.get());
    if (!options.has_bulk_send_thread) return {};
    Result<std::unique_ptr<SendThread>> thread = SendThread::start(wake_signal_);
    RETURN_IF_ERROR(thread.status());
    bulk_send_thread_ = *std::move(thread);
    rings_.push_back(&bulk_send_thread_->get_ring());
    return {};
}

// Queued callbacks can own connections and timers, whose destructors use the other members.
Reactor::~Reactor() {
    cancel_operations();
    posted_.clear();
    timers_.clear();
    while (!deferred_.empty()) std::exchange(deferred_, {});
}

Network& Reactor::get_network() { return *network_; }

Ring* Reactor::find_bulk_send_ring() { return bulk_send_thread_ ? &bulk_send_thread_->get_ring() : nullptr; }

Duration Reactor::get_cpu_time() const {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void Reactor::consume_cpu_time(Duration duration) {
    for (const Duration end_time = get_cpu_time() + duration; get_cpu_time() < end_time;) {
    }
}

void Reactor::run() {
    run_until([this] { return is_stopped_; });
    cancel_operations();
}

void Reactor::cancel_operations() {
    for (Ring* ring : rings_) ring->cancel_all();
}

void Reactor::post(Callback<> callback) {
    posted_.push(std::move(callback));
    wake_signal_.wake_if_sleeping();
}

void Reactor::stop() {
    post([this] { is_stopped_ = true; });
}

void Reactor::run_until(absl::FunctionRef<bool()> is_done) {
    ring_->bind_to_thread();
    run_deferred();
    while (!is_done()) {
        network_->start_operations();
        for (Ring* ring : rings_) ring->publish_entries();
        wait_for_events();
        dispatch_events();
    }
}

void Reactor::wait_for_events() {
    if (polling_.is_polling() || !deferred_.empty() || std::ranges::any_of(rings_, &Ring::has_postponed_completions)) {
        ring_->submit();
        return;
    }
    std::optional<Duration> timeout;
    if (const std::optional<Instant> deadline = timers_.get_next_deadline()) timeout = *deadline - get_time();

    wake_signal_.set_sleeping(true);
    if ((timeout && *timeout <= 0ns) || !posted_.is_empty() || std::ranges::any_of(rings_, &Ring::has_completions)) {
        ring_->submit();
    } else {
        ring_->submit_and_wait(timeout);
    }
    wake_signal_.set_sleeping(false);
}

void Reactor::dispatch_events() {
    const Instant now = get_time();
    timers_.set_time(now);
    trace_sent_replies(now);

    bool has_event = false;
    for (Ring* ring : rings_) has_event |= ring->dispatch_completions();
    posted_.consume_all([&](Callback<>& callback) {
        callback();
        has_event = true;
    });
    // A result that has arrived takes effect before its timeout can fire.
    run_deferred();
    while (Callback<> callback = timers_.take_due_callback()) {
        callback();
        has_event = true;
    }
    run_deferred();
    polling_.finish_iteration(now, has_event);
}

void Reactor::run_deferred() {
    while (!deferred_.empty()) {
        deferred_.swap(running_deferred_);
        for (Callback<>& callback : running_deferred_) std::exchange(callback, nullptr)();
        running_deferred_.clear();
    }
}

}  // namespace vdarray
