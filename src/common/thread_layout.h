// The foreground threads of a controller, in the order of its foreground_cpus.
#pragma once

#include <algorithm>

#include "common/config.h"

namespace vdarray {

// With reserved workers, each controller's preferred shards have their own set of workers and append threads. In each
// set the workers come first. An odd worker is last, and has no shards.
class ThreadLayout {
public:
    explicit ThreadLayout(const Config::Controller& settings) : settings_(settings) {}

    size_t get_set_count() const {
        return settings_.reserve_failover_workers && settings_.worker_count > 1 ? kControllerCount : 1;
    }
    size_t get_workers_per_set() const { return settings_.worker_count / get_set_count(); }
    size_t get_append_threads_per_set() const { return settings_.append_thread_count.value_or(0); }
    size_t get_threads_per_set() const { return get_workers_per_set() + get_append_threads_per_set(); }
    size_t get_append_thread_count() const { return get_set_count() * get_append_threads_per_set(); }
    size_t get_thread_count() const { return settings_.worker_count + get_append_thread_count(); }
    // An append thread keeps up with two workers. Two of them halve the time that a batch's sends take.
    size_t get_preferred_append_threads_per_set() const { return std::clamp<size_t>(get_workers_per_set() / 2, 2, 4); }

    size_t get_worker_position(size_t index) const {
        return index + index / get_workers_per_set() * get_append_threads_per_set();
    }
    size_t get_append_thread_position(size_t index) const {
        return index + (index / get_append_threads_per_set() + 1) * get_workers_per_set();
    }

private:
    const Config::Controller& settings_;
};

}  // namespace vdarray
