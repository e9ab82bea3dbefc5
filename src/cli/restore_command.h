// The commands that read a restore point from the bucket.
#pragma once

#include "cli/command.h"
#include "restore/bucket_discovery.h"

namespace vdarray {

void add_restore_command(CLI::App& parent);

// Adds --array-id and --hold.
std::shared_ptr<ArraySelection> add_selection_options(CLI::App& command);
// `array verify --bucket-only`. Checks every array that `selection` can mean.
Status verify_bucket(const std::string& config_path, const ArraySelection& selection, bool reads_data, bool is_json);

}  // namespace vdarray
