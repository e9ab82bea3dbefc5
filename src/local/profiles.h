// The configurations of local arrays.
#pragma once

#include "common/config.h"
#include "common/status.h"

namespace vdarray {

struct Profile {
    std::string name;
    std::vector<std::string> settings;
    bool is_pinned = false;
    uint32_t object_store_thread_count = 1;
};

Result<Profile> find_profile(std::string_view name);

// Returns 2 controllers and 14 drives with the profile's settings. Paths are relative to the array's directory.
Config make_local_config(const Profile& profile);

// Divides `cpus` among the nodes, and returns those left for clients. With too few, nothing is pinned or polls.
std::vector<int> assign_cpus(Config& config, const std::vector<int>& cpus);

}  // namespace vdarray
