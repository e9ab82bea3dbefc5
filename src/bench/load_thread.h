#pragma once

#include <future>

#include "bench/load_generator.h"
#include "bench/volume_connector.h"
#include "io/reactor_thread.h"

namespace vdarray {

struct PlannedVolume {
    VolumeDescription description;
    VolumeLayout layout;
};

// A LoadGenerator on a thread of its own. Methods are called from another thread, and do not block.
class LoadThread {
public:
    LoadThread(std::unique_ptr<ReactorThread> thread, const ConnectionOptions& connection, const ArrayPorts& ports);
    ~LoadThread() { thread_->stop(); }

    // Must succeed before any other call.
    std::future<Status> connect_volumes(std::vector<PlannedVolume> volumes, LoadGeneratorOptions options,
                                        bool should_check_history);
    void update_owners(std::vector<VolumeDescription> volumes);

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
    Task<Status> create_generator(std::vector<PlannedVolume> volumes, LoadGeneratorOptions options,
                                  bool should_check_history);

    const std::unique_ptr<ReactorThread> thread_;
    VolumeConnector connector_;
    std::optional<LoadGenerator> generator_;
    TaskScope scope_;
};

}  // namespace vdarray
