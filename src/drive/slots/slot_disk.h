#pragma once

#include "drive/local_disk.h"
#include "io/reactor.h"

namespace vdarray {

// A LocalDisk on the slot file in a directory. It opens the file in the background, and again whenever it is removed.
class SlotDisk : public LocalDisk {
public:
    // For another thread. This object must outlive the result.
    virtual std::unique_ptr<LocalDiskReader> make_reader(Reactor& reactor) = 0;
};

// The slot file takes `preallocated_size` bytes when it is opened, and keeps them.
std::unique_ptr<SlotDisk> make_slot_disk(Reactor& reactor, const std::string& directory, uint64_t preallocated_size);

}  // namespace vdarray
