// Durable devices.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "io/future.h"

namespace vdarray {

struct DiskProperties {
    bool is_new = false;  // It was created when it was opened, so it holds only zeros.
    // For a device that another machine can open despite this process's lock, identifies that lock. Otherwise 0.
    uint64_t lock_id = 0;
    uint64_t disk_id = 0;  // Survives a reboot, and is not copied with the contents.
};

// How far a log has advanced. See Superblock.
struct LogHead {
    uint64_t device_id = 0;
    uint64_t log_generation = 0;
    uint64_t position = 0;
};

// A log device. Offsets and lengths are multiples of kBlockSize. Operations complete in any order, and a crash can
// leave any subset of the sectors of an incomplete write.
class Disk {
public:
    virtual ~Disk() = default;

    virtual uint64_t get_size() const = 0;
    virtual DiskProperties get_properties() const = 0;
    // A value that is kept outside the disk's contents, or null. A power failure can undo its last changes.
    virtual LogHead* get_external_head() { return nullptr; }
    // Success means that `data` is durable.
    virtual Future<Status> write_and_sync(uint64_t offset, Buffer data) = 0;
    virtual Future<Result<Buffer>> read(uint64_t offset, size_t length) = 0;
};

struct ByteRange {
    uint32_t offset = 0;
    uint32_t length = 0;

    bool is_within(uint64_t size) const { return uint64_t{offset} + length <= size; }
    VDARRAY_FIELDS(offset, length)
};

inline uint64_t get_total_length(const std::vector<ByteRange>& ranges) {
    uint64_t length = 0;
    for (const ByteRange& range : ranges) length += range.length;
    return length;
}

}  // namespace vdarray
