// Blocking forms of the operations in controller/control_plane/array_format.h.
#pragma once

#include <filesystem>

#include "controller/control_plane/array_format.h"

namespace vdarray {

// Loads the file and the array secret. Changes the working directory to the file's, which resolves relative paths.
Result<Config> load_node_config(const std::filesystem::path& path);

Result<ArrayId> run_create_array(const Config& config);
Result<RestoredArray> run_restore_array(const Config& config, const RestoreOptions& options);

}  // namespace vdarray
