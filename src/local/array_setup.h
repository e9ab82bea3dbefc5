// Blocking forms of `array create`, `array restore` and `array verify --bucket-only`.
#pragma once

#include <filesystem>

#include "restore/array_restore.h"

namespace vdarray {

// Loads the file and the array secret. Changes the working directory to the file's, which resolves relative paths.
Result<Config> load_node_config(const std::filesystem::path& path);
// Also loads the encryption keys.
Result<Config> load_controller_config(const std::filesystem::path& path);
// Loads the encryption keys, and no secret. A file without nodes needs only the settings of the buckets.
Result<Config> load_bucket_config(const std::filesystem::path& path);

// Runs a task to its end on the calling thread, with its own clients of the buckets.
Status run_bucket_task(const Config& config, const std::function<Task<Status>(Runtime)>& start_task);
// Tells the controllers why the drive refuses to start.
void run_announce_refusal(const Config& config, size_t drive, const Status& cause);
Result<ArrayId> run_create_array(const Config& config);
Result<RestoredArray> run_restore_array(const Config& config, const RestoreOptions& options);
// Inspects each array that `selection` can mean. It needs the key, but neither a node nor the array's secret.
Result<std::vector<RestorePoint>> run_inspect_bucket(const std::filesystem::path& config_path,
                                                     const ArraySelection& selection, bool reads_data);

}  // namespace vdarray
