// The production event loop: an Executor and a Network on io_uring. Requires Linux 6.1.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "io/async.h"
#include "io/network.h"
#include "io/polling_policy.h"
#include "io/post_queue.h"
#include "io/timer_queue.h"

namespace vdarray {

class DescriptorPoller;
class Ring;
class SendThread;
class TcpNetwork;

struct ReactorOptions {
    PollingOptions polling;
    bool has_bulk_send_thread = false;
};

// One thread may use the reactor before it runs, and another may then run it. All run calls are made by that thread.
// Everything that refers to the reactor is destroyed before it.
class Reactor final : public Executor {
public:
    static Result<std::unique_ptr<Reactor>> create(const ReactorOptions& options = {});
    ~Reactor() override;

    // Runs until stop(), then cancels all I/O. Afterwards any thread may destroy the reactor and its users.
    void run();
    // Any thread.
    void stop();
    // Runs until `is_done`. May be repeated; the calling thread must also destroy the reactor.
    void run_until(absl::FunctionRef<bool()> is_done);
    template <typename Awaitable>
    AwaitedValue<Awaitable> run_until_complete(Awaitable awaitable) {
        std::optional<AwaitedValue<Awaitable>> result;
        TaskScope scope(*this);
        scope.spawn(forward_result(std::move(awaitable), [&](auto value) { result.emplace(std::move(value)); }));
        run_until([&] { return result.has_value(); });
        return std::move(*result);
    }

    Instant get_time() const override { return std::chrono::steady_clock::now(); }
    uint64_t get_unix_time_ms() const override { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }
    Duration get_cpu_time() const override;
    void consume_cpu_time(Duration duration) override;
    void defer(Callback<> callback) override { deferred_.push_back(std::move(callback)); }
    void post(Callback<> callback) override;
    TimerId add_timer(Instant deadline, Callback<> callback) override {
        return timers_.add(deadline, std::move(callback));
    }
    void cancel_timer(TimerId id) override { timers_.cancel(id); }

    Network& get_network();
    Ring& get_ring() { return *ring_; }
    // Returns the ring of a thread that sleeps on the CPUs of the reactor's creator, or null if there is none.
    Ring* find_bulk_send_ring();
    DescriptorPoller& get_poller() { return *poller_; }

private:
    explicit Reactor(const ReactorOptions& options);

    Status create_rings(const ReactorOptions& options);
    void cancel_operations();
    void wait_for_events();
    void dispatch_events();
    void run_deferred();

    WakeSignal wake_signal_;
    PostQueue posted_;
    PollingPolicy polling_;
    TimerQueue timers_;
    std::vector<Callback<>> deferred_;
    std::vector<Callback<>> running_deferred_;
    std::unique_ptr<Ring> ring_;
    std::unique_ptr<SendThread> bulk_send_thread_;
    std::vector<Ring*> rings_;  // Its own, and that of the bulk send thread.
    std::unique_ptr<DescriptorPoller> poller_;
    std::unique_ptr<TcpNetwork> network_;
    bool is_stopped_ = false;
};

}  // namespace vdarray
