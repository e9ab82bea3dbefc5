// Combinators for tasks and futures.
#pragma once

#include <vector>

#include "io/future.h"

namespace vdarray {

// The result of a Task or Future, with Unit in place of void.
template <typename Awaitable>
using AwaitedValue = std::conditional_t<std::is_void_v<typename Awaitable::Value>, Unit, typename Awaitable::Value>;

// Passes the result of `awaitable` to `consumer`.
template <typename Awaitable, typename Consumer>
Task<> forward_result(Awaitable awaitable, Consumer consumer) {
    if constexpr (std::is_void_v<typename Awaitable::Value>) {
        co_await std::move(awaitable);
        consumer(Unit{});
    } else {
        consumer(co_await std::move(awaitable));
    }
}

// sleep_for(0ns) lets the executor handle pending events first.
inline Task<> sleep_for(Duration duration) {
    Timer timer(co_await GetExecutor{});
    const Promise<> promise;
    timer.start(duration, [promise] { promise.set_value(); });
    co_await promise.get_future();
}

// Returns nullopt and cancels `awaitable` if it has no result within `timeout`.
template <typename Awaitable>
Task<std::optional<AwaitedValue<Awaitable>>> await_with_timeout(Awaitable awaitable, Duration timeout) {
    Executor& executor = co_await GetExecutor{};
    const Promise<std::optional<AwaitedValue<Awaitable>>> promise;
    Timer timer(executor);
    timer.start(timeout, [promise] { promise.set_value(std::nullopt); });
    TaskScope scope(executor);
    scope.spawn(forward_result(std::move(awaitable), [promise](auto value) { promise.set_value(std::move(value)); }));
    co_return co_await promise.get_future();
}

// Starts `awaitable` in `scope` now, and returns its result for a later co_await.
template <typename Awaitable>
Future<AwaitedValue<Awaitable>> start_task(TaskScope& scope, Awaitable awaitable) {
    const Promise<AwaitedValue<Awaitable>> promise;
    scope.spawn(forward_result(std::move(awaitable), [promise](auto value) { promise.set_value(std::move(value)); }));
    return promise.get_future();
}

// Returns when `first` or `second` has a result, and destroys the other.
template <typename First, typename Second>
Task<> await_either(First first, Second second) {
    const Promise<> promise;
    TaskScope scope(co_await GetExecutor{});
    const auto finish = [promise](const auto& /*value*/) { promise.set_value(); };
    scope.spawn(forward_result(std::move(first), finish));
    scope.spawn(forward_result(std::move(second), finish));
    co_await promise.get_future();
}

// Runs `awaitables` concurrently and returns their results in order.
template <typename Awaitable>
Task<std::vector<AwaitedValue<Awaitable>>> await_all(std::vector<Awaitable> awaitables) {
    TaskScope scope(co_await GetExecutor{});
    std::vector<Future<AwaitedValue<Awaitable>>> futures;
    futures.reserve(awaitables.size());
    for (Awaitable& awaitable : awaitables) futures.push_back(start_task(scope, std::move(awaitable)));
    std::vector<AwaitedValue<Awaitable>> results;
    results.reserve(futures.size());
    for (auto& future : futures) results.push_back(co_await future);
    co_return results;
}

// A condition variable for tasks: `while (!is_done()) co_await changed.wait();`
class Condition {
public:
    Future<> wait() {
        if (waiters_.size() == waiters_.capacity()) {
            std::erase_if(waiters_, [](const Promise<>& waiter) { return waiter.is_abandoned(); });
        }
        return waiters_.emplace_back().get_future();
    }
    Task<> wait_for(Duration timeout) { co_await await_with_timeout(wait(), timeout); }
    void notify_all() {
        for (const Promise<>& waiter : waiters_) waiter.set_value();
        waiters_.clear();
    }

private:
    std::vector<Promise<>> waiters_;
};

// Notifies `target` whenever `source` is notified, so that one task can wait for either.
inline Task<> relay_notifications(Condition& source, Condition& target) {
    while (true) {
        co_await source.wait();
        target.notify_all();
    }
}

// Calls `function` on `target` and returns its result. `function` runs even if the caller is cancelled, so it must own
// its inputs or refer only to objects that live as long as `target`.
template <typename Function>
Task<std::invoke_result_t<Function>> run_on(Executor& target, Function function) {
    Executor& origin = co_await GetExecutor{};
    const Promise<std::invoke_result_t<Function>> promise;
    target.post([&origin, promise, function = std::move(function)]() mutable {
        origin.post(
            [promise = std::move(promise), value = function()]() mutable { promise.set_value(std::move(value)); });
    });
    co_return co_await promise.get_future();
}

// Runs the task that `function` returns in `target`, a scope of another thread that lives as long as that thread.
// Cancelling the caller cancels the task asynchronously, so `function` must own its inputs. It outlives the task.
template <typename Function>
Task<AwaitedValue<std::invoke_result_t<Function>>> run_task_on(TaskScope& target, Function function) {
    using Value = AwaitedValue<std::invoke_result_t<Function>>;
    struct RemoteTask {
        static Task<> run(Function function, Executor& origin, Promise<Value> promise, Promise<> stop) {
            TaskScope scope(co_await GetExecutor{});
            scope.spawn(forward_result(function(), [&](Value value) {
                origin.post([promise, value = std::move(value)]() mutable { promise.set_value(std::move(value)); });
                stop.set_value();
            }));
            co_await stop.get_future();
        }
        ~RemoteTask() {
            if (!is_finished) executor.post([stop = stop] { stop.set_value(); });
        }

        Executor& executor;
        Promise<> stop;  // Set and awaited only on `executor`.
        bool is_finished = false;
    };

    Executor& origin = co_await GetExecutor{};
    const Promise<Value> promise;
    RemoteTask remote{target.get_executor()};
    remote.executor.post([&target, &origin, promise, stop = remote.stop, function = std::move(function)]() mutable {
        target.spawn(RemoteTask::run(std::move(function), origin, std::move(promise), std::move(stop)));
    });
    Value value = co_await promise.get_future();
    remote.is_finished = true;
    co_return value;
}

}  // namespace vdarray
