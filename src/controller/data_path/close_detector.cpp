#include "controller/data_path/close_detector.h"

#include <ranges>

namespace vdarray {
namespace {

constexpr uint64_t kRegionSize = kReadPieceSize;  // A longer range counts as an access to every region.

// The sum of `offset` and `length` can overflow in an invalid forwarded piece.
auto list_regions(uint64_t offset, uint64_t length) {
    const uint64_t first_region = offset / kRegionSize;
    const uint64_t region_count = divide_rounding_up(offset % kRegionSize + length, kRegionSize);
    return std::views::iota(first_region, first_region + region_count);
}

}  // namespace

size_t CloseDetector::get_index(VolumeId volume, uint64_t region) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    return (volume * kMultiplier + region) * kMultiplier >> (64 - kIndexBitCount);
}

void CloseDetector::prefetch_region(const IoRequest& request) const {
    __builtin_prefetch(&last_accesses_[get_index(request.volume, request.offset / kRegionSize)]);
}

CloseMonitor::State CloseDetector::get_connection_state(const RoutedRequest& request, Instant now) const {
    CloseMonitor& monitor = *request.io.close_monitor;
    const std::optional<CloseMonitor::Query> last_query = monitor.get_last_open_query();
    if (last_query && now - last_query->time < kMaxResultAge && !has_access_since(request, last_query->access_count))
        return CloseMonitor::State::kOpen;
    return monitor.query_state(CloseMonitor::Query{now, access_count_});
}

bool CloseDetector::has_access_since(const RoutedRequest& request, uint64_t access_count) const {
    const auto [offset, length] = request.get_piece_range(request.next_piece_index);
    if (access_count < min_access_count_ || length > kRegionSize) return true;
    return std::ranges::any_of(list_regions(offset, length), [&](uint64_t region) {
        const Access& access = last_accesses_[get_index(request.io.volume, region)];
        return access.number > access_count && access.open_connection != request.io.close_monitor.get();
    });
}

void CloseDetector::record_access(const IoRequest& piece_request, const CloseMonitor* close_monitor) {
    if (piece_request.length == 0 || piece_request.length > kRegionSize) return invalidate_results();
    const Access access{++access_count_, close_monitor};
    for (const uint64_t region : list_regions(piece_request.offset, piece_request.length))
        last_accesses_[get_index(piece_request.volume, region)] = access;
}

}  // namespace vdarray
