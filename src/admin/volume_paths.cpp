#include "admin/volume_paths.h"

#include <ranges>

namespace vdarray {
namespace {

auto get_values(const auto& multimap, VolumeId volume) {
    const auto [first, last] = multimap.equal_range(volume);
    return std::views::values(std::ranges::subrange(first, last));
}

}  // namespace

VolumePaths::VolumePaths(const ArrayStatus& status, const Catalog& catalog, std::span<const VolumeReport> reports) {
    std::map<std::string_view, std::string_view> names_by_address;
    for (const auto& [name, host] : catalog.hosts) {
        for (const std::string& address : host.addresses) names_by_address[address] = name;
        for (const VolumeId volume : host.granted_volumes) grants_.emplace(volume, name);
    }
    for (size_t index = 0; index < kControllerCount; ++index) {
        const std::string& controller = status.config->controllers[index].name;
        for (const NbdPath& path : reports[index].nbd_paths) {
            const std::string_view host = names_by_address.try_emplace(path.address, path.address).first->second;
            paths_.emplace(path.volume, Path{std::string(host), path.address, "nbd", controller});
        }
        for (const HostPath& nvme_path : status.controllers[index].host_paths) {
            const Path path{nvme_path.host_name.empty() ? nvme_path.nqn : nvme_path.host_name, nvme_path.address,
                            "nvme", controller};
            const HostAccess access = catalog.resolve_host_access({nvme_path.address, nvme_path.nqn});
            if (access.is_unrestricted) unrestricted_paths_.push_back(path);
            for (const VolumeId volume : access.granted_volumes) paths_.emplace(volume, path);
        }
    }
}

std::vector<const VolumePaths::Path*> VolumePaths::list_paths(VolumeId volume) const {
    std::vector<const Path*> paths;
    paths.reserve(paths_.count(volume) + unrestricted_paths_.size());
    for (const Path& path : get_values(paths_, volume)) paths.push_back(&path);
    for (const Path& path : unrestricted_paths_) paths.push_back(&path);
    return paths;
}

std::set<std::string_view> VolumePaths::list_hosts(VolumeId volume) const {
    std::set<std::string_view> hosts;
    for (const std::string_view host : get_values(grants_, volume)) hosts.insert(host);
    for (const Path* path : list_paths(volume)) hosts.insert(path->host);
    return hosts;
}

Json VolumePaths::describe_paths(VolumeId volume) const {
    Json paths = Json::array();
    for (const Path* path : list_paths(volume)) {
        paths.push_back({{"host", path->host},
                         {"address", path->address},
                         {"protocol", path->protocol},
                         {"controller", path->controller}});
    }
    return paths;
}

}  // namespace vdarray
