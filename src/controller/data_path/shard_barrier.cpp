#include "controller/data_path/shard_barrier.h"

#include "common/mutation.h"

namespace vdarray {

void ShardBarrier::order_marker(Generation generation, Duration timeout) {
    generation_ = generation;
    operation_ = Operation::kMarker;
    pause_.start(timeout, on_release_);
    append_marker();
}

void ShardBarrier::append_marker() {
    const RecordHeader header{.branch = BranchId{generation_}, .operation = operation_};
    is_marker_waiting_ = !queue_.has_room_for(header);
    if (!is_marker_waiting_) queue_.append({header});
}

bool ShardBarrier::try_prepare_append() {
    if (is_marker_waiting_) append_marker();
    return !is_marker_waiting_ && !(pause_.is_pending() && is_rule_enabled(Rule::kPauseWritesAtBarrier));
}

Task<bool> ShardBarrier::release_writes(Generation generation) {
    if (generation != generation_) co_return false;
    if (!pause_.is_pending() && is_rule_enabled(Rule::kAbandonExpiredBarrier)) co_return false;
    pause_.cancel();
    on_release_();
    // A successor, which holds nothing, can have taken over after the marker was committed.
    co_await queue_.confirm_epoch();
    while (committed_generation_ < generation) co_await marker_committed_.wait();
    co_return committed_generation_ == generation;  // A later marker can have replaced a waiting one.
}

}  // namespace vdarray
