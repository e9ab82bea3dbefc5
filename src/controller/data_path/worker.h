// One worker thread of a controller: connects the frontends, the routers, the shards and the peer's worker.
#pragma once

#include <bitset>

#include "controller/data_path/bulk_pacer.h"
#include "controller/data_path/shard_host.h"
#include "controller/data_path/shard_router.h"
#include "controller/data_path/suspension_gate.h"
#include "controller/data_path/traffic_meter.h"
#include "controller/data_path/volume_limiter.h"
#include "controller/peer_link.h"
#include "controller/peer_messages.h"

namespace vdarray {

// What workers need from the control thread. Called on that thread.
class ControlPlane {
public:
    virtual ~ControlPlane() = default;
    virtual Task<Result<CatalogSnapshot>> read_catalog() = 0;
    virtual Task<Result<CatalogSnapshot>> update_catalog(CatalogUpdate update) = 0;
    virtual uint64_t get_allocated_size(ShardId shard, VolumeId volume) const = 0;
    virtual void on_session_failure(Epoch view) = 0;
    virtual void on_view_superseded(Epoch view) = 0;
};

struct WorkerReport {
    std::vector<ShardStatus> shards;
    std::vector<VolumeId> attached_volumes;
    TrafficMeter traffic;  // Since the previous report.
    bool is_linked_to_peer = false;
    std::vector<HostPathList> host_path_lists;
};

class Worker;

// Shared by the threads of a controller, and constant once they run.
struct WorkerContext {
    const Config& config;
    ControllerIdentity controller;
    TaskScope& control_tasks;
    ControlPlane* control_plane = nullptr;
    std::vector<Worker*> workers;
    std::vector<BackgroundThread> background_threads;
    std::vector<Frontend*> frontends;

    // With reserved workers, each controller's preferred shards have their own set of workers.
    size_t get_worker_set_count() const {
        return config.controller.reserve_failover_workers && config.controller.worker_count > 1 ? kControllerCount : 1;
    }
    size_t get_worker_set_size() const { return config.controller.worker_count / get_worker_set_count(); }
    size_t get_worker_set(size_t worker_index) const { return worker_index / get_worker_set_size(); }
    size_t get_initial_home(ShardId shard) const { return get_default_home(shard, config.get_group_count()); }
    // A worker gets shards of as few groups as possible, because it sends a batch to each of them.
    size_t get_default_home(ShardId shard, size_t group_count) const {
        const size_t set_size = get_worker_set_size();
        const size_t first_worker = get_shard_group(shard, group_count) % set_size;
        const size_t worker_count = divide_rounding_up(set_size - first_worker, group_count);
        const size_t round_robin_index = shard / (kControllerCount * group_count) % worker_count;
        return shard % get_worker_set_count() * set_size + first_worker + round_robin_index * group_count;
    }
};

class Worker final : public VolumeService, PeerLink::Listener, ShardHost::Listener, ShardRouter::Listener {
public:
    Worker(const Runtime& runtime, const WorkerContext& context, size_t index);

    void submit(IoRequest request, Callback<IoResult> on_complete) override;
    void cancel_requests(ShardId shard, ConnectionId connection) override;
    Task<Result<CatalogSnapshot>> read_catalog() override;
    Task<Result<CatalogSnapshot>> update_catalog(CatalogUpdate update) override;
    const CatalogSnapshot& get_cached_catalog() const override { return catalog_; }
    size_t get_home_worker(ShardId shard) const override { return homes_[shard]; }
    bool is_shard_local(ShardId shard) const override { return local_shards_[shard]; }
    Attachment attach_volume(VolumeId volume) override;
    Task<uint64_t> get_allocated_size(ShardId shard, VolumeId volume) override;

