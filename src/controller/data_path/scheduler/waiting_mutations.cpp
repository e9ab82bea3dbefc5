#include "controller/data_path/scheduler/waiting_mutations.h"

namespace vdarray {

WaitingMutations::Key WaitingMutations::make_key(const Flow::Entry& entry) {
    const IoRequest& request = entry.request->io;
    return {std::bit_width((request.length - 1) / kMaxRecordPayload), request.offset, entry.arrival_number};
}

void WaitingMutations::add_mutation(const Flow::Entry& entry) {
    const IoRequest& request = entry.request->io;
    if (request.length > 0) end_offsets_[request.volume][make_key(entry)] = request.offset + request.length;
}

void WaitingMutations::remove_mutation(const Flow::Entry& entry) {
    const auto volume = end_offsets_.find(entry.request->io.volume);
    if (volume == end_offsets_.end()) return;
    volume->second.erase(make_key(entry));
    if (volume->second.empty()) end_offsets_.erase(volume);
}

bool WaitingMutations::has_earlier_overlap(const Flow::Entry& entry) const {
    const IoRequest& request = entry.request->io;
    const auto volume = end_offsets_.find(request.volume);
    if (volume == end_offsets_.end()) return false;
    const auto& ranges = volume->second;
    for (auto range = ranges.begin(); range != ranges.end();) {
        const auto [size_class, offset, arrival_number] = range->first;
        const uint64_t min_offset =
            request.offset - std::min(request.offset, uint64_t{kMaxRecordPayload} << size_class);
        if (offset < min_offset) {
            range = ranges.lower_bound({size_class, min_offset, 0});
        } else if (offset >= request.offset + request.length) {
            range = ranges.lower_bound({size_class + 1, 0, 0});
        } else if (arrival_number >= entry.arrival_number) {
            range = ranges.lower_bound({size_class, offset + 1, 0});
        } else if (range->second > request.offset) {
            return true;
        } else {
            ++range;
        }
    }
    return false;
}

}  // namespace vdarray
