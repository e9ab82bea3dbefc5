#include "drive/log_recovery.h"

#include <deque>

#include "common/mutation.h"
#include "io/async.h"

namespace vdarray {
namespace {

// Reads a ring forward with several reads in flight. Chunks overlap, so that every write lies whole in one of them.
class ReadAhead {
public:
    ReadAhead(Executor& executor, LogRing& ring, LogPosition begin, LogPosition end)
        : ring_(ring), next_chunk_position_(begin), end_(end), scope_(executor) {}

    bool contains(LogPosition position) const { return !chunk_.empty() && position < chunk_position_ + kChunkSize; }
    ByteSpan get_bytes(LogPosition position) const { return chunk_.get_span().subspan(position - chunk_position_); }

    Task<> advance_to(LogPosition position) {
        while (!contains(position)) {
            start_reads();
            chunk_position_ = reads_.front().first;
            chunk_ = co_await reads_.front().second;
            reads_.pop_front();
        }
    }

private:
    static constexpr size_t kChunkSize = 4 * kMiB - kMaxLogWriteSize;
    static constexpr size_t kReadsInFlight = 4;

    void start_reads() {
        for (; reads_.size() < kReadsInFlight && next_chunk_position_ < end_; next_chunk_position_ += kChunkSize) {
            const size_t length = std::min<uint64_t>(kChunkSize + kMaxLogWriteSize, end_ - next_chunk_position_);
            reads_.emplace_back(next_chunk_position_, start_task(scope_, ring_.read(next_chunk_position_, length)));
        }
    }

    LogRing& ring_;
    LogPosition next_chunk_position_;
    LogPosition end_;
    LogPosition chunk_position_ = 0;
    Buffer chunk_;
    std::deque<std::pair<LogPosition, Future<Buffer>>> reads_;
    TaskScope scope_;
};

struct ScanResult {
    LogPosition head_position = 0;     // The end of the last intact write.
    LogPosition durable_position = 0;  // The highest that was recorded anywhere.
    std::vector<LogWriteHeader> gaps;  // The filler for each damaged range below `head_position`.
};

Task<ScanResult> scan_ring(LogRing& ring, const Superblock& superblock, FragmentConsumer& consumer) {
    const LogPosition end = superblock.tail_position + ring.get_size();
    const uint64_t window = is_rule_enabled(Rule::kScanPastUnfinishedWrite) ? kLogWriteWindow : kBlockSize;
    ScanResult result{superblock.tail_position, superblock.durable_position};
    ReadAhead reader(co_await GetExecutor{}, ring, superblock.tail_position, end);
    std::vector<FragmentView> fragments;
    for (LogPosition position = result.head_position; position < std::min(end, result.head_position + window);) {
        if (!reader.contains(position)) co_await reader.advance_to(position);
        const ByteSpan bytes = reader.get_bytes(position);
        const std::optional<LogWriteHeader> header = ring.parse_header(position, bytes);
        if (header) result.durable_position = std::max(result.durable_position, header->durable_position);
        if (!header || header->size > end - position || !parse_write_fragments(*header, bytes, fragments)) {
            position += kBlockSize;
            continue;
        }
        if (const auto gap_size = static_cast<uint32_t>(position - result.head_position); gap_size > 0) {
            result.gaps.push_back({.position = result.head_position, .size = gap_size});
        }
        for (const FragmentView& fragment : fragments) {
            consumer(fragment.header.record, {position, static_cast<uint32_t>(fragment.bytes.data() - bytes.data())});
        }
        result.head_position = position += header->size;
    }
    co_return result;
}

}  // namespace

Task<Result<LogPosition>> recover_ring(LogRing& ring, const Superblock& superblock, FragmentConsumer consumer) {
    const ScanResult scan = co_await scan_ring(ring, superblock, consumer);
    const LogPosition first_damage = scan.gaps.empty() ? scan.head_position : scan.gaps.front().position;
    if (first_damage < scan.durable_position && is_rule_enabled(Rule::kCorruptDeviceIsBlank)) {
        co_return make_error(StatusCode::kDataLoss, "the write at position {} is damaged, and position {} was durable",
                             first_damage, scan.durable_position);
    }
    // This boot will record durable positions beyond the gaps, which the next recovery would take for corruption.
    for (const LogWriteHeader& filler : scan.gaps) co_await ring.write(filler, Buffer::allocate(kBlockSize));
    co_return scan.head_position;
}

}  // namespace vdarray
