// What a benchmark learns from the admin API before it starts.
#pragma once

#include "admin/admin_client.h"
#include "bench/volume_connector.h"

namespace vdarray {

// The volumes `name_prefix`000, `name_prefix`001 and so on.
struct VolumeSet {
    std::string name_prefix = "bench";
    size_t count = 8;
    uint64_t size_bytes = 300'000'000'000;  // Of the volumes that are created.
};

// Creates the volumes that do not exist, and returns all of them in order.
Result<std::vector<VolumeDescription>> ensure_volumes(const AdminClient& admin, const VolumeSet& volume_set);
// Fails if one of `volumes` is granted to a host that has neither an NQN that starts with `host_nqn` nor an address of
// this machine.
Status check_volume_grants(const AdminClient& admin, const std::vector<VolumeDescription>& volumes,
                           std::string_view host_nqn);

// `status` is the body of GET /v1/status.
ArrayPorts get_array_ports(const Json& status);
void assign_owners(const Json& status, std::vector<VolumeDescription>& volumes);

}  // namespace vdarray
