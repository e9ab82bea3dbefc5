// The parts of a controller's control thread that exist in every role.
#pragma once

#include "bucket/access_monitor.h"
#include "controller/control_plane/bucket_verifier.h"
#include "controller/control_plane/drive_registry.h"
#include "controller/control_plane/key_manager.h"
#include "controller/control_plane/log_mover.h"
#include "controller/control_plane/object_store_relay.h"
#include "controller/control_plane/restart_verifier.h"
#include "controller/control_plane/shard_placement.h"
#include "controller/control_plane/status_collector.h"

namespace vdarray {

struct ControlComponents {
    // The references outlive the components.
    struct Options {
        Runtime runtime;  // Protected by `bucket_guard`.
        const WorkerContext& context;
        AccessMonitor& bucket_access;
        BucketGuard& bucket_guard;
        ObjectStore& unprotected_store;
        KeyManager& keys;
        std::function<void(Status)> on_fatal_error;
    };

    // For `on_catalog`, see CatalogService.
    ControlComponents(const Options& options, PeerLink::Listener& listener, Callback<const Catalog&> on_catalog);

    const Runtime runtime;
    const Config& config;
    BucketGuard& bucket_guard;
    AccessMonitor& bucket_access;
    KeyManager& keys;
    WorkerPool workers;
    ShardPlacement placement;
    DriveWatcher drives;
    PeerLink peer;
    ObjectStoreRelay catalog_store;
    Takeover catalog_takeover;
    CatalogService catalog;
    DriveRegistry registry;
    LogMover log_mover;
    StatusCollector collector;
    ForkDetector fork_detector;
    BucketVerifier bucket_verifier;
    RestartVerifier restarts;
    ReplicaProgress replica_progress;
};

}  // namespace vdarray
