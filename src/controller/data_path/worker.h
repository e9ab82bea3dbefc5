// One worker thread of a controller, as the frontends and the control thread see it.
#pragma once

#include <bitset>

#include "controller/data_path/piece_transport.h"
#include "controller/data_path/suspension_gate.h"
#include "controller/data_path/traffic_meter.h"
#include "controller/data_path/view_gate.h"
#include "controller/peer_messages.h"

namespace vdarray {

using AttachmentMap = std::map<VolumeId, Attachment::weak_type>;

struct WorkerReport {
    std::vector<ShardStatus> shards;
    std::shared_ptr<const AttachmentMap> attachments;  // Includes expired ones.
    bool is_linked_to_peer = false;
    std::vector<HostPathList> host_path_lists;
    std::vector<SlotMask> unreachable_slots;  // By drive group.
};

class Worker final : public VolumeService, ShardHost::Listener, ShardRouter::Listener {
public:
    Worker(const Runtime& runtime, const WorkerContext& context, size_t index);

    void submit(IoRequest request, Callback<IoResult> on_complete) override;
    void cancel_requests(ShardId shard, ConnectionId connection) override;
    void exempt_waiting_requests(ShardId shard, VolumeId volume) override {
        routers_.exempt_waiting_requests(shard, volume);
    }
    void finish_proof(const ProofRequest& request, bool is_proven) override {
        routers_.finish_proof(request, is_proven);
    }
    Task<Result<CatalogSnapshot>> read_catalog() override;
    Task<Result<CatalogSnapshot>> read_committed_catalog() override;
    Task<Result<CatalogSnapshot>> update_catalog(CatalogUpdate update) override;
    const CatalogSnapshot& get_cached_catalog() const override { return catalog_; }
    size_t get_home_worker(ShardId shard) const override { return routers_.get_home(shard); }
    bool is_shard_local(ShardId shard) const override { return local_shards_[shard]; }
    Attachment attach_volume(VolumeId volume) override;
    Task<uint64_t> get_allocated_size(ShardId shard, VolumeId volume) override;

    // The control thread calls the rest through this scope and its executor.
    TaskScope& get_tasks() { return tasks_; }
    ShardHost& get_shards() { return shards_; }
    RouterHost& get_routers() { return routers_; }
    PieceTransport& get_transport() { return transport_; }
    TrafficMeter& get_traffic_meter() { return traffic_meter_; }
    Status start() { return transport_.start(index_); }
    Status open_ports();
    // Closes all client connections and all shards, and discards every request.
    void reset();
    void set_catalog(CatalogSnapshot catalog);
    // Makes the client connections apply the cached catalog now, if they have yet to.
    void flush_frontend_notification();
    // Must precede the first request.
    void set_view(Epoch view);
    Epoch get_view() const override { return view_; }
    void set_session(Epoch view) { transport_.set_session(view); }
    void set_pool_space(const PoolSpace& pool);
    WorkerReport take_report();
    // Closes the shard, and makes `target` its home. The router continues there, with its open requests.
    void transfer_shard(ShardId shard, Worker& target);
    // The same for a shard of the other controller. Returns false if its open pieces are not answered in time.
    Task<bool> transfer_remote_shard(ShardId shard, Worker& target);
    void set_home(ShardId shard, size_t worker_index) { routers_.set_home(shard, worker_index); }

private:
    void on_shard_open(ShardEpoch owner) override;
    void on_shard_close(ShardId shard) override { broadcast_locality(shard, false); }
    void on_view_superseded(Epoch view) override;
    void on_piece_result(const PieceId& id, IoResult result) override { transport_.send_result(id, std::move(result)); }
    void send_piece(Piece piece) override { transport_.send_piece(std::move(piece)); }

    void broadcast_locality(ShardId shard, bool is_local);
    void schedule_frontend_notification();
    void notify_frontends();
    Task<bool> confirm_view() override;
    Task<Result<CatalogSnapshot>> cache_catalog(Task<Result<CatalogSnapshot>> source);

    Runtime runtime_;
    const WorkerContext& context_;
    size_t index_;
    CatalogSnapshot catalog_;
    std::bitset<kMaxShardCount> local_shards_;
    AttachmentMap attachments_;
    std::shared_ptr<const AttachmentMap> reported_attachments_;  // Cached, so that a report does not visit each volume.
    TrafficMeter traffic_meter_;

    RouterHost routers_;
    ShardHost shards_;
    PieceTransport transport_;
    SuspensionGate gate_;
    Epoch view_;
    std::optional<ViewGate> view_gate_;
    Timer topology_timer_;
    TaskScope tasks_;
};

}  // namespace vdarray
