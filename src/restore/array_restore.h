// `array restore`: formats blank drives as a new array that starts from a restore point of another one.
#pragma once

#include "restore/credentials.h"

namespace vdarray {

struct RestoreOptions {
    ArraySelection source;
    bool accepts_data_loss = false;    // Otherwise missing data is an error, as is a running source without a hold.
    bool is_drill = false;             // Gives the array its own host-visible identifiers. False: --replace-source.
    bool accepts_retired_key = false;  // Otherwise the key file must have the key of the CurrentCatalog.
    std::optional<ArrayId> credentials_array_id;  // The array of the CurrentCatalog.
};

struct RestoredArray {
    Catalog catalog;
    RestorePoint source;
    bool is_source_running = false;
    HostChanges host_changes;
};

// Changes no object of the source. It can be repeated until a controller has started, and needs every drive to respond.
Task<Result<RestoredArray>> restore_array(Runtime runtime, const Config& config, RestoreOptions options);

}  // namespace vdarray
