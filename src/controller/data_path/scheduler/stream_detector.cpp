#include "controller/data_path/scheduler/stream_detector.h"

#include <algorithm>
#include <bit>

#include "common/bytes.h"

namespace vdarray {
namespace {

constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;
constexpr uint64_t kRegionSize = 64 * kKiB;       // Candidates that end in the same region share an entry.
constexpr uint32_t kMaxLogBlockSize = 16 * kKiB;  // A commit rewrites the partial last block of its predecessor.
// Concurrent commits arrive out of order if they use different queues, or wait for their data or for a proof.
constexpr uint64_t kMaxDistanceAhead = 256 * kKiB;
constexpr uint64_t kMaxDistanceBehind = 1 * kMiB;
// A checkpoint writes a few adjacent pages by chance, and rewrites whole pages, but never extends a previous write.
constexpr int kMinStreamScore = 4;
constexpr int kMinRewrittenPageCount = 2;  // For a log that writes whole pages.
constexpr int kMaxScore = 64;
constexpr size_t kMaxTrackedKeyCount = 16384;
constexpr uint16_t kFirstRewriteStream = 6;  // Shared streams have even ids. RequestScheduler uses 2 and 4.

}  // namespace

bool StreamDetector::Extent::is_rewritten_by(const Extent& next) const {
    const uint64_t overlap = end - next.get_start();
    return next.is_write && overlap > 0 && overlap <= std::min({length, next.length, kMaxLogBlockSize});
}

bool StreamDetector::TrackedStream::is_near_head(const Extent& extent) const {
    return extent.get_start() - (head.end - kMaxDistanceBehind) <= kMaxDistanceBehind + kMaxDistanceAhead;
}

bool StreamDetector::TrackedStream::try_to_continue(Extent extent) {
    if (!is_near_head(extent)) return false;
    // A log can commit twice within the block at its head. A second write of any other page shows nothing.
    const auto is_extended = [&](const Extent& other) {
        return other.is_rewritten_by(extent) && extent.end != other.end;
    };
    const auto is_adjacent = [&](const Extent& other) { return other.end == extent.get_start(); };
    const bool is_rewrite = head.is_rewritten_by(extent) || std::ranges::any_of(out_of_order_extents, is_extended);
    // The adjacent pages of a checkpoint just beyond a log must not take over its head.
    if (!is_rewrite && !is_adjacent(head) &&
        (stream.is_log || std::ranges::none_of(out_of_order_extents, is_adjacent))) {
        return false;
    }
    extent.score = std::min(head.score + (is_rewrite ? kMinStreamScore : 1), kMaxScore);
    head = extent;
    stream.is_log |= is_rewrite;
    return true;
}

bool StreamDetector::TrackedStream::try_to_add_out_of_order(Extent extent) {
    if (!extent.is_write || extent.length > kMaxRecordPayload || head.score <= 2 * kMinStreamScore) return false;
    const bool has_wrapped = extent.get_start() == start_position;
    if (!has_wrapped && !is_near_head(extent)) return false;
    extent.score = --head.score;
    std::shift_right(out_of_order_extents.begin(), out_of_order_extents.end(), 1);
    out_of_order_extents.front() = extent;
    if (has_wrapped) head = extent;
    return true;
}

StreamDetector::Stream StreamDetector::classify_request(const IoRequest& request) {
    if (get_data_size(request) == 0) return {};
    const bool is_write = request.operation == IoOperation::kWrite;
    const uint64_t key = uint64_t{request.volume} * 2 + is_write;
    const Extent extent{key * kHashMultiplier + request.offset + request.length, static_cast<uint32_t>(request.length),
                        is_write};
    if (const auto entry = streams_.find(key); entry != streams_.end()) {
        for (const auto try_to_add : {&TrackedStream::try_to_continue, &TrackedStream::try_to_add_out_of_order}) {
            for (TrackedStream& tracked : entry->second) {
                if ((tracked.*try_to_add)(extent)) return tracked.stream;
            }
        }
    }
    return add_candidate(key, extent);
}

// Adjacent regions mostly share a cache line.
StreamDetector::Extent& StreamDetector::get_candidate(uint64_t position) {
    constexpr size_t kCandidatesPerLine = kCacheLineSize / sizeof(Extent);
    const uint64_t region = position / kRegionSize;
    const uint64_t line = region / kCandidatesPerLine * kHashMultiplier >> 40;
    return candidates_[(line * kCandidatesPerLine + region % kCandidatesPerLine) % kCandidateCount];
}

StreamDetector::Stream StreamDetector::add_candidate(uint64_t key, Extent extent) {
    for (const uint64_t position : {extent.get_start(), extent.get_start() + kMaxLogBlockSize}) {
        Extent& candidate = get_candidate(position);
        if (candidate.end == extent.end && candidate.is_rewritten_by(extent)) {
            extent.score = std::min(candidate.score + 1, kMaxScore);
            extent.is_page_rewrite = true;
            extent.rewritten_page_count = candidate.rewritten_page_count + !candidate.is_page_rewrite;
            break;
        }
        TrackedStream tracked{.head = candidate,
                              .start_position = candidate.get_start(),
                              .stream = {static_cast<uint16_t>(extent.end * kHashMultiplier >> 48 | 1),
                                         candidate.rewritten_page_count >= kMinRewrittenPageCount}};
        if (!tracked.try_to_continue(extent)) continue;
        extent = tracked.head;
        extent.rewritten_page_count = candidate.is_page_rewrite ? candidate.rewritten_page_count : 0;
        candidate = {};
        if (!tracked.stream.is_log && (extent.score < kMinStreamScore || extent.rewritten_page_count > 0)) break;
        track_stream(key, tracked);
        return tracked.stream;
    }
    Extent& candidate = get_candidate(extent.end);
    if (candidate.score <= extent.score) {
        candidate = extent;
    } else {
        --candidate.score;
    }
    if (extent.rewritten_page_count == 0) return {};
    // Either a log that has not advanced yet, or one of a checkpoint's many pages, which must not each become a flow.
    // Pages with a similar number of rewrites share a stream.
    return {.id = static_cast<uint16_t>(kFirstRewriteStream + 2 * std::bit_width(extent.score / 2U))};
}

// The other streams of `key` lose a point, so that those that have ended are replaced in time.
void StreamDetector::track_stream(uint64_t key, const TrackedStream& stream) {
    if (streams_.size() == kMaxTrackedKeyCount) streams_.clear();
    TrackedStreams& streams = streams_[key];
    for (TrackedStream& other : streams) other.head.score -= other.head.score > 0;
    *std::ranges::min_element(streams, {}, [](const TrackedStream& other) { return other.head.score; }) = stream;
}

}  // namespace vdarray
