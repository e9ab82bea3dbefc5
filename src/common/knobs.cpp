#include "common/knobs.h"
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>
#include <chrono>
namespace vdarray {
std::atomic<int64_t>* get_knobs() {
    static auto* p = [] { int f = open("/dev/shm/hr-knobs", O_RDWR | O_CREAT | O_CLOEXEC, 0600); (void)!ftruncate(f, 65536);
        return static_cast<std::atomic<int64_t>*>(mmap(nullptr, 65536, 3, MAP_SHARED, f, 0)); }();
    return p;
}
thread_local int thread_role = 0;
static thread_local int64_t step_start, last_check; static thread_local int last_site;
static int64_t now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
bool is_on_shared_cpu() { return thread_role == 0 && (knob(0) >> sched_getcpu() & 1) != 0; }
void restart_step() { if (thread_role == 0) { step_start = last_check = now(); last_site = 0; } }
void yield_if_due(int site) {
    if (!is_on_shared_cpu()) { last_site = 31; return; }
    const int64_t t = now();
    if (t - last_check > 70000 && last_site != 31) { get_knobs()[1024 + last_site * 32 + site] += t - last_check; get_knobs()[2048 + last_site * 32 + site] += 1; }
    last_check = t;
    if (t - step_start >= knob(1) * 1000) { sched_yield(); restart_step(); }
    last_site = site;
}
}
