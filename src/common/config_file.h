// The TOML form of a Config. Relative paths in it are relative to the directory of the file.
#pragma once

#include <filesystem>

#include "common/config.h"
#include "common/status.h"

namespace vdarray {

// With kOptional, only the buckets are validated in a file that lists no node.
enum class NodeTables : uint8_t { kRequired, kOptional };

// The result has been validated. `source_name` starts each error message.
Result<Config> parse_config(std::string_view text, const std::string& source_name,
                            NodeTables node_tables = NodeTables::kRequired);
Result<Config> load_config_file(const std::filesystem::path& path, NodeTables node_tables = NodeTables::kRequired);
// Omits the keys that have their default values. Never contains a secret.
std::string format_config(Config config);

// Applies SECTION.KEY=VALUE, or NODE_NAME.KEY=VALUE for one node. Does not validate.
Status apply_setting(Config& config, std::string_view assignment);

}  // namespace vdarray
