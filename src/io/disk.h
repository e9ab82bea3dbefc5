// Durable devices and ephemeral files.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "io/future.h"

namespace vdarray {

// A log device. Offsets and lengths are multiples of kBlockSize. Operations complete in any order, and a crash can
// leave any subset of the sectors of an incomplete write.
class Disk {
public:
    virtual ~Disk() = default;

    virtual uint64_t get_size() const = 0;
    // Success means that `data` is durable.
    virtual Future<Status> write_and_sync(uint64_t offset, Buffer data) = 0;
    virtual Future<Result<Buffer>> read(uint64_t offset, size_t length) = 0;
};

struct FileEntry {
    std::string name;
    uint64_t size = 0;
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

// A flat directory on a local disk. Nothing is synced: after a crash any file can be missing, short or damaged.
// Each thread has its own instance for the same directory.
class FileStore {
public:
    virtual ~FileStore() = default;

    // Returns a buffer that write_file may be able to store without a copy.
    virtual Buffer allocate_file_buffer(size_t size) { return Buffer::allocate(size); }
    // Returns the whole file if that needs neither a copy nor a wait, and otherwise an empty buffer.
    virtual Buffer map_file(const std::string& /*name*/) { return {}; }
    // Replaces the file. `name` appears only once it is complete. A full disk gives kResourceExhausted.
    virtual Future<Status> write_file(std::string name, Buffer data) = 0;
    // Returns the concatenation of `ranges`. A missing file gives kNotFound, and a short one kOutOfRange. A file that
    // was removed or replaced through another instance can yield arbitrary bytes, so callers verify checksums.
    virtual Future<Result<Buffer>> read_file(std::string name, std::vector<ByteRange> ranges) = 0;
    // Succeeds if the file is missing.
    virtual Future<Status> remove_file(std::string name) = 0;
    virtual Future<Result<std::vector<FileEntry>>> list_files() = 0;
};

}  // namespace vdarray
