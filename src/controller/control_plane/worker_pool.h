// The control thread's access to the workers. Each worker runs the calls in the order in which they were made.
#pragma once

#include "controller/data_path/snapshot_requests.h"
#include "controller/data_path/worker.h"

namespace vdarray {

class WorkerPool {
public:
    explicit WorkerPool(const WorkerContext& context) : context_(context) {}

    void post_to_all(const std::function<void(Worker&)>& function) const {
        for (Worker* worker : context_.workers) {
            worker->get_tasks().get_executor().post([worker, function] { function(*worker); });
        }
    }

    // Returns the result of `function` on each worker.
    template <typename Function>
    auto run_on_all(Function function) const {
        std::vector<Task<std::invoke_result_t<Function, Worker&>>> calls;
        calls.reserve(context_.workers.size());
        for (Worker* worker : context_.workers) {
            calls.push_back(
                run_on(worker->get_tasks().get_executor(), [worker, function] { return function(*worker); }));
        }
        return await_all(std::move(calls));
    }

    // Returns once every worker has run the earlier calls.
    Task<> synchronize() const {
        co_await run_on_all([](Worker&) { return Unit{}; });
    }

    Task<Status> run_snapshot_barrier(SnapshotBarrier barrier) const {
        Worker& worker = *context_.workers.front();
        return run_task_on(worker.get_tasks(), [&worker, barrier = std::move(barrier)] {
            return vdarray::run_snapshot_barrier(worker, barrier);
        });
    }

    Task<Result<std::vector<SnapshotUsage>>> get_snapshot_usage(ShardId shard) const {
        Worker& worker = *context_.workers.front();
        return run_task_on(worker.get_tasks(), [&worker, shard] { return fetch_snapshot_usage(worker, shard); });
    }

private:
    const WorkerContext& context_;
};

}  // namespace vdarray
