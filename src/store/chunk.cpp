#include "store/chunk.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/mutation.h"
#include "io/async.h"
#include "store/current_runs.h"

namespace vdarray {
namespace {

constexpr size_t kMaxChunksPerStripRead = 256;

// The chunks that one SegmentStorage::read_strip call fetches.
struct StripBatch {
    ShardAddress shard;
    std::span<const ChunkIdentity> identities;
    std::span<Chunk> results;           // Parallel to `identities`.
    std::span<const uint32_t> indexes;  // Into `identities`: chunks of one strip, in ascending order of offset.
};

bool is_address_valid(const ChunkAddress& address) {
    return address.strip_index < address.segment.get_data_strip_count() && address.length > 0 &&
           address.length <= kMaxChunkLength && address.get_end_offset() > address.offset;
}

// Records each chunk's checksum in `batch.results`.
bool verify_chunks(const StripBatch& batch, ByteSpan bytes) {
    for (const uint32_t index : batch.indexes) {
        const ChunkIdentity& identity = batch.identities[index];
        const uint32_t length = identity.address.length;
        if (bytes.size() < length + kChunkTrailerSize) return false;
        uint32_t trailer = 0;
        std::memcpy(&trailer, bytes.data() + length, kChunkTrailerSize);
        const uint32_t checksum = compute_crc32c(bytes.first(length));
        if (trailer != (checksum ^ compute_identity_checksum(batch.shard, identity))) return false;
        batch.results[index].checksum = checksum;
        bytes = bytes.subspan(length + kChunkTrailerSize);
    }
    return true;
}

std::vector<ByteRange> get_coalesced_ranges(const StripBatch& batch) {
    std::vector<ByteRange> ranges;
    for (const uint32_t index : batch.indexes) {
        const ChunkAddress& address = batch.identities[index].address;
        if (ranges.empty() || ranges.back().offset + ranges.back().length != address.offset) {
            ranges.push_back({.offset = address.offset});
        }
        ranges.back().length += address.length + kChunkTrailerSize;
    }
    return ranges;
}

Task<Status> read_batch(const ChunkReader& reader, StripBatch batch) {
    const ChunkAddress& first = batch.identities[batch.indexes.front()].address;
    StripRead read{first.segment, first.strip_index, get_coalesced_ranges(batch),
                   [&batch](ByteSpan bytes) { return verify_chunks(batch, bytes); }, reader.has_retry_limit};
    if (reader.current_runs)
        read.is_segment_released = [&] { return reader.current_runs->is_segment_released(first.segment); };
    const Result<Buffer> bytes = co_await reader.storage.read_strip(batch.shard, std::move(read));
    if (!bytes.ok() && !absl::IsUnavailable(bytes.status()) && reader.upload_backlog &&
        is_rule_enabled(Rule::kReturnToDurableCheckpoint) && reader.upload_backlog->mark_unreadable(first.segment)) {
        co_return make_error(StatusCode::kUnavailable, "the log must be replayed: {}", get_message(bytes.status()));
    }
    CO_RETURN_IF_ERROR(bytes.status());
    size_t offset = 0;
    for (const uint32_t index : batch.indexes) {
        const uint32_t length = batch.identities[index].address.length;
        batch.results[index].bytes = bytes->get_slice(offset, length);
        offset += length + kChunkTrailerSize;
    }
    co_return Status();
}

}  // namespace

uint32_t compute_identity_checksum(const ShardAddress& shard, const ChunkIdentity& identity) {
    const ChunkAddress& address = identity.address;
    const uint64_t position = uint64_t{kChunkIdentityVersion} << 56 | uint64_t{shard.shard} << 40 |
                              uint64_t{address.strip_index} << 32 | address.offset;
    const std::array<uint64_t, 5> words{shard.lineage.get_origin_id(shard.array_id), address.segment.epoch.value,
                                        address.segment.number, position, identity.key};
    return compute_crc32c(get_object_bytes(words));
}

bool is_map_lost(const ShardAddress& shard, BlockKey key) {
    return to_number(get_block_family(key)) < shard.lineage.lost_map_volume_limit &&
           is_rule_enabled(Rule::kLostMapGivesErrors);
}

Task<Result<std::vector<Chunk>>> ChunkReader::read_chunks(std::vector<ChunkIdentity> identities) const {
    if (!std::ranges::all_of(identities, is_address_valid, &ChunkIdentity::address)) {
        co_return make_error(StatusCode::kDataLoss, "shard {} refers to a chunk outside any strip", shard.shard);
    }
    const auto get_address = [&](uint32_t index) -> const ChunkAddress& { return identities[index].address; };
    std::vector<uint32_t> order(identities.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, get_address);

    std::vector<Chunk> chunks(identities.size());
    std::vector<Task<Status>> reads;
    for (auto begin = order.begin(); begin != order.end();) {
        const ChunkAddress& first = get_address(*begin);
        const auto limit = begin + std::min<size_t>(order.end() - begin, kMaxChunksPerStripRead);
        const auto end = std::find_if(begin, limit, [&](uint32_t index) {
            return get_address(index).segment != first.segment || get_address(index).strip_index != first.strip_index;
        });
        reads.push_back(read_batch(*this, {shard, identities, chunks, {begin, end}}));
        begin = end;
    }
    if (reads.size() == 1) {
        CO_RETURN_IF_ERROR(co_await std::move(reads.front()));
    } else {
        for (const Status& status : co_await await_all(std::move(reads))) CO_RETURN_IF_ERROR(status);
    }
    co_return chunks;
}

}  // namespace vdarray
