#include "payload_free_storage.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "io/async.h"
#include "store/chunk.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

constexpr size_t kBlockChunkSize = kBlockSize + kChunkTrailerSize;
constexpr size_t kBlockPrefixSize = 16;  // Enough to tell a block from a chunk of the map.
constexpr Duration kDriveReadLatency = 500us;
constexpr Duration kDriveTimePerByte = 2ns;
// BucketGuard adds one round trip to each request, and two to the upload of a root copy.
constexpr Duration kSlowRoundTripTime = 200ms;
// After these, RequestPolicy repeats a stalled request of a drive, and one of a controller.
constexpr Duration kSlowHedgeDelay = 650ms;
constexpr Duration kHungHedgeDelay = 1s;

}  // namespace

PayloadFreeStorage::PayloadFreeStorage(SimulationRandom& random)
    : random_(random), block_(make_random_buffer(kBlockSize, 1)), file_(memfd_create("block-map", 0)) {
    ASSERT_INVARIANT(file_ >= 0, "memfd_create failed with errno={}", errno);
}

PayloadFreeStorage::~PayloadFreeStorage() { close(file_); }

Task<> PayloadFreeStorage::wait_for_slow_requests(size_t request_count, int round_trip_count, Duration hedge_delay) {
    const bool has_stall = random_.generate_fraction() > std::pow(0.99, request_count * round_trip_count);
    co_await sleep_for(round_trip_count * kSlowRoundTripTime + (has_stall ? hedge_delay : 0ns));
}

Task<> PayloadFreeStorage::wait_for_object_store(size_t size, size_t request_count) {
    constexpr Duration kTimePerByte = 10ns;
    if (is_bucket_slow) co_await wait_for_slow_requests(request_count, 2, kSlowHedgeDelay);
    double slowest_jitter = 0;
    for (; request_count > 0; --request_count) {
        slowest_jitter = std::max(slowest_jitter, random_.generate_exponential(Duration(10ms).count()));
    }
    co_await sleep_for(20ms + size_scale * size * kTimePerByte + Duration(std::llround(slowest_jitter)));
}

Task<> PayloadFreeStorage::write_segment(ShardAddress shard, SegmentId id, SegmentData data) {
    const size_t strip_size = std::ranges::max(data.get_sizes());
    Segment& segment = segments_[{shard.shard, id}];
    segment = {.size = id.get_data_strip_count() * strip_size, .file_begin = file_size_};
    for (size_t index = 0; index < id.get_data_strip_count(); ++index) {
        segment.map_extents[index] = store_map_extents(data.get_strip(index));
    }
    segment.file_end = file_size_;
    stored_bytes_ += segment.size;
    co_await wait_for_object_store(strip_size, id.get_width());
}

std::map<uint32_t, PayloadFreeStorage::MapExtent> PayloadFreeStorage::store_map_extents(ByteSpan strip) {
    std::map<uint32_t, MapExtent> extents;
    for (size_t offset = 0; offset < strip.size(); offset += kBlockChunkSize) {
        const uint8_t* begin = strip.data() + offset;
        const void* block = memmem(begin, strip.size() - offset, block_.data(), kBlockPrefixSize);
        const uint32_t length = block == nullptr ? strip.size() - offset : static_cast<const uint8_t*>(block) - begin;
        if (length == 0) continue;
        ASSERT_INVARIANT(pwrite(file_, begin, length, file_size_) == length, "pwrite failed with errno={}", errno);
        extents[offset] = {length, file_size_};
        file_size_ += length;
        offset += length;
    }
    return extents;
}

std::optional<uint64_t> PayloadFreeStorage::find_map_range(const Segment& segment, size_t strip_index,
                                                           ByteRange range) const {
    const auto& extents = segment.map_extents[strip_index];
    const auto next = extents.upper_bound(range.offset);
    if (next == extents.begin()) return std::nullopt;
    const auto& [offset, extent] = *std::prev(next);
    if (range.offset >= offset + extent.length) return std::nullopt;
    return extent.file_offset + range.offset - offset;
}

Task<Result<Buffer>> PayloadFreeStorage::read_strip(ShardAddress shard, StripRead read) {
    size_t size = 0;
    for (const ByteRange& range : read.ranges) size += range.length;
    co_await sleep_for(kDriveReadLatency + size_scale * size * kDriveTimePerByte);
    const Buffer bytes = Buffer::allocate(size);
    const auto segment = segments_.find({shard.shard, read.segment});
    if (segment == segments_.end() || !find_map_range(segment->second, read.strip_index, read.ranges.front())) {
        for (size_t offset = 0; offset < size; offset += kBlockChunkSize) {
            std::memcpy(bytes.data() + offset, block_.data(), kBlockPrefixSize);
        }
        co_return bytes;
    }
    uint8_t* destination = bytes.data();
    for (const ByteRange& range : read.ranges) {
        const uint64_t file_offset = *find_map_range(segment->second, read.strip_index, range);
        destination += pread(file_, destination, range.length, file_offset);
    }
    ASSERT_INVARIANT(read.is_valid(bytes), "segment number={} fails its checksum", read.segment.number);
    co_return bytes;
}

Task<std::vector<SegmentId>> PayloadFreeStorage::delete_segments(ShardAddress shard, std::vector<SegmentId> ids,
                                                                 int /*max_attempt_count*/) {
    // FakeStoreLog has the reference latency for the root copy, and none for the three listings of the search for
    // holds.
    if (is_bucket_slow) {
        co_await wait_for_slow_requests(1, 4, kHungHedgeDelay);
        co_await wait_for_slow_requests(3, 2, kHungHedgeDelay);
    }
    co_await wait_for_object_store(0, kDriveGroupSize);
    for (const SegmentId& id : ids) {
        const auto node = segments_.extract({shard.shard, id});
        if (node.empty()) continue;
        const Segment& segment = node.mapped();
        stored_bytes_ -= segment.size;
        fallocate(file_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, segment.file_begin,
                  segment.file_end - segment.file_begin);
    }
    co_return std::vector<SegmentId>();
}

// Benchmarks have no crashes, and so no orphans.
Task<Result<std::vector<ListedSegment>>> PayloadFreeStorage::list_segments(ShardAddress /*shard*/,
                                                                           bool /*needs_all_strips*/) {
    co_return std::vector<ListedSegment>();
}

}  // namespace vdarray
