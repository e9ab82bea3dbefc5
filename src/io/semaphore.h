#pragma once

#include <deque>

#include "io/future.h"

namespace vdarray {

// Admits a limited number of the tasks of one thread at a time, in order of arrival. It must outlive them.
class Semaphore {
    struct Releaser {
        void operator()(Semaphore* semaphore) const { semaphore->release_permit(); }
    };

public:
    using Permit = std::unique_ptr<Semaphore, Releaser>;

    explicit Semaphore(size_t permit_count) : free_count_(permit_count) {}

    Task<Permit> acquire_permit() {
        if (free_count_ > 0) {
            --free_count_;
            co_return Permit(this);
        }
        // The frame owns the permit as soon as it is granted, so a task that is cancelled then passes it on.
        const auto waiter = std::make_shared<Waiter>();
        waiters_.push_back(waiter);
        co_await waiter->granted.get_future();
        co_return std::move(waiter->permit);
    }

private:
    struct Waiter {
        Promise<> granted;
        Permit permit;
    };

    void release_permit() {
        while (!waiters_.empty()) {
            const std::shared_ptr<Waiter> waiter = waiters_.front().lock();
            waiters_.pop_front();
            if (!waiter) continue;
            waiter->permit.reset(this);
            return waiter->granted.set_value();
        }
        ++free_count_;
    }

    size_t free_count_;
    std::deque<std::weak_ptr<Waiter>> waiters_;
};

}  // namespace vdarray
