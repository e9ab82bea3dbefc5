#include "io/busy_meter.h"

#include <pthread.h>

#include <mutex>
#include <utility>

namespace vdarray {
namespace {

constexpr Duration kMaxIterationDuration = 200us;

struct Registry {
    std::mutex mutex;
    std::map<std::string, const BusyMeter*> meters;
};

// Never destroyed, because threads can outlive main.
Registry& get_registry() {
    static auto* const registry = new Registry;
    return *registry;
}

thread_local std::optional<BusyMeter> current_meter;

}  // namespace

void BusyMeter::register_current_thread(const std::string& name) { current_meter.emplace(name); }

BusyMeter* BusyMeter::find_current() { return current_meter ? &*current_meter : nullptr; }

std::map<std::string, ThreadTimes> BusyMeter::get_thread_times() {
    const std::scoped_lock lock(get_registry().mutex);
    std::map<std::string, ThreadTimes> times;
    for (const auto& [name, meter] : get_registry().meters) times[name] = {meter->get_busy_time(), meter->stall_time_};
    return times;
}

BusyMeter::BusyMeter(const std::string& name) : name_(name) {
    ::pthread_getcpuclockid(::pthread_self(), &cpu_clock_);
    const std::scoped_lock lock(get_registry().mutex);
    for (int index = 1; !get_registry().meters.emplace(name_, this).second; ++index) {
        name_ = name + "-" + std::to_string(index);
    }
}

BusyMeter::~BusyMeter() {
    const std::scoped_lock lock(get_registry().mutex);
    get_registry().meters.erase(name_);
}

void BusyMeter::record_iteration(Instant start_time, bool is_polling) {
    const Duration excess = start_time - std::exchange(iteration_start_time_, start_time) - kMaxIterationDuration;
    if (excess > 0ns && polling_start_cpu_time_) stall_time_ = stall_time_.load() + excess;
    if (is_polling == polling_start_cpu_time_.has_value()) return;
    const std::scoped_lock lock(get_registry().mutex);
    if (polling_start_cpu_time_) {
        polling_cpu_time_ += get_cpu_time() - *polling_start_cpu_time_;
        polling_start_cpu_time_.reset();
    } else {
        polling_start_cpu_time_ = get_cpu_time();
        accounted_time_ = std::chrono::steady_clock::now();
    }
}

void BusyMeter::finish_idle_poll(Instant start_time, bool follows_work) {
    if (follows_work) add_work(start_time);
    accounted_time_ = std::chrono::steady_clock::now();
}

void BusyMeter::add_work(Instant time) {
    if (time <= accounted_time_) return;
    const Duration total = polling_busy_time_.load(std::memory_order_relaxed) + (time - accounted_time_);
    polling_busy_time_.store(total, std::memory_order_relaxed);
    accounted_time_ = time;
}

Duration BusyMeter::get_cpu_time() const {
    timespec time{};
    ::clock_gettime(cpu_clock_, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Duration BusyMeter::get_busy_time() const {
    const Duration cpu_time = polling_start_cpu_time_ ? *polling_start_cpu_time_ : get_cpu_time();
    return cpu_time - polling_cpu_time_ + polling_busy_time_.load(std::memory_order_relaxed);
}

}  // namespace vdarray
