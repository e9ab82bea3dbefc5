#include "controller/data_path/range_index.h"

namespace vdarray {
namespace {

constexpr uint64_t kRegionSize = 8 * kKiB;  // Also the maximum length of a small range.

}  // namespace

RangeIndex::Key RangeIndex::make_key(const IoRequest& request, uint64_t arrival_number) {
    return {std::bit_width((request.length - 1) / kSectorSize), request.offset, request.offset + request.length,
            arrival_number};
}

void RangeIndex::add_mutation(const IoRequest& request, uint64_t arrival_number) {
    if (request.length == 0) return;
    auto& [small_ranges, other_ranges] = ranges_[request.volume];
    const SmallRange range{request.offset, request.offset + request.length, arrival_number};
    if (request.length > kRegionSize || !small_ranges.try_emplace(request.offset / kRegionSize, range).second)
        other_ranges.insert(make_key(request, arrival_number));
}

void RangeIndex::remove_mutation(const IoRequest& request, uint64_t arrival_number) {
    const auto volume = ranges_.find(request.volume);
    if (volume == ranges_.end()) return;
    auto& [small_ranges, other_ranges] = volume->second;
    const auto small_range = small_ranges.find(request.offset / kRegionSize);
    if (small_range != small_ranges.end() && small_range->second.arrival_number == arrival_number) {
        small_ranges.erase(small_range);
    } else {
        other_ranges.erase(make_key(request, arrival_number));
    }
    if (small_ranges.empty() && other_ranges.empty()) ranges_.erase(volume);
}

std::optional<uint64_t> RangeIndex::find_small_overlap(const VolumeRanges& volume, const IoRequest& request,
                                                       uint64_t request_number) {
    const uint64_t end_offset = request.offset + request.length;
    const auto is_earlier_overlap = [&](const auto& entry) {
        const SmallRange& range = entry.second;
        return range.arrival_number < request_number && range.offset < end_offset && request.offset < range.end_offset;
    };
    const auto& ranges = volume.small_ranges;
    const uint64_t first_region = std::max(request.offset, kRegionSize) / kRegionSize - 1;
    const uint64_t last_region = (std::max<uint64_t>(end_offset, 1) - 1) / kRegionSize;
    if (last_region - first_region > ranges.size()) {
        const auto entry = std::find_if(ranges.begin(), ranges.end(), is_earlier_overlap);
        return entry == ranges.end() ? std::nullopt : std::optional(entry->second.arrival_number);
    }
    for (uint64_t region = first_region; region <= last_region; ++region) {
        const auto entry = ranges.find(region);
        if (entry != ranges.end() && is_earlier_overlap(*entry)) return entry->second.arrival_number;
    }
    return std::nullopt;
}

// Visits each distinct range once, however many mutations have it.
std::optional<uint64_t> RangeIndex::find_earlier_overlap(const IoRequest& request, uint64_t request_number) const {
    const auto volume = ranges_.find(request.volume);
    if (volume == ranges_.end()) return std::nullopt;
    const auto& ranges = volume->second.other_ranges;
    for (auto range = ranges.begin(); range != ranges.end();) {
        const auto [size_class, offset, end_offset, arrival_number] = *range;
        const uint64_t min_offset = request.offset - std::min(request.offset, uint64_t{kSectorSize} << size_class);
        if (offset < min_offset) {
            range = ranges.lower_bound({size_class, min_offset, 0, 0});
        } else if (offset >= request.offset + request.length) {
            range = ranges.lower_bound({size_class + 1, 0, 0, 0});
        } else if (end_offset <= request.offset || arrival_number >= request_number) {
            range = ranges.lower_bound({size_class, offset, std::max(end_offset, request.offset) + 1, 0});
        } else {
            // The last one with this range starts after the others.
            return std::get<3>(*std::prev(ranges.lower_bound({size_class, offset, end_offset, request_number})));
        }
    }
    return find_small_overlap(volume->second, request, request_number);
}

}  // namespace vdarray
