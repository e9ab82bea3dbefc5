#include "support/simulation.h"

namespace vdarray {

SimulatedThread::SimulatedThread(Simulation& simulation, SimulatedProcess& process, size_t index)
    : executor(simulation.get_scheduler(), process.clock_, fmt::format("{}/{}", process.get_host(), index)),
      network(simulation.get_network(), executor, process.get_host()),
      object_store(simulation.get_bucket().open(executor, process.get_host())),
      random(simulation.get_random().generate_uint64()),
      runtime{executor, network, *object_store, random, process.get_metrics()} {}

SimulatedProcess::SimulatedProcess(Simulation& simulation, std::string host, size_t thread_count)
    : simulation_(simulation), host_(std::move(host)), clock_(simulation.get_scheduler()) {
    for (size_t index = 0; index < thread_count; ++index) threads_.emplace_back(simulation, *this, index);
}

void SimulatedProcess::pause(ClockMode clock_mode) {
    if (clock_mode == ClockMode::kFrozen) clock_.freeze();
    for (SimulatedThread& thread : threads_) thread.executor.pause();
}

void SimulatedProcess::resume() {
    clock_.unfreeze();
    for (SimulatedThread& thread : threads_) thread.executor.resume();
}

void SimulatedProcess::crash(CrashMode mode) {
    for (SimulatedThread& thread : threads_) thread.executor.stop();
    for (SimulatedThread& thread : threads_) thread.network.close_all(mode == CrashMode::kPowerLoss);
    if (mode == CrashMode::kPowerLoss) simulation_.network_.set_host_powered(host_, false);
    for (SimulatedDevice& device : simulation_.devices_) device.tear_abandoned_writes();
}

Simulation::Simulation(uint64_t seed) : scheduler_(seed) { add_process("test"); }

Simulation::~Simulation() {
    for (SimulatedProcess& process : processes_) {
        for (size_t index = 0; index < process.get_thread_count(); ++index) process.get_thread(index).executor.stop();
    }
    scheduler_.discard_events();
}

SimulatedProcess& Simulation::add_process(std::string host, size_t thread_count) {
    network_.set_host_powered(host, true);
    return processes_.emplace_back(*this, std::move(host), thread_count);
}

bool Simulation::run_until(absl::FunctionRef<bool()> predicate, Duration timeout) {
    ASSERT_INVARIANT(scheduler_.get_current_executor() == nullptr, "a simulated thread cannot run the simulation");
    const Duration limit = get_elapsed_time() + timeout;
    while (!predicate()) {
        if (!scheduler_.run_next_event(limit)) return predicate();
    }
    return true;
}

void Simulation::run_for(Duration duration) {
    run_until([] { return false; }, duration);
}

}  // namespace vdarray
