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
            if (entry->is_incomplete()) reads.push_back(read_block(get_first_stack({entry, entries.end()})));
        }
        if (reads.empty()) co_return;
        has_timed_out_ = !co_await await_with_timeout(await_all(std::move(reads)), kReadTimeout);
    }
}

BlockCompletion::CombinedBlock BlockCompletion::list_chunks(EntryStack stack) const {
    using enum IncompleteBlock::Fallback;
    const BlockKey key = stack.front().keys.begin;
    const BlockVersion version = stack.front().version;
    const std::optional<VersionFilter> ancestry = context_.version_tree->make_filter(
        {get_version_branch(version, get_block_family(key)), get_version_generation(version) + 1});
    CombinedBlock combined;
    for (const MapEntry& entry : stack) {
        if (entry.version != version && !ancestry->is_visible(entry.version)) continue;
        if (!entry.is_tombstone()) combined.chunks.push_back(entry.location);
        const IncompleteBlock block =
            entry.is_incomplete() ? merger_.get_incomplete_block(entry) : IncompleteBlock{.fallback = kZeros};
        combined.chunks.insert(combined.chunks.end(), block.older_chunks.begin(), block.older_chunks.end());
        combined.fallback = block.fallback;
        if (block.fallback != kOlderEntries || !ancestry) return combined;
    }
    if (base_.is_base() && !is_map_lost(context_.reader.shard, key)) combined.fallback = kZeros;
    return combined;
}

Task<> BlockCompletion::read_block(EntryStack stack) {
    const BlockKey key = stack.front().keys.begin;
    CombinedBlock& block = blocks_[{key, stack.front().version}] = list_chunks(stack);
    for (; block.chunk_count < block.chunks.size() && block.image.missing_sectors != 0; ++block.chunk_count) {
        const ChunkAddress address = base_.get_footer().get_address(block.chunks[block.chunk_count]);
        if (unreadable_segments_.contains(address.segment)) co_return;
        if (!(co_await fill_from_chunk(context_.reader, {address, key}, context_.cipher, block.image)).ok()) {
            unreadable_segments_.insert(address.segment);
            co_return;
        }
    }
}

void BlockCompletion::add_entry(MapEntry entry) {
    IncompleteBlock block = merger_.get_incomplete_block(entry);
    if (auto& [chunks, fallback, image, chunk_count] = blocks_[{block.key, block.version}]; chunk_count > 0) {
        std::vector<ChunkLocation>& older_chunks = block.older_chunks;
        older_chunks.erase(older_chunks.begin(), older_chunks.begin() + std::min(older_chunks.size(), chunk_count - 1));
        if (chunk_count == chunks.size()) block.fallback = fallback;
        if (older_chunks.empty() && block.fallback == IncompleteBlock::Fallback::kZeros) image.fill_zeros();
        BlockEncoder encoder(context_.cipher);
        const EncodedBlock encoded = encoder.encode_block(image);
        entry.location = base_.write_block(block.key, encoded.bytes, encoded.checksum);
    }
    base_.add_entry(entry);
    if (entry.is_incomplete()) base_.add_incomplete_block(std::move(block));
}

}  // namespace vdarray
