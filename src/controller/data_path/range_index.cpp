#include "controller/data_path/range_index.h"

namespace vdarray {

RangeIndex::Key RangeIndex::make_key(const IoRequest& request, uint64_t arrival_number) {
    return {std::bit_width((request.length - 1) / kSectorSize), request.offset, request.offset + request.length,
            arrival_number};
}

void RangeIndex::add_mutation(const IoRequest& request, uint64_t arrival_number) {
    if (request.length > 0) ranges_[request.volume].insert(make_key(request, arrival_number));
}

void RangeIndex::remove_mutation(const IoRequest& request, uint64_t arrival_number) {
    const auto volume = ranges_.find(request.volume);
    if (volume == ranges_.end()) return;
    volume->second.erase(make_key(request, arrival_number));
    if (volume->second.empty()) ranges_.erase(volume);
}

// Visits each distinct range once, however many mutations have it.
std::optional<uint64_t> RangeIndex::find_earlier_overlap(const IoRequest& request, uint64_t request_number) const {
    const auto volume = ranges_.find(request.volume);
    if (volume == ranges_.end()) return std::nullopt;
    const auto& ranges = volume->second;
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
    return std::nullopt;
}

}  // namespace vdarray
