// A chunk is the unit of storage inside a strip: a block or a part of a run, followed by a checksum.
#pragma once

#include <vector>

#include "segment/segment_storage.h"
#include "store/block.h"
#include "store/upload_backlog.h"

namespace vdarray {

constexpr uint8_t kChunkIdentityVersion = 1;
constexpr uint32_t kChunkTrailerSize = sizeof(uint32_t);
constexpr uint32_t kMaxChunkLength = 128 * kKiB;
constexpr BlockKey kMapChunkKey = 0;  // The key of every chunk that is not a block. No volume has id 0.

struct ChunkAddress {
    SegmentId segment;
    uint8_t strip_index = 0;
    uint32_t offset = 0;
    uint32_t length = 0;  // Without the trailer. Never 0.

    uint32_t get_end_offset() const { return offset + length + kChunkTrailerSize; }
    auto operator<=>(const ChunkAddress&) const = default;
    VDARRAY_FIELDS(segment, strip_index, offset, length)
};

struct ChunkIdentity {
    ChunkAddress address;
    BlockKey key = kMapChunkKey;
};

// The trailer is the CRC32C of the chunk's bytes XOR this value, so a misplaced or stale chunk fails its check, and a
// chunk can be moved without computing the CRC32C of its bytes again.
uint32_t compute_identity_checksum(const ShardAddress& shard, const ChunkIdentity& identity);

// True if the absence of `key` from the block map means that the block is lost, and not that it is zero.
bool is_map_lost(const ShardAddress& shard, BlockKey key);

struct Chunk {
    Buffer bytes;
    uint32_t checksum = 0;  // CRC32C of `bytes`.
};

class CurrentRuns;

// One thread's reader of one shard's chunks.
struct ChunkReader {
    // A read asks one source after another, and so can miss a strip that moves between them.
    static constexpr int kNotFoundAttemptCount = 3;

    SegmentStorage& storage;
    ShardAddress shard;
    bool has_retry_limit = false;  // See StripRead.
    // May be null. The log still has the records of its segments, so their loss gives kUnavailable.
    std::shared_ptr<UploadBacklog> upload_backlog;
    // May be null. A late read of a segment that these runs have released gives kUnavailable.
    std::shared_ptr<const CurrentRuns> current_runs;

    // Returns verified chunks in the order of `identities`. Strips are read concurrently, and adjacent chunks as one
    // range. Fails with the error of SegmentStorage::read_strip if any chunk is unreadable.
    Task<Result<std::vector<Chunk>>> read_chunks(std::vector<ChunkIdentity> identities) const;
};

}  // namespace vdarray
