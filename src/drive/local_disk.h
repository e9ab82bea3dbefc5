#pragma once

#include "format/strip_messages.h"
#include "io/disk.h"

namespace vdarray {

// About 10 s of writes of 8 MiB strips, at the default of drive.refill_max_rate.
constexpr size_t kMaxRecentStripCount = 2048;

// Reads the strips of a local disk from one thread.
class LocalDiskReader {
public:
    virtual ~LocalDiskReader() = default;

    // Returns the concatenation of `ranges`. A missing strip gives kNotFound, and a short one kOutOfRange.
    virtual Future<Result<Buffer>> read_strip(StripKey key, std::vector<ByteRange> ranges) = 0;
};

// The strips of one drive. Nothing is synced: after a crash any strip can be missing, short or damaged, and a removed
// one can return, so callers verify checksums. At most one write or removal of a key is in progress at a time.
class LocalDisk : public LocalDiskReader {
public:
    // Called once, before any write, removal or listing.
    virtual void set_owner(ArrayId array_id, uint16_t drive) = 0;
    // Replaces the strip. `key` appears only once it is complete. A full disk gives kResourceExhausted.
    virtual Future<Status> write_strip(StripKey key, Buffer strip) = 0;
    // Succeeds if the strip is missing.
    virtual Future<Status> remove_strip(StripKey key) = 0;
    // Durably discards what remains of the strips that were removed.
    virtual Future<Status> erase_free_space() = 0;
    // Also has one entry for each file of another array or drive, with that array id and drive in its key.
    virtual Future<Result<std::vector<StripEntry>>> list_strips() = 0;
    // After a listing: the last kMaxRecentStripCount strips that were written before the disk was opened.
    virtual std::vector<StripKey> list_recent_strips() const = 0;
};

}  // namespace vdarray
