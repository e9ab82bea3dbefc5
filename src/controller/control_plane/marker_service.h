// The leader's side of the markers: makes every shard choose one instant, and collects their checkpoints of it.
#pragma once

#include "controller/control_plane/catalog_service.h"
#include "controller/marker_messages.h"

namespace vdarray {

// Passes `request` to the shards that this controller owns.
Task<MarkerRequest::Reply> serve_marker_request(const WorkerPool& workers, MarkerRequest request);

struct CollectedRestorePoint {
    RestorePointManifest manifest;  // Not uploaded yet.
    CatalogSnapshot catalog;        // That of the manifest, or its predecessor.
    Root catalog_root;              // The one at the instant, without its checkpoint.
    bool is_partial = false;        // For a hold. See HeldRoot.
};

// Exists during one view that this controller leads.
class MarkerService {
public:
    // The references outlive this object.
    struct Options {
        Runtime runtime;
        const Config& config;
        CatalogService& catalog;
        PeerLink& peer;
        const WorkerPool& workers;
        const ReplicaProgress& replica_progress;
    };

    explicit MarkerService(const Options& options);

    // Gives a report for each shard id. That of a shard without an owner is pending.
    Task<std::vector<MarkerReport>> query_shards(HoldId hold_id = kNoHold) const;
    // Orders new markers until every shard has its checkpoint at one of them. The shards retain that until the next
    // call with this `hold_id` or, after set_published_id, until a later one is published.
    Task<CollectedRestorePoint> collect_restore_point(HoldId hold_id);
    // Gives false if the bucket lacks a strip of the collected hold, or if a shard has changed owner.
    Task<bool> audit_hold(RestorePointKey key);
    void set_published_id(RestorePointId id) { published_id_ = id; }
    // `id` is that of the last published restore point, or empty. Its owners retain it until the next call.
    void set_pinned_id(RestorePointId id) { pinned_id_ = id; }

private:
    struct BarrierResult {
        std::optional<CollectedRestorePoint> point;  // Without the shards' roots. Absent after a failure.
        bool has_timed_out = false;                  // Every shard has ordered the marker, but too slowly.
    };

    Task<std::vector<MarkerReport>> send_request(MarkerRequest request) const;
    Task<BarrierResult> run_barrier(HoldId hold_id, Duration gate_timeout);
    // Gives false if the marker must be abandoned.
    Task<bool> complete_manifest(CollectedRestorePoint& point) const;
    // Repeats `request` until every shard is done, or one has failed.
    Task<std::optional<std::vector<MarkerReport>>> complete_step(MarkerRequest request) const;

    Options options_;
    const Epoch view_;
    uint64_t last_number_ = 0;  // Of a marker or an audit.
    RestorePointId published_id_;
    RestorePointId pinned_id_;
    bool is_barrier_running_ = false;  // A shard has one MarkerGate.
    Condition barrier_finished_;
    prometheus::Counter& abandoned_count_;
    TaskScope barriers_;  // A barrier outlasts its caller, so that every marker is released.
};

}  // namespace vdarray
