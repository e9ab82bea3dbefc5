#include "controller/data_path/marker_gate.h"

#include "common/mutation.h"

namespace vdarray {

void MarkerGate::close(Sequence sequence, Duration timeout) {
    open();
    marker_sequence_ = is_rule_enabled(Rule::kWithholdResultsBehindMarker) ? sequence : kNoMarker - 1;
    timeout_ = timeout;
}

bool MarkerGate::open() {
    timer_.cancel();
    const bool was_closed = std::exchange(marker_sequence_, kNoMarker) != kNoMarker;
    for (auto& [id, result] : std::exchange(withheld_results_, {})) deliver_result_(id, std::move(result));
    return was_closed || !is_rule_enabled(Rule::kAbandonMarkerAfterEarlyRelease);
}

}  // namespace vdarray
