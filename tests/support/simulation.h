// A deterministic, single-threaded implementation of every interface in src/io. The seed decides everything.
//
//     Simulation simulation(seed);
//     SimulatedProcess& drive = simulation.add_process("drive-0", /*thread_count=*/2);
//     SimulatedDevice& device = simulation.add_device(16 * kMiB);
//     auto disk = device.open(drive.get_thread(0).executor);
//     auto server = std::make_unique<Server>(drive.get_runtime(0), *disk);  // Listens on {"drive-0", port}.
//     Client client(simulation.get_runtime());
//     EXPECT_TRUE(simulation.run_task(client.send_request()).ok());
//     drive.crash();
//     server.reset();
//     EXPECT_TRUE(simulation.run_until([&] { return !client.is_connected(); }, 1s));
//
// Declare the Simulation before the objects that use it. Whatever it returns by reference lives as long as it does.
#pragma once

#include <absl/functional/function_ref.h>

#include <stdexcept>

#include "io/async.h"
#include "io/runtime.h"
#include "support/simulated_network.h"
#include "support/simulated_storage.h"

namespace vdarray {

class Simulation;
class SimulatedProcess;

struct SimulatedThread {
    SimulatedThread(Simulation& simulation, SimulatedProcess& process, size_t index);

    SimulatedExecutor executor;
    SimulatedNetwork network;
    std::unique_ptr<ObjectStore> object_store;
    SeededRandom random;
    Runtime runtime;
};

enum class ClockMode { kRunning, kFrozen };
enum class CrashMode {
    kKill,       // Peers see their connections close.
    kPowerLoss,  // Peers see nothing until another process starts on the host.
};

class SimulatedProcess {
public:
    SimulatedProcess(Simulation& simulation, std::string host, size_t thread_count);

    const std::string& get_host() const { return host_; }
    size_t get_thread_count() const { return threads_.size(); }
    SimulatedThread& get_thread(size_t index = 0) { return threads_.at(index); }
    Runtime& get_runtime(size_t index = 0) { return get_thread(index).runtime; }
    Metrics& get_metrics() { return metrics_; }

    // Pauses every thread. get_thread(index).executor.pause() pauses one.
    void pause(ClockMode clock_mode = ClockMode::kRunning);
    void resume();
    // Stops every thread for good, and loses or tears incomplete device writes. The caller then destroys the objects
    // of the process, and restarts it by adding another process with the same host.
    void crash(CrashMode mode = CrashMode::kKill);

private:
    friend struct SimulatedThread;

    Simulation& simulation_;
    std::string host_;
    SimulatedClock clock_;
    Metrics metrics_;
    std::deque<SimulatedThread> threads_;
};

class Simulation {
public:
    explicit Simulation(uint64_t seed = 1);
    ~Simulation();

    SimulatedProcess& add_process(std::string host, size_t thread_count = 1);
    SimulatedDevice& add_device(uint64_t size) { return devices_.emplace_back(scheduler_, size); }
    SimulatedDirectory& add_directory() { return directories_.emplace_back(scheduler_); }

    Scheduler& get_scheduler() { return scheduler_; }
    SimulationRandom& get_random() { return scheduler_.get_random(); }
    NetworkFabric& get_network() { return network_; }
    SimulatedBucket& get_bucket() { return bucket_; }
    Duration get_elapsed_time() const { return scheduler_.get_elapsed_time(); }
    // The only thread of a built-in process on the host "test".
    Runtime& get_runtime() { return processes_.front().get_runtime(); }
    Executor& get_executor() { return get_runtime().executor; }

    // Evaluates `predicate` after every event. Returns false if it is still false after `timeout` of simulated time.
    bool run_until(absl::FunctionRef<bool()> predicate, Duration timeout = kDefaultTimeout);
    void run_for(Duration duration);
    // Runs a Task or awaits a Future on `executor`. Returns nullopt and cancels it after `timeout`.
    template <typename Awaitable>
    std::optional<AwaitedValue<Awaitable>> try_run_task(Executor& executor, Awaitable awaitable, Duration timeout) {
        std::optional<AwaitedValue<Awaitable>> result;
        TaskScope scope(executor);
        scope.spawn(forward_result(std::move(awaitable), [&](auto value) { result.emplace(std::move(value)); }));
        run_until([&] { return result.has_value(); }, timeout);
        return result;
    }
    // Throws after `timeout`, which fails the current test.
    template <typename Awaitable>
    AwaitedValue<Awaitable> run_task(Executor& executor, Awaitable awaitable, Duration timeout = kDefaultTimeout) {
        auto result = try_run_task(executor, std::move(awaitable), timeout);
        if (!result) throw std::runtime_error(fmt::format("no result within timeout={} ms", timeout / 1ms));
        return std::move(*result);
    }
    template <typename Awaitable>
    AwaitedValue<Awaitable> run_task(Awaitable awaitable, Duration timeout = kDefaultTimeout) {
        return run_task(get_executor(), std::move(awaitable), timeout);
    }

    static constexpr Duration kDefaultTimeout = 60s;

private:
    friend class SimulatedProcess;

    Scheduler scheduler_;
    NetworkFabric network_{scheduler_};
    SimulatedBucket bucket_{scheduler_};
    std::deque<SimulatedDevice> devices_;
    std::deque<SimulatedDirectory> directories_;
    std::deque<SimulatedProcess> processes_;
};

}  // namespace vdarray
