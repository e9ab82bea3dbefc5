// The control thread's access to the workers. Each worker runs the calls in the order in which they were made.
#pragma once

#include <set>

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

    std::span<const BackgroundThread> get_background_threads() const { return context_.background_threads; }

    Task<IoResult> submit(IoRequest request) const {
        Worker& worker = *context_.workers.front();
        return run_task_on(worker.get_tasks(), [&worker, request = std::move(request)] {
            const Promise<IoResult> promise;
            worker.submit(request, [promise](IoResult result) { promise.set_value(std::move(result)); });
            return promise.get_future();
        });
    }

    // See IoOperation::kEnforceCatalog.
    Task<> enforce_catalog(std::set<ShardId> shards, uint64_t catalog_version) const {
        std::vector<Task<IoResult>> requests;
        requests.reserve(shards.size());
        for (const ShardId shard : shards) {
            requests.push_back(submit(
                {.operation = IoOperation::kEnforceCatalog, .shard = shard, .catalog_version = catalog_version}));
        }
        co_await await_all(std::move(requests));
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

    Task<Result<std::vector<VolumeDataset>>> list_damaged_snapshots(ShardId shard, uint64_t catalog_version) const {
        Worker& worker = *context_.workers.front();
        return run_task_on(worker.get_tasks(), [&worker, shard, catalog_version] {
            return fetch_damaged_snapshots(worker, shard, catalog_version);
        });
    }

    Task<Result<bool>> is_volume_blank(Volume volume, uint64_t catalog_version, uint64_t offset) const {
        Worker& worker = *context_.workers.front();
        return run_task_on(worker.get_tasks(), [&worker, volume = std::move(volume), catalog_version, offset] {
            return check_volume_is_blank(worker, volume, catalog_version, offset);
        });
    }

private:
    const WorkerContext& context_;
};

}  // namespace vdarray
