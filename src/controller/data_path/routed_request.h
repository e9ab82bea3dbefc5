// A client's request on its shard's home worker, and its division into pieces.
#pragma once

#include "controller/data_path/split_read.h"
#include "controller/piece.h"

namespace vdarray {

struct RoutedRequest {
    RoutedRequest(IoRequest&& request, Callback<IoResult>&& callback, Instant arrival_time);

    SplitRead::Range get_piece_range(uint32_t index) const;
    // In bytes. A piece that is smaller than a block, or has no data, costs a block.
    uint32_t get_piece_cost(uint32_t index) const;
    uint64_t compute_waiting_cost() const;
    bool has_waiting_pieces() const { return next_piece_index < piece_count; }
    void complete() { on_complete(std::move(result)); }

    IoRequest io;
    Callback<IoResult> on_complete;
    Instant arrival_time;
    IoResult result;
    uint32_t piece_count = 0;
    uint32_t next_piece_index = 0;
    uint32_t completed_count = 0;
    std::optional<RequestStream> stream;
    bool is_cancelled = false;
    std::unique_ptr<SplitRead> split_read;  // For a read of several pieces. The counts are of its round.
};

}  // namespace vdarray
