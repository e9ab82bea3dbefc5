// The options that select an array, and the admin client that they describe.
#pragma once

#include "admin/admin_client.h"
#include "cli/command.h"

namespace vdarray {

struct ArrayTarget {
    std::string directory;  // Not empty for a local array.
    std::vector<std::string> urls;
    std::string config_path;
    std::string token_path;
    std::string ca_path;

    std::string get_config_path() const;
};

// `target` must outlive `command`.
void add_target_options(CLI::App& command, ArrayTarget& target);
Result<AdminClient> make_admin_client(const ArrayTarget& target);

}  // namespace vdarray
