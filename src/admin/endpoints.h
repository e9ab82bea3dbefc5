// Where a configuration file says that the admin API is.
#pragma once

#include <filesystem>

#include "admin/admin_client.h"
#include "common/config.h"

namespace vdarray {

std::string get_admin_url(const Config& config, const NodeConfig& node);

// Reads admin.token_file, unless `token` is given. The configured certificate file is the trust anchor.
Result<AdminEndpoints> load_admin_endpoints(const std::filesystem::path& config_path, const std::string& token = "");

}  // namespace vdarray
