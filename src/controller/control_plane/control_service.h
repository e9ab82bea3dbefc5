// The control thread's answers to the workers, the other controller and the administrator.
#pragma once

#include "controller/control_plane/controller_node.h"
#include "controller/control_plane/coordinator.h"
#include "controller/control_plane/event_exchange.h"
#include "controller/control_plane/fill_rate_meter.h"
#include "controller/control_plane/traffic_collector.h"

namespace vdarray {

class ControlService final : public ControlPlane, PeerLink::Listener {
public:
    explicit ControlService(const ControlComponents::Options& options);

    Task<Result<CatalogSnapshot>> read_catalog() override { return components_.catalog.read(); }
    Task<Result<CatalogSnapshot>> read_committed_catalog() override { return components_.catalog.read_committed(); }
    Task<Result<CatalogSnapshot>> update_catalog(CatalogUpdate update) override {
        return components_.catalog.update(std::move(update));
    }
    uint64_t get_allocated_size(ShardId shard, VolumeId volume) const override {
        return components_.collector.get_volume_usage(shard, volume).block_count * kBlockSize;
    }
    Task<RestartVerdict> check_restart(RestartQuery query) override {
        return components_.restarts.check_restart(query);
    }
    void on_session_failure(Epoch view) override { coordinator_.on_session_failure(view); }
    void on_view_superseded(Epoch view) override { coordinator_.on_view_superseded(view); }

    // See ControllerNode.
    const Runtime& get_runtime() const { return runtime_; }
    EventExchange& get_event_exchange() { return event_exchange_; }
    TrafficCollector& get_traffic() { return traffic_; }
    Task<ArrayStatus> get_status();
    const CatalogSnapshot& get_cached_catalog() const { return components_.catalog.get_snapshot(); }
    Task<CatalogSnapshot> wait_for_newer_catalog(uint64_t version);
    Task<> wait_until_catalog_is_applied(uint64_t version) {
        return coordinator_.wait_until_catalog_is_applied(version);
    }
    auto is_volume_blank(Volume volume, uint64_t catalog_version, uint64_t offset) const {
        return components_.workers.is_volume_blank(std::move(volume), catalog_version, offset);
    }
    auto list_damaged_snapshots(ShardId shard, uint64_t catalog_version) const {
        return components_.workers.list_damaged_snapshots(shard, catalog_version);
    }
    auto get_snapshot_usage(ShardId shard) const { return components_.workers.get_snapshot_usage(shard); }
    Task<Result<size_t>> expand_array(std::vector<DriveNodeConfig> drives) {
        return components_.registry.expand_array(std::move(drives));
    }
    Status set_draining(bool is_draining) { return coordinator_.set_draining(is_draining); }
    void force_takeover(const ForceTakeover& command);
    Task<uint64_t> start_verification(bool is_quick);
    Task<Status> rotate_key(bool is_forced);

private:
    void on_peer_connect() override { components_.peer.send(coordinator_.get_state()); }
    void on_peer_disconnect() override { coordinator_.on_peer_disconnect(); }
    void on_peer_message(Channel& channel, const Message& message) override;
    void on_drive_message(Channel& channel, const Message& message) override;
    void receive_force_takeover(Channel& channel, const Message& message);
    void receive_peer_state(Channel& channel, const Message& message);
    template <typename Request>
    void serve_request(Channel& channel, const Message& message);
    Task<Result<ControllerReport>> serve(GetReport request);
    Task<Result<EmptyReply>> serve(AcquireShard request);
    Task<Result<EmptyReply>> serve(ReleaseShard request);
    Task<Result<MarkerRequest::Reply>> serve(MarkerRequest request);
    auto serve(RelayObjectRequest request) { return components_.catalog_store.serve(std::move(request)); }
    auto serve(GetLogProgress request) { return components_.restarts.serve(request); }
    auto serve(GetPendingEvents request) { return event_exchange_.serve(request); }
    auto serve(GetVolumeReport request) { return traffic_.serve(request); }
    auto serve(GetTrafficHistory request) { return traffic_.serve(request); }
    auto serve(auto catalog_request) { return components_.catalog.serve(std::move(catalog_request)); }
    Status check_shard_command(Epoch view, ShardId shard) const;

    void force_local_takeovers(const ForceTakeover& command);
    void apply_catalog(const Catalog& catalog);
    Task<> run_fill_measurement();
    Task<> run_balancing();

    Runtime runtime_;
    const Config& config_;
    ControllerIndex index_;
    std::function<void(Status)> on_fatal_error_;
    ControlComponents components_;
    FillRateMeter fill_rates_{runtime_.executor};
    Instant reported_force_deadline_;     // Of the last forced takeover that the peer knows of.
    bool may_drop_later_writes_ = false;  // Of the last forced takeover.
    std::vector<ArrayId> running_source_ids_;
    EventExchange event_exchange_{components_.peer};
    Coordinator coordinator_;
    TrafficCollector traffic_;
    TaskScope peer_requests_;
    TaskScope tasks_;
};

}  // namespace vdarray
