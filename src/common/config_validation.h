// The constraints between configuration keys. common/config_table.cpp has the range of each key by itself.
#pragma once

#include "common/config.h"
#include "common/status.h"

namespace vdarray {

Status validate_config(const Config& config);
// The part of validate_config that concerns a bucket. Errors name the keys of `table`.
Status validate_object_store(const Config::ObjectStore& settings, std::string_view table = "object_store");

struct NodePort {
    std::string description;  // Names the node and the key.
    Address address;
};

std::vector<NodePort> list_ports(const Config& config, const ControllerNodeConfig& node);
std::vector<NodePort> list_ports(const Config& config, const DriveNodeConfig& node);

}  // namespace vdarray
