// The contents of the Identify and log pages.
#pragma once

#include <set>

#include "catalog/snapshot_edits.h"
#include "common/codec.h"
#include "common/config.h"
#include "frontend/nvme/protocol.h"

namespace vdarray::nvme {

constexpr uint32_t kVersion = 0x010400;
constexpr uint32_t kMaxNamespaceId = 0x7fffffff;  // Namespace ids are never reused.
constexpr size_t kMaxNamespaceCount = kMaxVolumeCount + kMaxGrantedSnapshotCount;

struct ActiveNamespace {
    ShardId shard = 0;
    uint64_t size_bytes = 0;
    VolumeId volume = 0;
    uint64_t exemption_count = 0;  // See AdminQueue::release_io_for_scan.
};
// The volumes and snapshots that one host sees.
using NamespaceMap = std::map<NamespaceId, ActiveNamespace>;

// `subsystem_nqn` may be kDiscoveryNqn.
Bytes make_controller_page(const Catalog& catalog, std::string_view subsystem_nqn, uint16_t controller_id);
Bytes make_command_set_controller_page();
Bytes make_namespace_page(ArrayId array_id, const Volume& volume, uint64_t allocated_size);
Bytes make_namespace_descriptor_page(ArrayId array_id, VolumeId volume);
Bytes make_active_namespace_page(const NamespaceMap& namespaces, uint32_t after_id);

Bytes make_health_log(bool has_temperature_warning);
Bytes make_firmware_log();
Bytes make_changed_namespace_log(const std::set<NamespaceId>& changed_ids);
// `states` is indexed by shard.
Bytes make_ana_log(std::span<const AnaState> states, const NamespaceMap& namespaces, uint64_t change_count);
// In the extended format.
Bytes make_reservation_report(const PersistentReservation& state);
Bytes make_discovery_log(const Config& config, std::string_view subsystem_nqn);

}  // namespace vdarray::nvme