    // The control thread calls the rest through this scope and its executor.
    TaskScope& get_tasks() { return tasks_; }
    ShardHost& get_shards() { return shards_; }
    Status start() { return peer_.start(context_.controller.index, 1 + index_); }
    Status open_ports();
    // Closes all client connections and all shards, and discards every request.
    void reset();
    void set_catalog(CatalogSnapshot catalog);
    // Starts the session with the peer in `view`, or with the zero epoch, ends it.
    void set_session(Epoch view);
    void set_pool_space(const PoolSpace& pool);
    WorkerReport take_report();
    // Closes the shard, and makes `target` its home. The router continues there, with its open requests.
    void transfer_shard(ShardId shard, Worker& target);
    void set_home(ShardId shard, size_t worker_index) { homes_[shard] = worker_index; }

private:
    // A backlog of reads waits in the routers. If all were started, their state would leave the CPU's cache, and the
    // worker would be slowest when it is behind. See journal/read-path.md.
    static constexpr size_t kMaxReadsPerIteration = 16;

    void on_peer_connect() override {}
    void on_peer_disconnect() override;
    void on_peer_message(Channel& channel, const Message& message) override;
    void on_shard_open(ShardEpoch owner) override;
    void on_shard_close(ShardId shard) override { broadcast_locality(shard, false); }
    void on_view_superseded(Epoch view) override;
    void on_piece_result(const PieceId& id, IoResult result) override;
    void send_piece(Piece piece) override;
    Instant reserve_bulk_start_time(size_t piece_size) override { return bulk_pacer_.reserve_start_time(piece_size); }
    bool can_start_read() const override { return started_read_count_ < kMaxReadsPerIteration; }
    void on_request_complete(const IoRequest& request, Duration latency) override {
        traffic_.record_request(request, latency);
        bulk_pacer_.record_request(request);
    }

    void submit_to_home(IoRequest request, Callback<IoResult> on_complete);
    // Returns a callback for any thread, which runs `callback` on this one unless this worker has been reset.
    Callback<IoResult> make_remote_callback(Callback<IoResult> callback);
    // Calls `function` with the shard's home, on that worker's thread.
    template <typename Function>
    void run_on_home(ShardId shard, Function function);
    bool is_in_session(Epoch view) const;
    ShardRouter& get_router(ShardId shard);
    void count_started_read();
    void resume_requests();
    void deliver_to_owner(Piece piece);
    void receive_announcement(Channel& channel, const Message& message);
    void receive_piece(Channel& channel, const Message& message);
    void receive_result(Channel& channel, const Message& message);
    void broadcast_locality(ShardId shard, bool is_local);
    void notify_frontends();
    Task<bool> confirm_view() override;
    Task<Result<CatalogSnapshot>> cache_catalog(Task<Result<CatalogSnapshot>> source);

    Runtime runtime_;
    const WorkerContext& context_;
    size_t index_;
    CatalogSnapshot catalog_;
    std::bitset<kMaxShardCount> local_shards_;
    std::array<uint8_t, kMaxShardCount> homes_;  // May name an earlier home, which knows the next one.
    std::map<VolumeId, Attachment::weak_type> attachments_;
    TrafficMeter traffic_;
    uint64_t reset_count_ = 0;  // Equal on all workers whenever the ports are open.
    Epoch session_view_;
    absl::flat_hash_map<uint64_t, Callback<IoResult>> remote_callbacks_;  // Of requests passed to other workers.
    uint64_t next_remote_callback_id_ = 0;
    std::array<std::unique_ptr<ShardRouter>, kMaxShardCount> routers_;
    size_t started_read_count_ = 0;  // Reset in the iteration after it reaches the limit.
    ShardId next_resumed_shard_ = 0;

    BulkPacer bulk_pacer_;
    VolumeLimiter limiter_;
    ShardHost shards_;
    PeerLink peer_;
    SuspensionGate gate_;
    Timer read_timer_;
    Timer topology_timer_;
    TaskScope tasks_;
};

template <typename Function>
void Worker::run_on_home(ShardId shard, Function function) {
    if (homes_[shard] == index_) return function(*this);
    Worker& home = *context_.workers[homes_[shard]];
    home.get_tasks().get_executor().post(
        [&home, shard, function = std::move(function)]() mutable { home.run_on_home(shard, std::move(function)); });
}

}  // namespace vdarray
