// The production event loop: an Executor and a Network on one io_uring. Requires Linux 6.1.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "io/async.h"
#include "io/network.h"
#include "io/post_queue.h"
#include "io/timer_queue.h"

namespace vdarray {

class DescriptorPoller;
class Ring;
class TcpNetwork;

struct ReactorOptions {
    Duration poll_duration{};      // The reactor polls for this long after its last event, and then sleeps.
    bool yield_when_idle = false;  // Calls sched_yield between idle polls, for pollers that share a CPU.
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
    void defer(Callback<> callback) override { deferred_.push_back(std::move(callback)); }
    void post(Callback<> callback) override { posted_.push(std::move(callback)); }
    TimerId add_timer(Instant deadline, Callback<> callback) override {
        return timers_.add(deadline, std::move(callback));
    }
    void cancel_timer(TimerId id) override { timers_.cancel(id); }

    Network& get_network();
    Ring& get_ring() { return *ring_; }
    DescriptorPoller& get_poller() { return *poller_; }

private:
    Reactor(const ReactorOptions& options, std::unique_ptr<Ring> ring);

    bool is_polling() const;
    void wait_for_events();
    void dispatch_events();
    void run_deferred();

    const ReactorOptions options_;
    TimerQueue timers_;
    std::vector<Callback<>> deferred_;
    std::vector<Callback<>> running_deferred_;
    PostQueue posted_;
    std::unique_ptr<Ring> ring_;
    std::unique_ptr<DescriptorPoller> poller_;
    std::unique_ptr<TcpNetwork> network_;
    Instant last_event_time_;
    uint64_t busy_iteration_count_ = 0;  // Since the thread was last idle for poll_duration.
    bool is_stopped_ = false;
};

}  // namespace vdarray
