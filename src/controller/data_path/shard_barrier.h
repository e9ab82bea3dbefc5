// One owner's part of the barrier of a snapshot. See snapshot_requests.h for the other side.
#pragma once

#include "format/versions.h"
#include "io/async.h"
#include "log/record_queue.h"

namespace vdarray {

class ShardBarrier {
public:
    // `on_release` is called when try_prepare_append() may succeed again, except after a commit.
    ShardBarrier(Executor& executor, RecordQueue& queue, std::function<void()> on_release)
        : queue_(queue), on_release_(std::move(on_release)), pause_(executor) {}

    // Makes the marker of `generation` precede the next write. It has no effect in a shard that has reached it.
    void repeat_marker(Generation generation) {
        generation_ = generation;
        operation_ = Operation::kRepeatedMarker;
        is_marker_waiting_ = true;
    }
    bool can_order_marker(Generation generation) const { return generation > generation_; }
    // Requires can_order_marker. Replaces a waiting marker. Pauses writes until release_writes, or for `timeout`.
    void order_marker(Generation generation, Duration timeout);
    // Returns true, once the marker is committed, if no owner admitted a write between it and this call.
    Task<bool> release_writes(Generation generation);
    // Appends a waiting marker if there is room. Returns false if no write may be appended now.
    bool try_prepare_append();
    // Call for every committed record.
    void record_commit(const RecordHeader& header) {
        if (is_marker_waiting_) append_marker();
        if (!header.is_marker()) return;
        committed_generation_ = header.get_marker_generation();
        marker_committed_.notify_all();
    }

private:
    void append_marker();

    RecordQueue& queue_;
    const std::function<void()> on_release_;
    Generation generation_ = 0;
    Operation operation_ = Operation::kMarker;
    Generation committed_generation_ = 0;
    bool is_marker_waiting_ = false;  // For room in the queue, or for the first write.
    Timer pause_;
    Condition marker_committed_;
};

}  // namespace vdarray
