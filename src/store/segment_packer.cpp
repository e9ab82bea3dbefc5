#include "store/segment_packer.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/checksum.h"

namespace vdarray {
namespace {

// Blocks whose keys are at most this far apart are likely to be read together.
constexpr BlockKey kMaxClusteredKeyDistance = 32;
constexpr size_t kMaxClusteredStripeUnit = 128 * kKiB;  // A row of them is still in the CPU's cache for its parity.
constexpr BlockKey kBlocksPerDatabasePage = 4;

}  // namespace

size_t get_segment_block_capacity(size_t strip_size, size_t data_strip_count) {
    constexpr size_t kRunBytesPerBlock = 20;
    constexpr size_t kRunBytesPerStrip = 512;
    return data_strip_count * ((strip_size - kRunBytesPerStrip) /
                               (kBlockSize + kEncryptionOverhead + kChunkTrailerSize + kRunBytesPerBlock));
}

size_t get_segment_pipeline_depth(uint64_t segment_size, uint64_t min_pipeline_bytes) {
    constexpr size_t kPipelineBytes = 100 * kMiB;  // 500 MB/s at an upload latency of 200 ms.
    return std::max(std::clamp<size_t>(kPipelineBytes / segment_size, 3, 20), 1 + min_pipeline_bytes / segment_size);
}

SegmentPacker::SegmentPacker(const JobContext& context, const SegmentCounters& counters, Placement placement,
                             uint64_t min_pipeline_bytes)
    : context_(context),
      counters_(counters),
      placement_(placement),
      min_pipeline_bytes_(min_pipeline_bytes),
      scope_(context.executor) {}

ChunkAddress SegmentPacker::append_chunk(BlockKey key, ByteSpan bytes, uint32_t checksum) {
    ASSERT_INVARIANT(bytes.size() <= get_max_chunk_length(), "a chunk of {} bytes exceeds store.strip_size={}",
                     bytes.size(), context_.strip_size);
    select_strip(bytes.size() + kChunkTrailerSize, compute_stripe_unit(key));
    previous_key_ = key;
    expected_size_ -= std::min<uint64_t>(expected_size_, bytes.size());
    const ChunkAddress address{segment_id_, strip_index_, segment_->get_sizes()[strip_index_],
                               static_cast<uint32_t>(bytes.size())};
    const uint32_t trailer = checksum ^ compute_identity_checksum(context_.reader.shard, {address, key});
    segment_->append_bytes(strip_index_, bytes);
    segment_->append_bytes(strip_index_, get_object_bytes(trailer));
    return address;
}

// A read costs two messages for each strip that it spans, so clustered blocks stay in one strip. The unit shrinks
// toward the end of the data, where it would become padding.
size_t SegmentPacker::compute_stripe_unit(BlockKey key) const {
    const size_t min_unit = std::min<size_t>(context_.strip_size / 64, 16 * kKiB);
    if (key == kMapChunkKey || key - previous_key_ > kMaxClusteredKeyDistance) return min_unit;
    const size_t unit = std::clamp<size_t>(expected_size_ / (2 * segment_id_.get_data_strip_count()), min_unit,
                                           std::min(context_.strip_size / 4, kMaxClusteredStripeUnit));
    return key / kBlocksPerDatabasePage == previous_key_ / kBlocksPerDatabasePage ? unit + min_unit : unit;
}

void SegmentPacker::select_strip(size_t size, size_t stripe_unit) {
    if (segment_) {
        const auto& sizes = segment_->get_sizes();
        const auto shortest = std::ranges::min_element(sizes);
        const size_t limit = std::min(context_.strip_size, *shortest + stripe_unit);
        if (sizes[strip_index_] + size > limit) strip_index_ = shortest - sizes.begin();
        if (sizes[strip_index_] + size <= context_.strip_size) return;
        seal_segment();
    }
    segment_id_ = context_.allocator->allocate_id(placement_);
    segment_.emplace(segment_id_.get_width(), context_.strip_size);
    strip_index_ %= segment_id_.get_data_strip_count();
}

void SegmentPacker::seal_segment() {
    if (!segment_) return;
    scope_.spawn(write_segment(segment_id_, *std::exchange(segment_, std::nullopt)));
}

Task<> SegmentPacker::write_segment(SegmentId id, SegmentData data) {
    const size_t size = id.get_data_strip_count() * std::ranges::max(data.get_sizes());
    ++in_flight_count_;
    context_.allocator->refund_space(id, placement_,
                                     1 - 1.0 * size / (id.get_data_strip_count() * context_.strip_size));
    if (context_.size) context_.size->add_written_bytes(context_.reader.shard.get_drive_groups(id), size);
    const ChunkReader& reader = context_.reader;
    if (!reader.upload_backlog || !reader.upload_backlog->is_open()) {
        co_await reader.storage.write_segment(reader.shard, id, std::move(data));
    } else if (!co_await reader.storage.write_or_store_segment(reader.shard, id, std::move(data))) {
        reader.upload_backlog->add_segment(id);
        context_.metrics.deferred_segments.Increment();
    }
    --in_flight_count_;
    counters_.segments.Increment();
    counters_.bytes.Increment(size);
    segment_written_.notify_all();
}

Task<> SegmentPacker::yield_thread() {
    co_await sleep_for(0ns);
    const size_t pipeline_depth = get_segment_pipeline_depth(get_segment_capacity(), min_pipeline_bytes_);
    while (in_flight_count_ + 1 >= pipeline_depth) co_await segment_written_.wait();
}

Task<> SegmentPacker::wait_until_written() {
    while (in_flight_count_ > 0) co_await segment_written_.wait();
}

}  // namespace vdarray
