#pragma once

#include "io/disk.h"
#include "io/reactor.h"

namespace vdarray {

// Opens and exclusively locks the file or block device at `path`. A missing or empty file is created with mode 0600
// and `size` zero bytes. An existing file keeps its own size, and a block device is used up to `size`. Blocks.
Result<std::unique_ptr<Disk>> open_file_disk(Reactor& reactor, const std::string& path, uint64_t size);

}  // namespace vdarray
