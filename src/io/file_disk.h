#pragma once

#include "io/disk.h"
#include "io/reactor.h"

namespace vdarray {

// Waits briefly for a process that is exiting. `description` names the file in errors.
Status lock_exclusively(int descriptor, const std::string& description);

// Opens and exclusively locks the file or block device at `path`. A missing or empty file is created with mode 0600
// and `size` zero bytes. An existing file keeps its own size, and a block device is used up to `size`. Blocks.
// Operations on a file fail once it has been deleted, replaced or truncated.
Result<std::unique_ptr<Disk>> open_file_disk(Reactor& reactor, const std::string& path, uint64_t size);

}  // namespace vdarray
