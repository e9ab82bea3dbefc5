#include "drive/superblock_rebuild.h"

#include "common/bytes.h"
#include "drive/log_ring.h"
#include "drive/mirrored_value.h"

namespace vdarray {
namespace {

constexpr size_t kRingScanSize = 4 * kMiB;
constexpr size_t kConcurrentRegionCount = 64;

Task<Result<ShardMetadata>> read_shard_region(FailStopDisk& disk, ShardId shard) {
    MirroredValue region(co_await GetExecutor{}, disk, get_shard_region(shard));
    co_return co_await region.load_value<ShardMetadata>();
}

ShardId get_region_shard(size_t index) { return index == kMaxShardCount ? kCatalogShard : index; }

Task<std::vector<Result<ShardMetadata>>> read_region_batch(FailStopDisk& disk, size_t first_index) {
    std::vector<Task<Result<ShardMetadata>>> reads;
    for (size_t index = first_index; index <= kMaxShardCount && reads.size() < kConcurrentRegionCount; ++index) {
        reads.push_back(read_shard_region(disk, get_region_shard(index)));
    }
    co_return co_await await_all(std::move(reads));
}

// A damaged region is listed too, so that recovery notices the loss of its promise.
Task<std::optional<Superblock>> read_shard_regions(FailStopDisk& disk) {
    std::optional<Superblock> superblock;
    std::vector<ShardId> shards;
    std::vector<Result<ShardMetadata>> batch;
    for (size_t index = 0; index <= kMaxShardCount; ++index) {
        if (index % kConcurrentRegionCount == 0) batch = co_await read_region_batch(disk, index);
        const Result<ShardMetadata>& metadata = batch[index % kConcurrentRegionCount];
        if (absl::IsNotFound(metadata.status()) || (metadata.ok() && metadata->log.ring_key == 0)) continue;
        shards.push_back(get_region_shard(index));
        if (!metadata.ok()) continue;
        const auto& [log_id, drive_index, ring_size, ring_key, device_id, disk_id, slot_generation] = metadata->log;
        if (!superblock) superblock = Superblock{log_id, drive_index, ring_size, ring_key};
        if (superblock->ring_key != ring_key) co_return std::nullopt;
        if (superblock->log_id != log_id) superblock->log_id = 0;
        superblock->device_id = device_id;
        superblock->slot_generation = std::max(superblock->slot_generation, slot_generation);
        if (disk_id != 0) superblock->disk_id = disk_id;
    }
    if (superblock) superblock->shards = std::move(shards);
    co_return superblock;
}

Task<> find_ring_positions(FailStopDisk& disk, Superblock& superblock) {
    superblock.boot_position = UINT64_MAX;  // Accepts the headers of every boot.
    LogRing ring(disk, superblock);
    LogPosition head_position = 0;
    for (uint64_t chunk_offset = 0; chunk_offset < ring.get_size(); chunk_offset += kRingScanSize) {
        const Buffer chunk = co_await ring.read(chunk_offset, std::min(kRingScanSize, ring.get_size() - chunk_offset));
        for (size_t offset = 0; offset < chunk.size(); offset += kBlockSize) {
            const ByteSpan bytes = chunk.get_span().subspan(offset, sizeof(LogWriteHeader));
            const LogPosition position = load_object<LogWriteHeader>(bytes).position;
            const std::optional<LogWriteHeader> header = ring.parse_header(position, bytes);
            if (!header || position % ring.get_size() != chunk_offset + offset) continue;
            head_position = std::max(head_position, position + header->size);
            superblock.boot_number = std::max(superblock.boot_number, header->boot_number);
        }
    }
    superblock.tail_position = head_position - std::min(head_position, ring.get_size());
    superblock.boot_position = superblock.durable_position = head_position;
}

}  // namespace

Task<std::optional<Superblock>> rebuild_superblock(FailStopDisk& disk) {
    // After a crash during the format of a wiped device, the second copy is still zero, and the regions are obsolete.
    const Buffer second_copy = co_await disk.read(kSuperblockRegion.offset + kSuperblockRegion.copy_size, kBlockSize);
    if (std::ranges::all_of(second_copy, std::logical_not())) co_return std::nullopt;
    std::optional<Superblock> superblock = co_await read_shard_regions(disk);
    // The caller rejects any other size.
    if (superblock && superblock->ring_size % kBlockSize == 0 &&
        superblock->ring_size <= disk.get_size() - kLogRingOffset)
        co_await find_ring_positions(disk, *superblock);
    co_return superblock;
}

}  // namespace vdarray
