// Runs a store's jobs on the background threads.
#pragma once

#include <atomic>

#include "io/async.h"
#include "store/chunk.h"
#include "store/store.h"
#include "store/store_metrics.h"

namespace vdarray {

// The bytes of the segments that a job has started to write.
using WrittenByteCount = std::shared_ptr<std::atomic<uint64_t>>;

// What a job may use besides its own inputs. A job can outlive its store, so nothing here refers to the store.
struct JobContext {
    Executor& executor;
    ChunkReader reader;
    Epoch epoch;
    std::shared_ptr<std::atomic<uint64_t>> next_segment_number;
    size_t strip_size = 0;
    size_t max_resident_run_size = 0;
    StoreMetrics metrics;
    WrittenByteCount written_bytes;  // May be null.

    SegmentId allocate_segment_id() const { return {epoch, next_segment_number->fetch_add(1)}; }
};

class JobRunner {
public:
    explicit JobRunner(const StoreOptions& options);

    // Runs the task that `job(const JobContext&)` returns. `job` must own its inputs, and outlives the task.
    template <typename Job>
    auto run_job(Job job, WrittenByteCount written_bytes = nullptr) {
        const size_t index = select_thread();
        JobContext context = contexts_[index];
        context.written_bytes = std::move(written_bytes);
        return run_task_on(*threads_[index].tasks,
                           [job = std::move(job), context = std::move(context)] { return job(context); });
    }
    // Destroys `value` on a background thread, where freeing much memory delays no request.
    template <typename T>
    void dispose_value(T value) {
        contexts_[select_thread()].executor.post([value = std::move(value)] {});
    }
    // A job that starts after this call writes no segment with a lower id.
    SegmentId get_next_segment_id() const { return {contexts_.front().epoch, *contexts_.front().next_segment_number}; }
    const StoreMetrics& get_metrics() const { return contexts_.front().metrics; }

private:
    size_t select_thread() { return random_.generate_below(threads_.size()); }

    Random& random_;
    std::span<const BackgroundThread> threads_;
    std::vector<JobContext> contexts_;  // Parallel to `threads_`.
};

}  // namespace vdarray
