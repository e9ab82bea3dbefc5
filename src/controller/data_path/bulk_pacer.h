// Spreads out the pieces of large requests while a worker also serves small ones.
//
// A 1 MiB request takes a worker about a millisecond. Done at once, that delays every small request behind it.
#pragma once

#include <deque>

#include "controller/volume_service.h"

namespace vdarray {

class BulkPacer {
public:
    static bool is_bulk(const IoRequest& request) { return get_data_size(request) > 32 * kKiB; }

    // `on_start_time` is called at each future time that reserve_start_time has returned.
    BulkPacer(Executor& executor, Callback<> on_start_time)
        : executor_(executor), on_start_time_(std::move(on_start_time)), timer_(executor) {}

    void record_request(const IoRequest& request) { small_request_count_ += !is_bulk(request); }
    // Returns when a piece may start. Reservations are served in order.
    Instant reserve_start_time(size_t piece_size);

private:
    void start_timer();

    Executor& executor_;
    Callback<> on_start_time_;
    uint64_t small_request_count_ = 0;  // Since `count_start_time_`.
    Instant count_start_time_;
    bool is_pacing_ = false;
    Instant next_start_time_;
    std::deque<Instant> reserved_times_;
    Timer timer_;
};

}  // namespace vdarray
