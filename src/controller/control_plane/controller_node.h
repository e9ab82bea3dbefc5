// One controller process.
#pragma once

#include <set>

#include "controller/array_status.h"
#include "controller/peer_messages.h"
#include "controller/volume_service.h"

namespace vdarray {

using KeyFileReader = std::function<Task<Result<KeyList>>()>;

// `config` and the runtimes outlive the node.
struct ControllerOptions {
    const Config& config;
    ControllerIndex index = 0;
    Runtime control;
    std::vector<Runtime> workers;
    std::vector<Runtime> append_threads;  // Equally many for each set of workers, or none.
    std::vector<Runtime> background_threads;
    std::vector<Runtime> bulk_read_threads;
    std::vector<FrontendFactory> frontends;
    // Called on any of the node's threads if it cannot continue, for example because a client port is in use.
    std::function<void(Status)> on_fatal_error;
    KeyFileReader read_key_file;  // Called on the control thread, unless config.encryption.keys is empty.
};

class EventExchange;
class TrafficCollector;

// The methods run on the control thread. Each task ends within a bounded time.
class ControllerNode {
public:
    virtual ~ControllerNode() = default;

    // That of the control thread. Its object store changes only the array's own bucket.
    virtual const Runtime& get_runtime() const = 0;
    virtual EventExchange& get_event_exchange() = 0;
    virtual const KeyRing& get_data_keys() const = 0;  // Any thread may call it.
    virtual TrafficCollector& get_traffic() = 0;
    virtual Task<ArrayStatus> get_status() = 0;
    // The last one received, or null.
    virtual const CatalogSnapshot& get_cached_catalog() const = 0;
    // See VolumeService. An update that fails with kUnavailable may have been applied.
    virtual Task<Result<CatalogSnapshot>> read_catalog() = 0;
    virtual Task<Result<CatalogSnapshot>> update_catalog(CatalogUpdate update) = 0;
    // Succeeds once no request that the cached catalog forbids can read or change a volume of `shards`.
    virtual Task<Status> enforce_catalog(std::set<ShardId> shards) = 0;
    // Succeeds once every owner and every client connection, on both controllers, follows the cached catalog.
    virtual Task<Status> enforce_catalog_on_controllers() = 0;
    // Returns the cached catalog once its version exceeds `version`, or after array.heartbeat_interval.
    virtual Task<CatalogSnapshot> wait_for_newer_catalog(uint64_t version) = 0;
    // Asks the owner of `shard`. Omits the snapshots without exclusive bytes.
    virtual Task<Result<std::vector<SnapshotUsage>>> get_snapshot_usage(ShardId shard) = 0;
    // Asks the owner of `shard`. Ascending. Requires kSecondFeatureVersion.
    virtual Task<Result<std::vector<VolumeDataset>>> list_damaged_snapshots(ShardId shard,
                                                                            uint64_t catalog_version) = 0;
    // True if `volume` has no data from `offset` on, counting every write that was acknowledged before the call.
    virtual Task<Result<bool>> is_volume_blank(Volume volume, uint64_t catalog_version, uint64_t offset) = 0;
    // `drives` lists the array's drives and then new ones, which must be running. Returns the number added.
    virtual Task<Result<size_t>> expand_array(std::vector<DriveNodeConfig> drives) = 0;
    // Starts moving this controller's shards to its peer, or cancels that. Its state becomes kDrained when it owns
    // nothing; it still forwards its clients' requests. Refused unless the peer is up. A restart also cancels it.
    virtual Status set_draining(bool is_draining) = 0;
    // Has every responding drive verify its strips. Returns the id under which the status shows their progress.
    virtual Task<uint64_t> start_verification(bool is_quick) = 0;
    // Lets the takeovers that are waiting for all 7 slots proceed with 5 restarted members. If one of those has an old
    // log device, acknowledged writes can be lost.
    virtual void force_takeover(const ForceTakeover& command) = 0;
    void force_takeover() { force_takeover(ForceTakeover{}); }
    // See KeyManager::adopt_newest_key.
    virtual Task<Status> rotate_key(bool is_forced) = 0;
    virtual NodeDirectory& get_directory() = 0;
};

std::unique_ptr<ControllerNode> make_controller_node(ControllerOptions options);

}  // namespace vdarray
