// Export names, and the catalog rules for using an export.
#pragma once

#include <optional>

#include "controller/volume_service.h"

namespace vdarray::nbd {

constexpr size_t kMaxClientIdLength = 64;
constexpr size_t kMaxClientsPerVolume = 32;

// Opening a generation fences the connections that the same client opened with a lower one.
struct ClientGeneration {
    std::string client_id;
    uint64_t generation = 0;
};

// `VOLUME` or `VOLUME@SNAPSHOT`, optionally with a query of `id=N`, `client=ID&generation=N`, or both.
struct ExportName {
    std::string volume_name;
    std::optional<VolumeId> volume_id;  // For a snapshot, its generation.
    std::optional<ClientGeneration> client;
};

Result<ExportName> parse_export_name(std::string_view text);

// Fails if the volume or snapshot is hidden from `host`, or has another id than `name.volume_id`.
Result<Volume> find_exported_volume(const Catalog& catalog, const ExportName& name, const HostIdentity& host);

// Absent for base:allocation. Otherwise the snapshot whose differences from the export it reports.
using MetaContext = std::optional<VolumeDataset>;

// A connection of an exclusive host. See writer_fence.h.
struct ExclusiveWriter {
    uint64_t association = 0;
    uint64_t previous_association = 0;  // The entry of Host::nbd_writers that its handshake read.
    bool has_written = false;
};

// The outcome of a negotiation.
struct Export {
    VolumeId volume = 0;
    VolumeDataset dataset;
    VolumeId attachment_id = 0;
    ShardId shard = 0;
    uint64_t size_bytes = 0;
    uint64_t catalog_version = 0;  // Older catalogs say nothing about this export.
    HostIdentity host;
    HostSecretId secret_id = 0;        // The one that the client has proved.
    HostSecretId first_secret_id = 0;  // If it has proved none, the oldest one of its host in `catalog_version`.
    std::optional<ClientGeneration> client;
    bool has_structured_replies = false;
    std::vector<MetaContext> contexts;                // Their ids are consecutive from kFirstContextId.
    std::optional<ExclusiveWriter> exclusive_writer;  // Set if the host is exclusive, except for a snapshot.
    ControllerIndex controller = 0;
    std::string session_key;
    std::optional<NbdSession> session;  // The stored session that counts this connection.
};

bool is_host_exclusive(const HostAccess& access);
// Fails if the volume is gone, rolled back or hidden from the host, if the host's multi-conn setting has changed, or if
// the client has opened a higher generation.
Status check_export(const Catalog& catalog, const Export& target);
// For an export with a client. Leaves `catalog` unchanged if it fails.
Status record_generation(Catalog& catalog, const Export& target);
bool is_generation_recorded(const Catalog& catalog, const Export& target);
WriterIdentity make_writer_identity(const Export& target);

// `update` must leave the catalog unchanged if it fails.
Task<Status> commit_client_update(VolumeService& service, CatalogUpdate update);
constexpr Duration kUpdateRetryInterval = 100ms;

}  // namespace vdarray::nbd
