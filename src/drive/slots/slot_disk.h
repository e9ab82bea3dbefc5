#pragma once

#include "drive/local_disk.h"
#include "io/file_descriptor.h"
#include "io/reactor.h"

namespace vdarray {

// A LocalDisk on the slot file in a directory. It opens the file in the background, and again whenever it is removed.
class SlotDisk : public LocalDisk {
public:
    // For another thread. This object must outlive the result.
    virtual std::unique_ptr<LocalDiskReader> make_reader(Reactor& reactor) = 0;
};

// Creates `directory` if it is missing. The lock lasts while the result is open. Blocks.
Result<FileDescriptor> lock_data_directory(const std::string& directory);

// Preallocates `size` bytes for a later SlotDisk, unless `directory` has a slot file or strip files. Blocks. On tmpfs
// it stalls the other threads of the process too, so it must precede service.
Status create_blank_slot_file(const std::string& directory, uint64_t size);

// The slot file never returns its first `preallocated_size` bytes to the file system. It is opened only under
// the lock of `directory`, which the disk takes unless `directory_lock` holds it.
std::unique_ptr<SlotDisk> make_slot_disk(Reactor& reactor, const std::string& directory, uint64_t preallocated_size,
                                         FileDescriptor directory_lock = {});

}  // namespace vdarray
