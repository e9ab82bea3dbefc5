// The boundary between a controller and its client protocols.
#pragma once

#include <functional>
#include <memory>

#include "catalog/catalog.h"
#include "controller/close_monitor.h"
#include "controller/host_path.h"
#include "format/versions.h"
#include "io/runtime.h"

namespace vdarray {

enum class IoOperation : uint8_t {
    kRead,
    kWrite,
    kZeroRange,
    kGetAllocation,
    // Completes once the shard's owner enforces the grants and reservations of IoRequest::catalog_version, and every
    // write that it admitted under an older catalog has committed.
    kEnforceCatalog,
    kDropVolume,  // IoRequest::volume is the id of a family.
    kGetChanges,
    // The rest are not scheduled. See data_path/snapshot_requests.h.
    kGetSnapshotUsage,
    kPrepareMarker,
    kOrderMarker,
    kReleaseMarker,
    kListDamagedSnapshots,  // From kSecondFeatureVersion.
};

// Keeps a write that a host abandoned on one path from landing after its later writes on another.
struct WriterIdentity {
    uint64_t host = 0;            // Hash of the host NQN or NBD client id. 0: anonymous, never held.
    uint64_t association = 0;     // Unique per NVMe association, exclusive NBD connection or NBD client generation.
    uint64_t proof_id = 0;        // Set by the router. See IoStatus::kNeedsProof.
    bool is_multipath = false;    // The host sends its requests to whichever controller owns the shard.
    uint64_t exclusive_host = 0;  // Hash of the name of an exclusive NBD host, or 0. Equals `host` without a client id.

    VDARRAY_FIELDS(host, association, proof_id, is_multipath, exclusive_host)
};

using ConnectionId = uint64_t;  // Unique within a controller, and kept when the connection moves between workers.

// The sequential stream to which the scheduler has assigned a request.
struct RequestStream {
    uint16_t id = 0;      // 0 if the request continues no stream.
    bool is_log = false;  // Its writes rewrite the end of their predecessors.
};

// The volume, WriterIdentity::host and WriterIdentity::association.
using WriterKey = std::tuple<VolumeId, uint64_t, uint64_t>;

struct ProofRequest {
    ShardId shard = 0;
    ConnectionId connection = 0;
    // The rest belongs to the VolumeService.
    WriterKey writer;
    uint64_t token = 0;
    uint64_t number = 0;
};

// Outlives the requests that refer to it.
class WriterProver {
public:
    virtual ~WriterProver() = default;
    // Obtains proof, begun after this call, that the host still uses the association of `request.connection`. Later
    // calls VolumeService::finish_proof, also if that connection has closed. May be called on any worker.
    virtual void request_proof(const ProofRequest& request) = 0;
};

// See data_path/reorder_buffer.h.
struct SubmissionOrder {
    uint64_t number = 0;  // Counts a worker's client mutations of one shard from 1. 0: any other request.
    uint32_t worker_index = 0;
};

// The frontend has checked that the range is non-empty, sector-aligned and inside the volume, and that a read or write
// is at most kMaxTransferSize. A completed write is durable, so flush and FUA need no request.
struct IoRequest {
    IoOperation operation = IoOperation::kRead;
    ShardId shard = 0;
    VolumeId volume = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
    WriterIdentity writer;
    Buffer data;  // For kWrite. The write buffer retains it, so a frontend must not pass a slice of a larger one.
    ConnectionId connection = 0;
    VolumeDataset dataset;         // Branch 0 stands for the first branch of `volume`.
    VolumeDataset base_dataset;    // For kGetChanges: a snapshot.
    uint8_t pause_timeout_ms = 0;  // For kOrderMarker.
    // `volume` is visible to `host` in this version of the catalog. An owner with a later version checks again.
    HostKey host;
    uint64_t catalog_version = 0;
    RegistrantId registrant = 0;
    std::optional<Instant> limit_deadline;        // From then on, the limit of its volume does not delay it.
    std::shared_ptr<CloseMonitor> close_monitor;  // If set, a piece starts only while its state is kOpen.
    WriterProver* prover = nullptr;               // Required for a mutation whose `writer` has a host.
    SubmissionOrder submission;                   // Set by the VolumeService.

    VolumeDataset get_dataset() const {
        return {dataset.branch == kNoBranch ? BranchId{volume} : dataset.branch, dataset.generation};
    }
    VDARRAY_FIELDS(operation, shard, volume, offset, length, writer, dataset, base_dataset, pause_timeout_ms, host,
                   catalog_version, registrant)
};

inline WriterKey get_writer_key(const IoRequest& request) {
    return {request.volume, request.writer.host, request.writer.association};
}

// Returns the number of bytes that the request or its result carries.
inline uint64_t get_data_size(const IoRequest& request) {
    return request.operation == IoOperation::kRead || request.operation == IoOperation::kWrite ? request.length : 0;
}

enum class IoStatus : uint8_t {
    kOk,
    kNoSpace,
    kNoVolume,  // It was deleted, or is no longer visible to the host.
    kDataLoss,
    // Only from an owner to a router. The write came from an association other than the one last recorded for its host
    // and volume. The router sends it again with IoResult::proof_id, after a proof that began after this result. This
    // can repeat. If `proof_id` is 0, the write only followed a refused one, and needs no proof of its own.
    kNeedsProof,
    kCancelled,  // By VolumeService::cancel_requests, or for lack of a proof. A multipath host sends it again.
    kDeferred,   // Only from an owner to a router, which keeps the piece for the next epoch.
    // Only from an owner to a router, which confirms that the piece's connection is still open, or cancels the piece.
    kNeedsConfirmation,
    kReservationConflict,
    kPreempted,  // The host of a mutation was preempted after IoRequest::catalog_version, and has regained access
                 // since.
};

// Tells whether the results of two adjacent reads can be joined. See data_path/split_read.h.
struct ReadVersion {
    Sequence included_sequence = 0;  // The data includes every record up to this one.
    // The data includes no later atomic record that crosses that end of the range.
    Sequence start_crossing_sequence = 0;
    Sequence end_crossing_sequence = 0;

