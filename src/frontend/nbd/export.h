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

// `VOLUME` or `VOLUME@SNAPSHOT`, optionally followed by `?id=N`, `?client=ID&generation=N` or both, joined by `&`.
struct ExportName {
    std::string volume_name;
    std::optional<ClientGeneration> client;
    std::optional<uint64_t> expected_id;  // The id of the volume, or the generation of the snapshot.
};

Result<ExportName> parse_export_name(std::string_view text);

// Fails if the volume or snapshot is hidden from `host`, or if it may not be the one that the client expects.
Result<Volume> find_exported_volume(const Catalog& catalog, const ExportName& name, const HostIdentity& host);

// Absent for base:allocation. Otherwise the snapshot whose differences from the export it reports.
using MetaContext = std::optional<VolumeView>;

// The outcome of a negotiation.
struct Export {
    VolumeId volume = 0;
    VolumeView view;
    VolumeId attachment_id = 0;
    ShardId shard = 0;
    uint64_t size_bytes = 0;
    uint64_t catalog_version = 0;  // Older catalogs say nothing about this export.
    HostIdentity host;
    std::optional<ClientGeneration> client;
    bool has_structured_replies = false;
    std::vector<MetaContext> contexts;  // Their ids are consecutive from kFirstContextId.
};

// Fails if the view is gone or hidden from the host, or if the client has opened a higher generation.
Status check_export(const Catalog& catalog, const Export& target);
// For an export with a client, which has opened it under `volume_name`. Leaves `catalog` unchanged if it fails.
Status record_client(Catalog& catalog, const Export& target, const std::string& volume_name);
bool is_client_recorded(const Catalog& catalog, const Export& target);
WriterIdentity make_writer_identity(const Export& target);

}  // namespace vdarray::nbd
