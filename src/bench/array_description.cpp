#include "bench/array_description.h"

#include <set>

#include "frontend/nvme/host_setup.h"
#include "io/socket.h"

namespace vdarray {
namespace {

void add_volumes(const Json& listing, std::map<std::string, VolumeDescription>& volumes) {
    for (const Json& volume : listing) {
        volumes[volume.at("name")] = {volume.at("name"), volume.at("id"), volume.at("shard"), volume.at("size_bytes")};
    }
}

Status add_namespace_ids(const AdminClient& admin, std::map<std::string, VolumeDescription>& volumes) {
    const Result<Json> hosts = admin.call("GET", "/v1/hosts");
    RETURN_IF_ERROR(hosts.status());
    for (const Json& host : *hosts) {
        const Json ids = host.value("namespace_ids", Json::object());  // Release 0.6 omits it.
        for (const auto& [name, id] : ids.items()) {
            if (volumes.contains(name)) volumes.at(name).namespace_ids[host.at("nqn")] = id;
        }
    }
    return {};
}

bool is_local_address(const Json& address) { return open_listening_socket({address, 0}).ok(); }

}  // namespace

Result<std::vector<VolumeDescription>> ensure_volumes(const AdminClient& admin, const VolumeSet& volume_set) {
    const Result<Json> listing = admin.call("GET", "/v1/volumes");
    RETURN_IF_ERROR(listing.status());
    std::map<std::string, VolumeDescription> existing;
    add_volumes(*listing, existing);

    std::vector<std::string> names;
    std::vector<std::string> missing_names;
    for (size_t index = 0; index < volume_set.count; ++index) {
        names.push_back(fmt::format("{}{:03}", volume_set.name_prefix, index));
        if (!existing.contains(names.back())) missing_names.push_back(names.back());
    }
    if (!missing_names.empty()) {
        const Result<Json> created =
            admin.call("POST", "/v1/volumes", {{"names", missing_names}, {"size_bytes", volume_set.size_bytes}});
        RETURN_IF_ERROR(created.status());
        add_volumes(*created, existing);
    }
    RETURN_IF_ERROR(add_namespace_ids(admin, existing));
    std::vector<VolumeDescription> volumes;
    volumes.reserve(names.size());
    for (const std::string& name : names) volumes.push_back(existing.at(name));
    return volumes;
}

Status check_volume_grants(const AdminClient& admin, const std::vector<VolumeDescription>& volumes,
                           std::string_view host_nqn) {
    const Result<Json> hosts = admin.call("GET", "/v1/hosts");
    RETURN_IF_ERROR(hosts.status());
    for (const Json& host : *hosts) {
        if (host.at("nqn").get<std::string>().starts_with(host_nqn) ||
            std::ranges::any_of(host.at("addresses"), is_local_address)) {
            continue;
        }
        const std::set<std::string> granted_names = host.at("volumes");
        for (const VolumeDescription& volume : volumes) {
            if (!granted_names.contains(volume.name)) continue;
            return make_error(
                StatusCode::kFailedPrecondition,
                "volume {} is granted to host {}, and the benchmark would overwrite it; use another --prefix",
                volume.name, host.at("name").get<std::string>());
        }
    }
    return {};
}

ArrayPorts get_array_ports(const Json& status) {
    ArrayPorts ports{.subsystem_nqn = get_subsystem_nqn(status.at("array_name").get<std::string>())};
    for (size_t index = 0; index < kControllerCount; ++index) {
        const Json& controller = status.at("controllers").at(index);
        ports.nbd[index] = {controller.at("host"), controller.at("nbd_port")};
        ports.nvme[index] = {controller.at("host"), controller.at("nvme_port")};
    }
    return ports;
}

void assign_owners(const Json& status, std::vector<VolumeDescription>& volumes) {
    const Json& shards = status.at("shards");
    for (VolumeDescription& volume : volumes) {
        volume.owner.reset();
        if (volume.shard >= shards.size()) continue;
        for (size_t index = 0; index < kControllerCount; ++index) {
            if (shards[volume.shard].at("owner") == status.at("controllers").at(index).at("name")) volume.owner = index;
        }
    }
}

}  // namespace vdarray
