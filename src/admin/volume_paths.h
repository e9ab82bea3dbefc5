// Which hosts reach a volume, and through which connections.
#pragma once

#include <set>

#include "admin/json.h"
#include "controller/array_status.h"
#include "controller/traffic_messages.h"

namespace vdarray {

// Refers to `catalog`.
class VolumePaths {
public:
    // `reports` is by controller.
    VolumePaths(const ArrayStatus& status, const Catalog& catalog, std::span<const VolumeReport> reports);

    // The hosts that have a grant or a path. An unregistered one is given by its NQN or address.
    std::set<std::string_view> list_hosts(VolumeId volume) const;
    size_t count_paths(VolumeId volume) const { return list_paths(volume).size(); }
    Json describe_paths(VolumeId volume) const;

private:
    struct Path {
        std::string host;
        std::string address;
        std::string_view protocol;
        std::string controller;
    };

    std::vector<const Path*> list_paths(VolumeId volume) const;

    std::multimap<VolumeId, std::string_view> grants_;
    std::multimap<VolumeId, Path> paths_;
    std::vector<Path> unrestricted_paths_;  // These lead to every volume.
};

}  // namespace vdarray
