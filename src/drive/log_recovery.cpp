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
    std::vector<std::pair<RecordHeader, FragmentLocation>> salvaged_fragments;  // Of damaged and unfinished writes.
    std::vector<std::pair<RecordHeader, LogPosition>> salvaged_headers;         // Likewise, with the write's position.
};

Task<ScanResult> scan_ring(LogRing& ring, const Superblock& superblock, FragmentConsumer& consumer) {
    const LogPosition end = superblock.tail_position + ring.get_size();
    const uint64_t window = is_rule_enabled(Rule::kScanPastUnfinishedWrite) ? kLogWriteWindow : kBlockSize;
    ScanResult result{std::max(superblock.tail_position, superblock.damage_end_position), superblock.durable_position};
    ReadAhead reader(co_await GetExecutor{}, ring, superblock.tail_position, end);
    std::vector<FragmentView> fragments;
    const auto get_scan_end = [&] {
        return std::min(end, std::max(result.head_position, result.durable_position) + window);
    };
    for (LogPosition position = superblock.tail_position; position < get_scan_end();) {
        if (!reader.contains(position)) co_await reader.advance_to(position);
        const ByteSpan bytes = reader.get_bytes(position);
        const std::optional<LogWriteHeader> header = ring.parse_header(position, bytes);
        if (header) result.durable_position = std::max(result.durable_position, header->durable_position);
        const auto get_location = [&](const FragmentView& fragment) {
            return FragmentLocation{position, static_cast<uint32_t>(fragment.bytes.data() - bytes.data())};
        };
        if (!header || header->size > end - position || !parse_write_fragments(*header, bytes, fragments)) {
            const SalvagedWrite salvaged = ring.salvage_fragments(position, bytes);
            for (const FragmentView& fragment : salvaged.fragments) {
                result.salvaged_fragments.emplace_back(fragment.header.record, get_location(fragment));
            }
            for (const RecordHeader& record : salvaged.headers) result.salvaged_headers.emplace_back(record, position);
            position += kBlockSize;
            continue;
        }
        if (position > result.head_position) {
            result.gaps.push_back(
                {.position = result.head_position, .size = static_cast<uint32_t>(position - result.head_position)});
        }
        for (const FragmentView& fragment : fragments) consumer(fragment.header.record, get_location(fragment));
        position += header->size;
        result.head_position = std::max(result.head_position, position);
    }
    co_return result;
}

}  // namespace

Task<RecoveredRing> recover_ring(LogRing& ring, const Superblock& superblock, FragmentConsumer consumer) {
    uint32_t fragment_count = 0;
    uint32_t count_in_known_damage = 0;
    FragmentConsumer add_fragment = [&](const RecordHeader& header, FragmentLocation location) {
        ++fragment_count;
        count_in_known_damage += location.write_position < superblock.damage_end_position;
        consumer(header, location);
    };
    const ScanResult scan = co_await scan_ring(ring, superblock, add_fragment);
    std::vector<RecordHeader> salvaged_headers;
    const auto add_salvaged_fragments = [&](LogPosition begin, LogPosition end) {
        for (const auto& [header, position] : scan.salvaged_headers) {
            if (position >= begin && position < end) salvaged_headers.push_back(header);
        }
        for (const auto& [header, location] : scan.salvaged_fragments) {
            const LogPosition fragment_end = location.get_position() + get_fragment_size(header);
            if (fragment_end > begin && fragment_end <= end) add_fragment(header, location);
        }
    };
    add_salvaged_fragments(0, superblock.damage_end_position);
    LogPosition first_damage = scan.gaps.empty() ? scan.head_position : scan.gaps.front().position;
    if (superblock.tail_position < superblock.damage_end_position &&
        count_in_known_damage < superblock.intact_fragment_count) {
        first_damage = superblock.tail_position;
    }
    if (first_damage < scan.durable_position && is_rule_enabled(Rule::kCorruptDeviceIsBlank)) {
        const LogPosition head_position = std::max(scan.head_position, scan.durable_position);
        add_salvaged_fragments(superblock.damage_end_position, head_position);
        const Status damage =
            make_error(StatusCode::kDataLoss, "a write from position {} on is damaged, and position {} was durable",
                       first_damage, scan.durable_position);
        co_return RecoveredRing{head_position, damage, fragment_count, std::move(salvaged_headers)};
    }
    // This boot will record durable positions beyond the gaps, which the next recovery would take for corruption.
    for (const LogWriteHeader& filler : scan.gaps) co_await ring.write(filler, Buffer::allocate(kBlockSize));
    co_return RecoveredRing{.head_position = scan.head_position, .salvaged_headers = std::move(salvaged_headers)};
}

}  // namespace vdarray
