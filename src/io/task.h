// Coroutines. A task is cancelled by destroying its frame, so destructors are its only clean-up.
//
// A coroutine parameter that is a reference or a span must outlive the task. State read before a co_await can be stale
// after it. Declare a TaskScope after the members that its tasks use, so that it is destroyed first.
#pragma once

#include <coroutine>
#include <exception>
#include <list>
#include <optional>
#include <utility>

#include "common/assert.h"
#include "io/executor.h"

namespace vdarray {

class TaskScope;

namespace detail {

struct TaskPromiseBase {
    struct FinalAwaiter : std::suspend_always {
        template <typename Promise>
        std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) noexcept {
            return handle.promise().finish();
        }
    };

    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { std::terminate(); }
    // Returns the coroutine to resume. Destroys the frame of a spawned task.
    std::coroutine_handle<> finish() noexcept;

    TaskScope* scope = nullptr;
    std::coroutine_handle<> parent;                         // Null in a spawned task.
    std::list<std::coroutine_handle<>>::iterator position;  // Valid in a spawned task.
};

template <typename T>
struct TaskPromise : TaskPromiseBase {
    void return_value(T returned) { value.emplace(std::move(returned)); }
    T take_value() { return std::move(*value); }
    std::optional<T> value;
};

template <>
struct TaskPromise<void> : TaskPromiseBase {
    void return_void() {}
    void take_value() {}
};

}  // namespace detail

// Starts when it is awaited or spawned.
template <typename T = void>
class [[nodiscard]] Task {
public:
    using Value = T;
    struct promise_type : detail::TaskPromise<T> {
        Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    };

    Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
    Task& operator=(Task&& other) noexcept {
        std::swap(handle_, other.handle_);
        return *this;
    }
    ~Task() {
        if (handle_) handle_.destroy();
    }

    bool await_ready() const { return false; }
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> parent) {
        handle_.promise().scope = parent.promise().scope;
        handle_.promise().parent = parent;
        return handle_;
    }
    T await_resume() { return handle_.promise().take_value(); }

private:
    friend class TaskScope;
    explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

    std::coroutine_handle<promise_type> handle_;
};

// Owns running tasks and cancels them when destroyed. A task must not cancel its own scope: defer that instead.
class TaskScope {
public:
    explicit TaskScope(Executor& executor) : executor_(executor) {}
    TaskScope(const TaskScope&) = delete;
    ~TaskScope() { cancel_all(); }

    // Runs `task` up to its first suspension before returning.
    void spawn(Task<> task) {
        const auto handle = std::exchange(task.handle_, nullptr);
        handle.promise().scope = this;
        handle.promise().position = tasks_.insert(tasks_.end(), handle);
        resume(handle);
    }
    void cancel_all() {
        ASSERT_INVARIANT(running_count_ == 0, "a scope was cancelled while one of its tasks was running");
        while (!tasks_.empty()) {
            const std::coroutine_handle<> handle = tasks_.back();
            tasks_.pop_back();
            handle.destroy();
        }
    }
    void resume(std::coroutine_handle<> handle) {
        ++running_count_;
        handle.resume();
        --running_count_;
    }
    size_t get_task_count() const { return tasks_.size(); }
    Executor& get_executor() const { return executor_; }

private:
    friend struct detail::TaskPromiseBase;

    Executor& executor_;
    std::list<std::coroutine_handle<>> tasks_;
    int running_count_ = 0;
};

inline std::coroutine_handle<> detail::TaskPromiseBase::finish() noexcept {
    if (parent) return parent;
    const std::coroutine_handle<> handle = *position;
    scope->tasks_.erase(position);
    handle.destroy();
    return std::noop_coroutine();
}

// `Executor& executor = co_await GetExecutor{};` yields the executor of the current task without suspending.
struct GetExecutor : std::suspend_always {
    template <typename Promise>
    bool await_suspend(std::coroutine_handle<Promise> handle) {
        executor = &handle.promise().scope->get_executor();
        return false;
    }
    Executor& await_resume() const { return *executor; }

    Executor* executor = nullptr;
};

}  // namespace vdarray
