#include "bench/volume_connector.h"

#include "bench/nbd_client.h"

namespace vdarray {
namespace {

constexpr Duration kOpenTimeout = 10s;

Status make_open_error(const VolumeDescription& volume, ControllerIndex controller, const Status& cause) {
    constexpr std::string_view kGrantHint = "; give this host access with `vdarray host add` and `vdarray host grant`";
    return make_error(cause.code(), "cannot open volume {} on controller {}: {}{}", volume.name, controller,
                      get_message(cause), absl::IsNotFound(cause) ? kGrantHint : "");
}

}  // namespace

VolumeConnector::VolumeConnector(Executor& executor, Network& network, ConnectionOptions options, ArrayPorts ports,
                                 uint64_t first_generation)
    : executor_(executor),
      network_(network),
      options_(std::move(options)),
      ports_(std::move(ports)),
      next_generation_(first_generation) {}

Task<Result<VolumeClients>> VolumeConnector::open_clients(VolumeDescription volume) {
    VolumeClients clients;
    const size_t client_count = options_.path == PathPolicy::kBoth ? 2 : 1;
    for (size_t index = 0; index < client_count; ++index) {
        const ControllerIndex controller = select_controller(volume, index);
        if (options_.is_multipath) {
            auto client = std::make_unique<MultipathClient>(
                executor_, std::bind_front(&VolumeConnector::open_path, this, volume, index), controller,
                options_.path_timeout);
            multipath_clients_[volume.id].push_back(client.get());
            clients.push_back(std::move(client));
            continue;
        }
        auto client = co_await await_with_timeout(open_path(volume, index, controller), kOpenTimeout);
        if (!client || !client->ok()) {
            co_return make_open_error(volume, controller,
                                      client ? client->status() : absl::DeadlineExceededError("timed out"));
        }
        clients.push_back(std::move(**client));
    }
    co_return clients;
}

void VolumeConnector::update_owners(const std::vector<VolumeDescription>& volumes) {
    for (const VolumeDescription& volume : volumes) {
        const auto entry = multipath_clients_.find(volume.id);
        if (entry == multipath_clients_.end() || !volume.owner) continue;
        for (size_t index = 0; index < entry->second.size(); ++index) {
            entry->second[index]->set_preferred_controller(select_controller(volume, index));
        }
    }
}

ControllerIndex VolumeConnector::select_controller(const VolumeDescription& volume, size_t client_index) const {
    if (options_.path == PathPolicy::kController0) return 0;
    if (options_.path == PathPolicy::kController1) return 1;
    const bool is_peer = options_.path == PathPolicy::kPeer || client_index == 1;
    return volume.owner.value_or(0) ^ (is_peer ? 1 : 0);
}

Task<BlockClientResult> VolumeConnector::open_path(VolumeDescription volume, size_t client_index,
                                                   ControllerIndex controller) {
    const std::string suffix = options_.client_suffix + (client_index == 0 ? "" : "-peer");
    if (options_.protocol == ClientProtocol::kNvme) {
        const NvmeHostOptions host{ports_.nvme[controller], ports_.subsystem_nqn, options_.host_nqn + suffix,
                                   options_.nvme_queue_count, options_.is_shared};
        const auto entry = nvme_hosts_.try_emplace({client_index, controller}, network_, host).first;
        const auto namespace_id = volume.namespace_ids.find(host.host_nqn);
        return entry->second.open_namespace(namespace_id == volume.namespace_ids.end() ? volume.id
                                                                                       : namespace_id->second);
    }
    const std::string prefix = options_.is_multipath
                                   ? make_fencing_export_name(volume.name, "bench" + suffix, next_generation_++) + '&'
                                   : volume.name + '?';
    return connect_nbd(network_, ports_.nbd[controller], fmt::format("{}id={}", prefix, volume.id));
}

}  // namespace vdarray
