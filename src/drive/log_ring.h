// The ring of a log device: its addressing, and the format of one write.
#pragma once

#include "drive/fail_stop_disk.h"
#include "drive/log_layout.h"
#include "format/record.h"

namespace vdarray {

constexpr size_t kMaxLogWriteSize = 256 * kKiB;
// No write ends further than this beyond the durable position at the time that it is issued.
constexpr uint64_t kLogWriteWindow = 16 * kMiB;

// Starts every write, and is followed by whole fragments. Stored as it is laid out in memory. A header with no
// fragments is a filler, which covers unfinished writes of an earlier boot, or erases free space.
struct LogWriteHeader {
    uint32_t checksum = 0;  // CRC32C of the rest of the header.
    uint32_t version = kFormatVersion;
    uint64_t ring_key = 0;
    LogPosition position = 0;
    LogPosition durable_position = 0;  // Every write below this was complete when this one was issued.
    uint32_t boot_number = 0;
    uint32_t size = 0;  // The distance to the next write, a multiple of kBlockSize.
    uint32_t fragments_size = 0;
    // CRC32C of the fragments' checksums. A torn write can expose intact fragments of an earlier lap.
    uint32_t fragments_checksum = 0;

    void add_fragment(const FragmentView& fragment);
    size_t get_stored_size() const { return round_up(sizeof(LogWriteHeader) + fragments_size, kBlockSize); }
};
static_assert(sizeof(LogWriteHeader) == 48);

struct FragmentLocation {
    LogPosition write_position = 0;
    uint32_t offset = 0;  // From `write_position`.

    LogPosition get_position() const { return write_position + offset; }
};

// Verifies the write that `header` describes at the start of `bytes`, and replaces `fragments` with its contents.
bool parse_write_fragments(const LogWriteHeader& header, ByteSpan bytes, std::vector<FragmentView>& fragments);

struct SalvagedWrite {
    std::vector<FragmentView> fragments;  // The intact ones.
    std::vector<RecordHeader> headers;    // The intact ones, also of damaged fragments.
};

class LogRing {
public:
    LogRing(FailStopDisk& disk, const Superblock& superblock) : disk_(disk), superblock_(superblock) {}

    uint64_t get_size() const { return superblock_.ring_size; }
    // `position` and `length` are multiples of kBlockSize. The range may wrap around the end of the ring.
    Task<Buffer> read(LogPosition position, size_t length);
    // Completes `header`, puts it at the start of `bytes`, pads them with zeros, and makes up to header.size of them
    // durable.
    Task<> write(LogWriteHeader header, Buffer bytes);
    // Returns the header at the start of `bytes` only if this device wrote it at `position`, in the boot that owns
    // that position.
    std::optional<LogWriteHeader> parse_header(LogPosition position, ByteSpan bytes) const;
    // Returns the intact parts of the write at the start of `bytes`, of which the header or a fragment is damaged.
    SalvagedWrite salvage_fragments(LogPosition position, ByteSpan bytes) const;

private:
    uint64_t get_device_offset(LogPosition position) const { return kLogRingOffset + position % get_size(); }
    uint64_t get_size_until_wrap(LogPosition position) const { return get_size() - position % get_size(); }

    FailStopDisk& disk_;
    const Superblock& superblock_;
};

}  // namespace vdarray
