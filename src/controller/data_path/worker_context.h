#pragma once

#include "common/thread_layout.h"
#include "controller/data_path/scheduler/delay_controller.h"
#include "controller/volume_service.h"
#include "log/takeover.h"
#include "store/collection_budget.h"
#include "store/store.h"

namespace vdarray {

// What workers need from the control thread. Called on that thread.
class ControlPlane {
public:
    virtual ~ControlPlane() = default;
    virtual Task<Result<CatalogSnapshot>> read_catalog() = 0;
    virtual Task<Result<CatalogSnapshot>> read_committed_catalog() = 0;
    virtual Task<Result<CatalogSnapshot>> update_catalog(CatalogUpdate update) = 0;
    virtual uint64_t get_allocated_size(ShardId shard, VolumeId volume) const = 0;
    virtual Task<RestartVerdict> check_restart(RestartQuery query) = 0;
    virtual void on_session_failure(Epoch view) = 0;
    virtual void on_view_superseded(Epoch view) = 0;
};

class KeyRing;
class LogStream;
class Worker;

// Shared by the threads of a controller, and constant once they run.
struct WorkerContext {
    const Config& config;
    ControllerIdentity controller;
    TaskScope& control_tasks;
    const KeyRing& data_keys;
    ControlPlane* control_plane = nullptr;
    std::shared_ptr<DelayController::Reports> delay_reports =
        std::make_shared<DelayController::Reports>(config.controller.worker_count);
    std::shared_ptr<CollectionBudget> collection_budget = std::make_shared<CollectionBudget>();
    std::vector<Worker*> workers;
    std::vector<BackgroundThread> background_threads;
    std::vector<BackgroundThread> bulk_read_threads;
    std::vector<Frontend*> frontends;
    std::vector<LogStream*> log_streams;  // By set of workers. Empty without append threads.

    size_t get_worker_set_count() const { return ThreadLayout(config.controller).get_set_count(); }
    size_t get_worker_set_size() const { return ThreadLayout(config.controller).get_workers_per_set(); }
    size_t get_worker_set(size_t worker_index) const { return worker_index / get_worker_set_size(); }
    LogStream* find_log_stream(size_t worker_index) const {
        return log_streams.empty() ? nullptr : log_streams[get_worker_set(worker_index) % log_streams.size()];
    }
    size_t get_initial_home(ShardId shard) const { return get_default_home(shard, config.get_drive_group_count()); }
    // A worker gets shards of as few drive groups as possible, because it sends a batch to each of them.
    size_t get_default_home(ShardId shard, size_t drive_group_count) const {
        const size_t owned_drive_group_count =
            count_drive_groups_per_controller(drive_group_count, /*has_shared_log_streams=*/false);
        const size_t set_size = get_worker_set_size();
        const size_t first_worker = get_shard_drive_group(shard, owned_drive_group_count) % set_size;
        const size_t worker_count = divide_rounding_up(set_size - first_worker, owned_drive_group_count);
        const size_t round_robin_index = shard / (kControllerCount * owned_drive_group_count) % worker_count;
        return shard % get_worker_set_count() * set_size + first_worker + round_robin_index * owned_drive_group_count;
    }
};

}  // namespace vdarray
