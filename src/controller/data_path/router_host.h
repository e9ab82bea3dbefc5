// The routers of the shards whose home is one worker. Passes each request to its shard's home.
#pragma once

#include "controller/data_path/shard_router.h"
#include "controller/data_path/worker_context.h"

namespace vdarray {

class RouterHost {
public:
    RouterHost(const Runtime& runtime, const WorkerContext& context, size_t worker_index,
               ShardRouter::Listener& listener);

    // As in VolumeService.
    void submit(IoRequest request, Callback<IoResult> on_complete);
    void cancel_requests(ShardId shard, ConnectionId connection);
    void exempt_waiting_requests(ShardId shard, VolumeId volume);
    void finish_proof(const ProofRequest& request, bool is_proven);
    // Discards every request. Must be called on all workers.
    void reset();
    // Also removes revoked requests from behind the limits.
    void set_volume_limits(const Catalog& catalog);
    auto count_throttled_requests() const { return scheduler_.count_throttled_requests(); }

    // Only on the shard's home.
    ShardRouter& get_router(ShardId shard);
    size_t get_home(ShardId shard) const { return homes_[shard]; }
    void set_home(ShardId shard, size_t worker_index) { homes_[shard] = worker_index; }
    // Makes `target` the shard's home. The router continues there, with its requests.
    void transfer_router(ShardId shard, RouterHost& target);
    // Calls `function` with the Worker that is the shard's home, on that worker's thread.
    template <typename Function>
    void run_on_home(ShardId shard, Function function);

private:
    RouterHost& get_host(size_t worker_index) const;
    // Returns a callback for any thread, which runs `callback` on this one unless this object has been reset.
    Callback<IoResult> make_remote_callback(Callback<IoResult> callback);

    Runtime runtime_;
    const WorkerContext& context_;
    const size_t worker_index_;
    ShardRouter::Listener& listener_;
    std::array<uint8_t, kMaxShardCount> homes_;  // May name an earlier home, which knows the next one.
    uint64_t reset_count_ = 0;                   // Equal on all workers whenever the ports are open.
    absl::flat_hash_map<uint64_t, Callback<IoResult>> remote_callbacks_;  // Of requests passed to other workers.
    uint64_t next_remote_callback_id_ = 0;
    std::array<std::unique_ptr<ShardRouter>, kMaxShardCount> routers_;
    std::array<uint64_t, kMaxShardCount> submission_counts_{};  // See SubmissionOrder.
    RequestScheduler scheduler_;
    std::map<ShardId, absl::flat_hash_set<ConnectionId>> closed_connections_;  // Their requests are not yet cancelled.
    Timer cancellation_timer_{runtime_.executor};
};

template <typename Function>
void RouterHost::run_on_home(ShardId shard, Function function) {
    if (homes_[shard] == worker_index_) return function(*context_.workers[worker_index_]);
    RouterHost& home = get_host(homes_[shard]);
    home.runtime_.executor.post(
        [&home, shard, function = std::move(function)]() mutable { home.run_on_home(shard, std::move(function)); });
}

}  // namespace vdarray
