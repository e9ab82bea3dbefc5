#pragma once

#include "io/disk.h"
#include "io/reactor.h"
#include "io/spare_files.h"

namespace vdarray {

// Returns one FileStore for each of `reactors`, all for `directory`, which is created with mode 0700 whenever it is
// missing. File names must not start with a dot.
Result<std::vector<std::unique_ptr<FileStore>>> open_file_stores(const std::vector<Reactor*>& reactors,
                                                                 const std::string& directory,
                                                                 FilePreallocation preallocation = {});

}  // namespace vdarray
