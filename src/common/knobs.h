#pragma once
#include <atomic>
#include <cstdint>
namespace vdarray {
std::atomic<int64_t>* get_knobs();
inline int64_t knob(int i) { return get_knobs()[i].load(std::memory_order_relaxed); }
extern thread_local int thread_role;  // 0 background, 1 worker, 2 network, 3 log, 4 bench
bool is_on_shared_cpu();
void yield_if_due(int site);
void restart_step();
}
