#pragma once

#include <map>

#include "segment/segment_storage.h"
#include "support/scheduler.h"

namespace vdarray {

// Segment storage for benchmarks in which every block has the same incompressible contents. It drops the blocks and
// keeps the block map in a memory file, which does not count toward the resident size of the process.
// Latencies are simulated, and follow the reference configuration.
class PayloadFreeStorage final : public SegmentStorage {
public:
    explicit PayloadFreeStorage(SimulationRandom& random);
    PayloadFreeStorage(const PayloadFreeStorage&) = delete;
    ~PayloadFreeStorage() override;

    Task<> write_segment(ShardAddress shard, SegmentId segment, SegmentData data) override;
    // Blocks are returned without verification. A segment that was never written consists of blocks.
    Task<Result<Buffer>> read_strip(ShardAddress shard, StripRead read) override;
    Task<std::vector<SegmentId>> delete_segments(ShardAddress shard, std::vector<SegmentId> ids,
                                                 int max_attempt_count) override;
    std::span<const std::unique_ptr<DriveLink>> get_write_links() override { return {}; }
    Task<Result<std::vector<ListedSegment>>> list_segments(ShardAddress shard, bool needs_all_strips) override;

    const Buffer& get_block() const { return block_; }
    uint64_t get_stored_bytes() const { return stored_bytes_; }  // Includes segments that are being written.
    uint64_t get_written_map_bytes() const { return file_size_; }

    size_t size_scale = 1;        // A transfer takes as long as one of this many times its size.
    bool is_bucket_slow = false;  // A round trip takes 200 ms, and 1% of them stall.

private:
    struct MapExtent {
        uint32_t length = 0;
        uint64_t file_offset = 0;
    };
    struct Segment {
        uint64_t size = 0;
        uint64_t file_begin = 0;
        uint64_t file_end = 0;
        std::array<std::map<uint32_t, MapExtent>, kWideDataStripCount> map_extents;  // By offset in the strip.
    };

    std::map<uint32_t, MapExtent> store_map_extents(ByteSpan strip);
    std::optional<uint64_t> find_map_range(const Segment& segment, size_t strip_index, ByteRange range) const;
    Task<> wait_for_object_store(size_t size, size_t request_count);
    Task<> wait_for_slow_requests(size_t request_count, int round_trip_count, Duration hedge_delay);

    SimulationRandom& random_;
    const Buffer block_;
    const int file_;
    uint64_t file_size_ = 0;
    uint64_t stored_bytes_ = 0;
    std::map<std::pair<ShardId, SegmentId>, Segment> segments_;
};

}  // namespace vdarray
