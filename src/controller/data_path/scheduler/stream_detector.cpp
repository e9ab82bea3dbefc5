#include "controller/data_path/scheduler/stream_detector.h"

#include <bit>

namespace vdarray {
namespace {

constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;
constexpr uint64_t kRegionSize = 64 * kKiB;       // Requests that end in the same region share an entry.
constexpr uint64_t kMaxLogBlockSize = 16 * kKiB;  // A commit rewrites the partial last block of its predecessor.
// A checkpoint writes a few adjacent pages by chance, and rewrites whole pages, but never extends a previous write.
constexpr int kMinStreamScore = 4;
constexpr int kMaxScore = 64;
constexpr uint16_t kFirstRewriteStream = 6;  // Shared streams have even ids. RequestScheduler uses 2 and 4.

}  // namespace

StreamDetector::Entry& StreamDetector::get_entry(uint64_t position) {
    return entries_[position / kRegionSize * kHashMultiplier >> (64 - kIndexBitCount)];
}

StreamDetector::Stream StreamDetector::classify_request(const IoRequest& request) {
    if (get_data_size(request) == 0) return {};
    const bool is_write = request.operation == IoOperation::kWrite;
    // Each volume and direction has its own range of positions.
    const uint64_t position = (uint64_t{request.volume} * 2 + is_write) * kHashMultiplier + request.offset;
    Entry current{.end_position = position + request.length,
                  .rewritable_size = static_cast<uint16_t>(is_write ? std::min(request.length, kMaxLogBlockSize) : 0)};
    bool is_page_rewrite = false;  // Ends where an earlier write ended that has no stream id.
    for (const uint64_t candidate : {position, position + kRegionSize, position - kRegionSize}) {
        Entry& previous = get_entry(candidate);
        const uint64_t overlap = previous.end_position - position;
        // Concurrent commits can arrive out of order.
        const bool is_near_log = previous.stream.id != 0 && previous.stream.is_log &&
                                 previous.score > 2 * kMinStreamScore && overlap + 2 * kRegionSize <= 4 * kRegionSize;
        const bool is_continuation = overlap <= std::min(previous.rewritable_size, current.rewritable_size);
        if (!is_continuation && !is_near_log) continue;
        is_page_rewrite = previous.stream.id == 0 && overlap == request.length;
        const int increment = overlap > 0 && !is_page_rewrite ? kMinStreamScore : 1;
        current.score = std::min(previous.score + (is_continuation ? increment : -1), kMaxScore);
        current.stream = {previous.stream.id, previous.stream.is_log || overlap > 0};
        previous.score = 0;
        break;
    }
    if (current.stream.id == 0 && current.score >= kMinStreamScore && !is_page_rewrite) {
        current.stream.id = position * kHashMultiplier >> 48 | 1;
    }
    Entry& entry = get_entry(current.end_position);
    if (current.stream.id != 0 || entry.score <= current.score) {
        entry = current;
    } else {
        --entry.score;
    }
    if (current.stream.id != 0 || !current.stream.is_log) return current.stream;
    // Either a log that has not advanced yet, or one of a checkpoint's many pages, which must not each become a flow.
    // Pages with a similar number of rewrites share a stream.
    return {.id = static_cast<uint16_t>(kFirstRewriteStream + 2 * std::bit_width(current.score / 2U))};
}

}  // namespace vdarray
