// An in-memory array behind the VolumeService interface, for testing frontends.
#pragma once

#include <deque>

#include "controller/data_path/traffic_meter.h"
#include "controller/volume_service.h"

namespace vdarray {

class FakeVolumeService;

// Single-threaded: all workers are simulated, or share one thread.
class FakeArray {
public:
    struct Submission {
        size_t worker_index = 0;
        IoRequest request;
        Callback<IoResult> on_complete;
    };

    static constexpr uint32_t kShardCount = 4;

    explicit FakeArray(const std::vector<Runtime>& runtimes);
    ~FakeArray();

    // Creates the frontend and opens its ports.
    void start_frontend(const FrontendFactory& factory, const Config& config, ControllerIndex controller = 0);
    // Runs `function` on each worker, with its index.
    void post_to_workers(const std::function<void(Frontend&, size_t)>& function);
    void notify_topology_change();

    // Visible to read_catalog at once. Cached catalogs follow at notify_topology_change.
    Status edit_catalog(const CatalogUpdate& update);
    // Also notifies the workers.
    VolumeId add_volume(const std::string& name, uint64_t size_bytes, ShardId shard = 0);
    const Catalog& get_catalog() const { return *catalog_; }
    const CatalogSnapshot& get_snapshot() const { return catalog_; }

    // Executes the requests in `paused_submissions`, and stops pausing.
    void resume_requests();
    Buffer read_volume(VolumeId volume, uint64_t offset, size_t length) const;

    bool is_catalog_available = true;
    bool is_pausing_requests = false;
    bool is_requiring_proofs = false;
    IoStatus injected_status = IoStatus::kOk;
    Status injected_update_status;  // Of each update_catalog that changes the catalog.
    uint32_t local_shard_mask = 0b0101;
    size_t home_worker_offset = 0;
    std::deque<Submission> paused_submissions;
    std::vector<ConnectionId> cancelled_connections;  // Their requests run all the same, like those at an owner.
    std::vector<VolumeId> exempted_volumes;
    std::map<VolumeId, int> attachment_counts;
    Duration allocated_size_delay{};
    std::vector<size_t> request_counts;       // By worker.
    std::deque<TrafficMeter> traffic_meters;  // By worker.
    size_t failed_update_count = 0;           // Of those that the frontends passed to update_catalog.

private:
    friend class FakeVolumeService;
    using SectorKey = std::pair<VolumeId, uint64_t>;  // The second member is a byte offset.

    void execute_submission(Submission submission);
    IoResult execute_request(const IoRequest& request);
    bool needs_proof(const IoRequest& request) const;
    void finish_proof(const ProofRequest& proof, bool is_proven);
    std::vector<AllocationExtent> get_extents(const IoRequest& request) const;

    std::vector<Runtime> runtimes_;
    CatalogSnapshot catalog_;
    std::map<SectorKey, Buffer> sectors_;
    std::map<std::pair<VolumeId, uint64_t>, uint64_t> associations_;  // By volume and host.
    std::map<uint64_t, Submission> unproven_submissions_;             // By ProofRequest::number.
    uint64_t last_proof_number_ = 0;
    std::vector<std::unique_ptr<FakeVolumeService>> services_;
    std::unique_ptr<Frontend> frontend_;
};

}  // namespace vdarray