    VDARRAY_FIELDS(included_sequence, start_crossing_sequence, end_crossing_sequence)
};

struct IoResult {
    IoStatus status = IoStatus::kOk;
    uint64_t proof_id = 0;
    // A non-empty prefix of the range, for kGetAllocation. For kGetChanges, `is_allocated` means that it may differ.
    std::vector<AllocationExtent> extents;
    Buffer data;                        // For kRead.
    ReadVersion version;                // For a piece of a kRead.
    uint8_t backpressure = 0;           // For a piece of a mutation: that of the shard, in units of 1 / UINT8_MAX.
    uint8_t bulk_backpressure = 0;      // Likewise, the one that keeps bulk writes out of the reserved log space.
    bool is_backlogged = false;         // Its flow was, when its last piece started.
    std::vector<Buffer> data_pieces;    // Replaces `data` for a kRead that was split, so that no copy joins the pieces.
    uint64_t refusal_number = 0;        // For kNeedsProof. See data_path/refusal_table.h.
    uint64_t local_mutation_count = 0;  // For a piece of a mutation. See data_path/local_mutation_counter.h.

    // Returns the consecutive parts of a kRead's data.
    std::span<Buffer> get_read_data() { return data_pieces.empty() ? std::span(&data, 1) : std::span(data_pieces); }
    VDARRAY_FIELDS(status, proof_id, extents, version, backpressure, bulk_backpressure, refusal_number,
                   local_mutation_count)
};

using CatalogSnapshot = std::shared_ptr<const Catalog>;
// Edits a copy of the catalog. Called again on a newer copy if another update came first, possibly on another thread.
using CatalogUpdate = std::function<Status(Catalog&)>;

// Deletion of a volume is refused while it has one of these. Any thread may release it.
using Attachment = std::shared_ptr<const void>;

// One worker's entry point to the array.
class VolumeService {
public:
    virtual ~VolumeService() = default;

    // Accepts a request for any shard. Requests wait through takeovers and quorum loss. `on_complete` runs later on
    // this worker, or is destroyed uncalled after Frontend::reset_clients. The overlapping mutations of a connection
    // take effect in the order of their submission.
    virtual void submit(IoRequest request, Callback<IoResult> on_complete) = 0;
    // Cancels the pieces that the shard's owner has not admitted yet.
    virtual void cancel_requests(ShardId shard, ConnectionId connection) = 0;
    // Lets the NVMe requests that now wait for the limit of `volume` pass it. They are charged afterwards.
    virtual void exempt_waiting_requests(ShardId shard, VolumeId volume) = 0;
    // Answers WriterProver::request_proof. Unless `is_proven`, the connection's writes that wait for it are cancelled.
    // Must not be called from a callback of `submit`.
    virtual void finish_proof(const ProofRequest& request, bool is_proven) = 0;

    // Includes every update completed before the call. Gives kUnavailable if the catalog cannot be confirmed.
    virtual Task<Result<CatalogSnapshot>> read_catalog() = 0;
    // Unlike read_catalog, it does not wait for the update in progress, so one that has failed can apply afterwards.
    virtual Task<Result<CatalogSnapshot>> read_committed_catalog() = 0;
    virtual Task<Result<CatalogSnapshot>> update_catalog(CatalogUpdate update) = 0;
    // The newest catalog that this worker has received. Not null while the ports are open.
    virtual const CatalogSnapshot& get_cached_catalog() const = 0;
    // A controller closes all its client connections before it joins a view that its peer leads.
    virtual Epoch get_view() const = 0;

    // Requests submitted on this worker avoid a transfer between threads. It changes when load is balanced.
    virtual size_t get_home_worker(ShardId shard) const = 0;
    // True if this controller owns the shard, so that requests are not forwarded.
    virtual bool is_shard_local(ShardId shard) const = 0;
    virtual Attachment attach_volume(VolumeId volume) = 0;
    // In bytes, from the last report of the shard's owner. 0 while it has none.
    virtual Task<uint64_t> get_allocated_size(ShardId shard, VolumeId volume) = 0;
};

// One protocol on all workers. Each method is called on every worker, with that worker's index. Client connections must
// call Connection::enable_output_gate.
class Frontend {
public:
    virtual ~Frontend() = default;

    // Starts listening. Called at first, and after each reset_clients has returned on all workers.
    virtual Status open_ports(size_t worker_index) = 0;
    // Closes the listeners, and every connection that was accepted before, including one that is moving between
    // workers. Nothing that those clients sent may be submitted afterwards.
    virtual void reset_clients(size_t worker_index) = 0;
    // The cached catalog or the result of is_shard_local has changed.
    virtual void on_topology_change(size_t worker_index) = 0;
    // Null if the worker has none.
    virtual HostPathList get_host_paths(size_t /*worker_index*/) { return nullptr; }
};

class KeyRing;
class TrafficMeter;

struct FrontendWorker {
    Runtime runtime;
    VolumeService& service;
    TrafficMeter& traffic_meter;
};

// The references outlive the frontend.
struct FrontendOptions {
    const Config& config;
    ControllerIndex controller = 0;
    const KeyRing& data_keys;
    std::vector<FrontendWorker> workers;
};

using FrontendFactory = std::function<std::unique_ptr<Frontend>(const FrontendOptions&)>;

}  // namespace vdarray
