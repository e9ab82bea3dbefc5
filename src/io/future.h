// One-shot results that a task can await. A promise and its future are used on one thread.
#pragma once

#include <memory>
#include <variant>

#include "io/task.h"

namespace vdarray {

using Unit = std::monostate;

namespace detail {

template <typename T>
struct FutureState {
    std::optional<T> value;
    std::coroutine_handle<> waiter;
    TaskScope* scope = nullptr;
    bool is_abandoned = false;
};

}  // namespace detail

// Awaited at most once. Destroying it discards the result and does not stop the operation.
template <typename T = Unit>
class [[nodiscard]] Future {
public:
    using Value = T;

    explicit Future(std::shared_ptr<detail::FutureState<T>> state) : state_(std::move(state)) {}
    Future(Future&&) noexcept = default;
    Future& operator=(Future&& other) noexcept {
        std::swap(state_, other.state_);
        return *this;
    }
    ~Future() {
        if (!state_) return;
        state_->waiter = nullptr;
        state_->is_abandoned = true;
    }

    bool is_ready() const { return state_->value.has_value(); }

    // The awaiter lives in the awaiting frame, so that cancelling the task unregisters it.
    auto operator co_await() { return Awaiter{Future(std::move(state_))}; }

private:
    struct Awaiter;

    std::shared_ptr<detail::FutureState<T>> state_;
};

template <typename T>
struct Future<T>::Awaiter {
    bool await_ready() const { return future.is_ready(); }
    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> handle) {
        future.state_->waiter = handle;
        future.state_->scope = handle.promise().scope;
    }
    T await_resume() { return std::move(*future.state_->value); }

    Future future;
};

// Copies share one result. A task that awaits a promise that is never set stays suspended until it is cancelled.
template <typename T = Unit>
class Promise {
public:
    Future<T> get_future() const { return Future<T>(state_); }

    // The first value wins. The waiter resumes from the executor, never inside this call.
    void set_value(T value = {}) const {
        if (state_->value) return;
        state_->value.emplace(std::move(value));
        if (!state_->waiter) return;
        state_->scope->get_executor().defer([state = state_] {
            if (state->waiter) state->scope->resume(std::exchange(state->waiter, nullptr));
        });
    }
    // True once the future has been consumed or destroyed.
    bool is_abandoned() const { return state_->is_abandoned; }

private:
    std::shared_ptr<detail::FutureState<T>> state_ = std::make_shared<detail::FutureState<T>>();
};

template <typename T>
Future<T> make_ready_future(T value) {
    Promise<T> promise;
    promise.set_value(std::move(value));
    return promise.get_future();
}

}  // namespace vdarray
