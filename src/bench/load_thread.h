#pragma once

#include <future>

#include "bench/load_generator.h"
#include "bench/volume_connector.h"
#include "io/reactor_thread.h"

namespace vdarray {

// A LoadGenerator on a thread of its own. Methods are called from another thread, and do not block.
class LoadThread {
public:
    // `volumes` are in ascending order of index. `client_suffix` is appended to the host NQN and to the NBD client id.
    // Threads that write to the same volume need different ones, or else the array takes each switch for a failover.
    LoadThread(std::unique_ptr<ReactorThread> thread, std::vector<LoadVolume> volumes,
               const LoadGeneratorOptions& options, std::string client_suffix);
    ~LoadThread() { thread_->stop(); }

    const std::vector<LoadVolume>& get_volumes() const { return volumes_; }

    // Must succeed before the generator runs a task. Keeps the connections if they are open and the arguments are those
    // of the previous call. `descriptions` is the benchmark's list of volumes.
    std::future<Status> connect_volumes(std::vector<VolumeDescription> descriptions, ConnectionOptions options,
                                        ArrayPorts ports);
    void update_owners(std::vector<VolumeDescription> descriptions);

    // Runs the task that `make_task` returns for the generator.
    template <typename Function>
    auto start_generator_task(Function make_task) {
        return start_task([this, make_task] { return std::invoke(make_task, *generator_); });
    }
    template <typename Function>
    auto call_generator(Function function) {
        std::packaged_task<std::invoke_result_t<Function, LoadGenerator&>()> task(
            [this, function] { return std::invoke(function, *generator_); });
        auto result = task.get_future();
        thread_->get_reactor().post(std::move(task));
        return result;
    }

private:
    template <typename Function, typename Value = typename std::invoke_result_t<Function>::Value>
    std::future<Value> start_task(Function make_task) {
        const auto promise = std::make_shared<std::promise<Value>>();
        thread_->get_reactor().post([this, promise, make_task = std::move(make_task)] {
            scope_.spawn(forward_result(make_task(), [promise](Value value) { promise->set_value(std::move(value)); }));
        });
        return promise->get_future();
    }
    Task<Status> open_clients(std::vector<VolumeDescription> descriptions, ConnectionOptions options, ArrayPorts ports);

    const std::unique_ptr<ReactorThread> thread_;
    const std::vector<LoadVolume> volumes_;
    const std::string client_suffix_;
    std::vector<VolumeDescription> connected_descriptions_;
    ConnectionOptions connection_options_;
    std::optional<VolumeConnector> connector_;
    std::optional<LoadGenerator> generator_;
    TaskScope scope_;
};

}  // namespace vdarray
