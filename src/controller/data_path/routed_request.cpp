#include "controller/data_path/routed_request.h"

namespace vdarray {
namespace {

// Large transfers are split at multiples of the piece size, so that no aligned page is torn.
uint32_t count_pieces(const IoRequest& request) {
    const uint64_t size = request.operation == IoOperation::kWrite ? kMaxRecordPayload : kReadPieceSize;
    if (get_data_size(request) <= size) return 1;
    return divide_rounding_up(request.offset + request.length, size) - request.offset / size;
}

}  // namespace

RoutedRequest::RoutedRequest(IoRequest&& request, Callback<IoResult>&& callback, Instant arrival_time)
    : io(std::move(request)),
      on_complete(std::move(callback)),
      arrival_time(arrival_time),
      piece_count(count_pieces(io)) {
    if (piece_count > 1 && !is_mutation(io.operation)) split_read = std::make_unique<SplitRead>(io.offset, io.length);
}

SplitRead::Range RoutedRequest::get_piece_range(uint32_t index) const {
    if (split_read) return split_read->get_round_ranges()[index];
    if (piece_count == 1) return {io.offset, io.length};
    const uint64_t aligned_offset = (io.offset / kMaxRecordPayload + index) * kMaxRecordPayload;
    const uint64_t offset = std::max(aligned_offset, io.offset);
    return {offset, std::min(aligned_offset + kMaxRecordPayload, io.offset + io.length) - offset};
}

uint32_t RoutedRequest::get_piece_cost(uint32_t index) const {
    return get_data_size(io) <= kBlockSize ? kBlockSize : std::max<uint32_t>(get_piece_range(index).length, kBlockSize);
}

uint64_t RoutedRequest::compute_waiting_cost() const {
    uint64_t cost = 0;
    for (uint32_t index = next_piece_index; index < piece_count; ++index) cost += get_piece_cost(index);
    return cost;
}

}  // namespace vdarray
