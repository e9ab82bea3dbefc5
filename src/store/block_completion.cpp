#include "store/block_completion.h"

#include "store/block_codec.h"

namespace vdarray {
namespace {

constexpr size_t kConcurrentReadCount = 32;
constexpr Duration kReadTimeout = 5s;

}  // namespace

Task<> BlockCompletion::read_blocks(const EntryList& entries) {
    blocks_.clear();
    for (auto entry = entries.begin(); !has_timed_out_;) {
        std::vector<Task<>> reads;
        for (; entry != entries.end() && reads.size() < kConcurrentReadCount; ++entry) {
            if (entry->is_incomplete()) reads.push_back(read_block(*entry));
        }
        if (reads.empty()) co_return;
        has_timed_out_ = !co_await await_with_timeout(await_all(std::move(reads)), kReadTimeout);
    }
}

Task<> BlockCompletion::read_block(MapEntry entry) {
    const BlockKey key = entry.keys.begin;
    std::vector<ChunkLocation> locations = merger_.get_incomplete_block(key).older_chunks;
    locations.insert(locations.begin(), entry.location);
    for (auto& [image, count] = blocks_[key]; count < locations.size() && image.missing_sectors != 0; ++count) {
        const ChunkAddress address = base_.get_footer().get_address(locations[count]);
        if (unreadable_segments_.contains(address.segment)) co_return;
        if (!(co_await fill_from_chunk(reader_, {address, key}, image)).ok()) {
            unreadable_segments_.insert(address.segment);
            co_return;
        }
    }
}

void BlockCompletion::add_entry(MapEntry entry) {
    using enum IncompleteBlock::Fallback;
    IncompleteBlock block = merger_.get_incomplete_block(entry.keys.begin);
    if (auto& [image, chunk_count] = blocks_[block.key]; chunk_count > 0) {
        block.older_chunks.erase(block.older_chunks.begin(), block.older_chunks.begin() + (chunk_count - 1));
        if (block.fallback == kOlderRuns && base_.is_base() && !is_map_lost(reader_.shard, block.key))
            block.fallback = kZeros;
        if (block.older_chunks.empty() && block.fallback == kZeros) image.fill_zeros();
        BlockEncoder encoder;
        const EncodedBlock encoded = encoder.encode_block(image);
        entry.location = base_.write_block(block.key, encoded.bytes, encoded.checksum);
    }
    base_.add_entry(entry);
    if (entry.is_incomplete()) base_.add_incomplete_block(std::move(block));
}

}  // namespace vdarray
