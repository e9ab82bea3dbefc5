#include "drive/slots/read_plan.h"

#include <absl/container/inlined_vector.h>

namespace vdarray {
namespace {

constexpr uint64_t kMaxGapSize = 16 * kKiB;  // Reading this much costs less than another request, even on tmpfs.

// The reads fill one buffer, back to back. The pieces are the requested parts of that buffer, in ascending order.
struct ReadPlan {
    void add_extent(Extent extent) {
        if (reads.empty() || extent.offset < previous_end || extent.offset - previous_end > kMaxGapSize) {
            reads.push_back({extent.offset - extent.offset % alignment, 0});
        }
        Extent& read = reads.back();
        const uint64_t buffer_offset = buffer_size - read.size;
        read.size = round_up(extent.get_end(), alignment) - read.offset;
        buffer_size = buffer_offset + read.size;
        pieces.push_back({buffer_offset + extent.offset - read.offset, extent.size});
        previous_end = extent.get_end();
    }

    uint64_t alignment = 1;
    absl::InlinedVector<Extent, 2> reads;
    absl::InlinedVector<Extent, 2> pieces;
    uint64_t buffer_size = 0;
    uint64_t previous_end = 0;
};

Result<ReadPlan> plan_reads(bool is_direct, std::span<const SlotEntry> slots, std::span<const ByteRange> ranges) {
    ReadPlan plan{.alignment = is_direct ? kBlockSize : 1};
    for (const ByteRange& range : ranges) {
        if (!range.is_within(slots.front().strip_size)) {
            return make_error(StatusCode::kOutOfRange, "offset={} length={} exceed the strip size {}", range.offset,
                              range.length, slots.front().strip_size);
        }
        for (const SlotEntry& slot : slots) {
            const uint32_t start = std::max(range.offset, slot.strip_offset);
            const uint32_t end = std::min(range.offset + range.length, slot.strip_offset + slot.slot_size);
            if (start < end) plan.add_extent({slot.file_offset + start - slot.strip_offset, end - start});
        }
    }
    return plan;
}

Task<Status> read_with_permit(const AsyncFile& file, uint64_t offset, Buffer destination, Semaphore& submission_limit) {
    const Semaphore::Permit permit = co_await submission_limit.acquire_permit();
    co_return co_await file.read(offset, std::move(destination));
}

}  // namespace

Task<Result<Buffer>> read_slot_ranges(const AsyncFile& file, bool is_direct, std::span<const SlotEntry> slots,
                                      std::span<const ByteRange> ranges, Semaphore& submission_limit) {
    const Result<ReadPlan> plan = plan_reads(is_direct, slots, ranges);
    CO_RETURN_IF_ERROR(plan.status());
    if (plan->pieces.empty()) co_return Buffer();
    const Buffer buffer = Buffer::allocate(plan->buffer_size);
    if (plan->reads.size() == 1) {
        CO_RETURN_IF_ERROR(co_await read_with_permit(file, plan->reads.front().offset, buffer, submission_limit));
    } else {
        std::vector<Task<Status>> reads;
        reads.reserve(plan->reads.size());
        for (uint64_t offset = 0; const Extent& read : plan->reads) {
            reads.push_back(read_with_permit(file, read.offset, buffer.get_slice(offset, read.size), submission_limit));
            offset += read.size;
        }
        for (const Status& status : co_await await_all(std::move(reads))) CO_RETURN_IF_ERROR(status);
    }

    const uint64_t start = plan->pieces.front().offset;
    uint64_t end = start;
    for (const Extent& piece : plan->pieces) {
        if (piece.offset != end) std::memmove(buffer.data() + end, buffer.data() + piece.offset, piece.size);
        end += piece.size;
    }
    co_return buffer.get_slice(start, end - start);
}

}  // namespace vdarray
