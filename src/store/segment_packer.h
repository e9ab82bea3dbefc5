#pragma once

#include "store/job_runner.h"

namespace vdarray {

// Returns how many uncompressed blocks fit in one segment together with their run.
size_t get_segment_block_capacity(size_t strip_size, size_t data_strip_count = kNarrowDataStripCount);
// Returns how many segments one writer, or one shard's flush, is filling or writing at a time.
size_t get_segment_pipeline_depth(uint64_t segment_size, uint64_t min_pipeline_bytes = 0);

// Packs chunks into as many segments as they need, and writes each one as soon as it is full. Strips are padded to a
// common length, so they are filled evenly.
class SegmentPacker {
public:
    // At least `min_pipeline_bytes` of segments may be in flight.
    SegmentPacker(const JobContext& context, const SegmentCounters& counters,
                  Placement placement = Placement::kProportional, uint64_t min_pipeline_bytes = 0);

    // `checksum` is the CRC32C of `bytes`, which must not exceed get_max_chunk_length().
    ChunkAddress append_chunk(BlockKey key, ByteSpan bytes, uint32_t checksum);
    size_t get_max_chunk_length() const {
        return std::min<size_t>(context_.strip_size - kChunkTrailerSize, kMaxChunkLength);
    }
    // Estimates the bytes of the chunks that will follow. Too high a `size` costs padding, and too low a one splits
    // reads.
    void set_expected_size(uint64_t size) { expected_size_ = size; }
    // Lets the thread's other tasks run, and waits while too many segments are in flight.
    Task<> yield_thread();
    // Starts to write the segment being filled, if there is one.
    void seal_segment();
    Task<> wait_until_written();

private:
    // Returns by how many bytes the current strip may exceed the shortest one, if the chunk of `key` is added to it.
    size_t compute_stripe_unit(BlockKey key) const;
    // Of the current segment, or else of the last one.
    uint64_t get_segment_capacity() const { return segment_id_.get_data_strip_count() * context_.strip_size; }
    void select_strip(size_t size, size_t stripe_unit);
    Task<> write_segment(SegmentId id, SegmentData data);

    const JobContext& context_;
    const SegmentCounters& counters_;
    const Placement placement_;
    const uint64_t min_pipeline_bytes_;
    std::optional<SegmentData> segment_;
    SegmentId segment_id_;
    uint8_t strip_index_ = 0;
    BlockKey previous_key_ = kMapChunkKey;
    uint64_t expected_size_ = 0;
    size_t in_flight_count_ = 0;
    Condition segment_written_;
    TaskScope scope_;
};

}  // namespace vdarray
