#include "io/reactor.h"

#include "io/descriptor_poller.h"
#include "io/network_thread.h"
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

Reactor::Reactor(const ReactorOptions& options)
    : polling_(options.polling), balancer_(options.network_thread_cpus.size()) {}

Status Reactor::create_rings(const ReactorOptions& options) {
    Result<std::unique_ptr<Ring>> ring = Ring::create(wake_signal_, Ring::Submitter::kOwner);
    RETURN_IF_ERROR(ring.status());
    ring_ = *std::move(ring);
    rings_.push_back(ring_.get());
    for (const std::vector<int>& cpus : options.network_thread_cpus) {
        Result<std::unique_ptr<NetworkThread>> thread = NetworkThread::start(options.polling, cpus, wake_signal_);
        RETURN_IF_ERROR(thread.status());
        rings_.push_back(&network_threads_.emplace_back(*std::move(thread))->get_ring());
    }
    if (network_threads_.empty()) return {};
    Result<std::unique_ptr<NetworkThread>> thread = NetworkThread::start({}, {}, wake_signal_);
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

// The sends of a backlogged thread go to another one, at the cost of more cache misses. The reactor itself relieves a
// single network thread; see journal/cpu-layout.md.
Ring& Reactor::select_send_ring(Ring& home_ring) {
    if (&home_ring == ring_.get()) return home_ring;
    const bool has_single_thread = network_threads_.size() == 1;
    const size_t min_difference = has_single_thread ? 3 : 4;
    Ring& idlest_ring =
        *std::ranges::min(std::span(rings_).first(1 + network_threads_.size()).subspan(has_single_thread ? 0 : 1), {},
                          &Ring::get_pending_send_count);
    const size_t difference = home_ring.get_pending_send_count() - idlest_ring.get_pending_send_count();
    return difference >= min_difference ? idlest_ring : home_ring;
}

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
    if (balancer_.is_update_due(now) && polling_.is_polling()) update_thread_loads(now);
}

void Reactor::update_thread_loads(Instant now) {
    std::vector<Duration> busy_times{polling_.get_busy_time()};
    for (const std::unique_ptr<NetworkThread>& thread : network_threads_) busy_times.push_back(thread->get_busy_time());
    balancer_.update_loads(now, busy_times);
}

void Reactor::run_deferred() {
    while (!deferred_.empty()) {
        deferred_.swap(running_deferred_);
        for (Callback<>& callback : running_deferred_) std::exchange(callback, nullptr)();
        running_deferred_.clear();
    }
}

}  // namespace vdarray
