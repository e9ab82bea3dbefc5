// The configurations of local arrays.
#pragma once

#include "common/config.h"
#include "common/status.h"

namespace vdarray {

constexpr size_t kDefaultDriveCount = 2 * kDriveGroupSize;

struct Profile {
    std::string name;
    std::vector<std::string> settings;
    bool is_pinned = false;
};

// `cpu_count` is the number of CPUs of the array and its clients together.
Result<Profile> find_profile(std::string_view name, size_t cpu_count = 0);

// Returns 2 controllers and the drives, with the profile's settings. Paths are relative to the array's directory.
Config make_local_config(const Profile& profile, size_t drive_count = kDefaultDriveCount);
// Appends drives, without ports or CPUs, until there are `drive_count`.
void add_local_drives(Config& config, size_t drive_count);

// Divides `cpus` among the nodes, and returns those left for clients. With too few, nothing is pinned or polls.
std::vector<int> assign_cpus(Config& config, const std::vector<int>& cpus);

}  // namespace vdarray
