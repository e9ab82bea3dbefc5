// Withholds the results that depend on the records behind a marker, until every shard has ordered that marker.
//
// The timeout only limits the delay. Whether a result was released early is recorded, and not derived from a clock.
#pragma once

#include "controller/piece.h"

namespace vdarray {

class MarkerGate {
public:
    MarkerGate(Executor& executor, Callback<const PieceId&, IoResult&&> deliver_result)
        : deliver_result_(std::move(deliver_result)), timer_(executor) {}

    // `sequence` is the last one before the marker. `timeout` starts with the first withheld result.
    void close(Sequence sequence, Duration timeout);
    // Returns false if the timeout has already opened the gate.
    bool open();
    // Delivers `result`, which can depend on the records up to `sequence`, now or when the gate opens.
    void pass_result(Sequence sequence, const PieceId& id, IoResult&& result) {
        if (sequence <= marker_sequence_) return deliver_result_(id, std::move(result));
        withheld_results_.emplace_back(id, std::move(result));
        if (!timer_.is_pending()) timer_.start(timeout_, [this] { open(); });
    }

private:
    static constexpr Sequence kNoMarker = UINT64_MAX;

    Callback<const PieceId&, IoResult&&> deliver_result_;
    Sequence marker_sequence_ = kNoMarker;
    Duration timeout_{};
    std::vector<std::pair<PieceId, IoResult>> withheld_results_;
    Timer timer_;
};

}  // namespace vdarray
