#include "io/cpu_affinity.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "common/units.h"
#include "io/busy_meter.h"

namespace vdarray {

std::vector<int> get_allowed_cpus() {
    cpu_set_t mask{};
    ::sched_getaffinity(0, sizeof(mask), &mask);
    std::vector<int> cpus;
    for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
        if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
    }
    return cpus;
}

void pin_current_thread(const std::vector<int>& cpus, std::string_view description) {
    cpu_set_t mask{};
    for (const int cpu : cpus) CPU_SET(cpu, &mask);
    if (cpus.empty() || ::sched_setaffinity(0, sizeof(mask), &mask) == 0) return;
    spdlog::warn("cannot pin {}: none of the CPUs {} is available", description, format_cpu_list(cpus));
}

void configure_current_thread(const std::string& name, const std::vector<int>& cpus) {
    constexpr size_t kMaxThreadNameLength = 15;
    ::pthread_setname_np(::pthread_self(), name.substr(0, kMaxThreadNameLength).c_str());
    pin_current_thread(cpus, "thread " + name);
    BusyMeter::register_current_thread(name);
}

void request_short_time_slice() {
    constexpr Duration kTimeSlice = 200us;
    // struct sched_attr, which glibc 2.36 does not declare.
    struct {
        uint32_t size, policy;
        uint64_t flags;
        int32_t nice, priority;
        uint64_t runtime_ns, deadline_ns, period_ns;
    } attributes{};
    if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0 || attributes.policy != SCHED_OTHER)
        return;
    attributes.runtime_ns = kTimeSlice / 1ns;
    ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace vdarray
