// Runs a store's jobs on the background threads.
#pragma once

#include "io/async.h"
#include "store/chunk.h"
#include "store/job_size.h"
#include "store/segment_placement.h"
#include "store/store.h"
#include "store/store_metrics.h"
#include "store/version_tree.h"

namespace vdarray {

// What a job may use besides its own inputs. A job can outlive its store, so nothing here refers to the store.
struct JobContext {
    Executor& executor;
    ChunkReader reader;
    BlockCipher& cipher;
    std::shared_ptr<SegmentAllocator> allocator;
    size_t strip_size = 0;
    size_t max_resident_run_size = 0;
    StoreMetrics metrics;
    std::shared_ptr<JobSize> size;  // May be null.
    std::shared_ptr<const VersionTree> version_tree;
};

class JobRunner {
public:
    explicit JobRunner(const StoreOptions& options);

    // Runs the task that `job(const JobContext&)` returns. `job` must own its inputs, and outlives the task.
    template <typename Job>
    auto run_job(Job job) {
        return run_job_on(select_thread(), std::move(job));
    }
    // `job` prunes by `tree`, which can be outdated.
    template <typename Job>
    auto run_job(Job job, std::shared_ptr<JobSize> size, std::shared_ptr<const VersionTree> tree) {
        return run_job_on(select_thread(), std::move(job), std::move(size), std::move(tree));
    }
    // Uses thread `index` modulo the number of threads.
    template <typename Job>
    auto run_job_on(size_t index, Job job, std::shared_ptr<JobSize> size = nullptr,
                    std::shared_ptr<const VersionTree> tree = nullptr) {
        index %= threads_.size();
        JobContext context = contexts_[index];
        context.size = std::move(size);
        context.version_tree = tree ? std::move(tree) : version_tree_;
        return run_task_on(*threads_[index].tasks,
                           [job = std::move(job), context = std::move(context)] { return job(context); });
    }
    Executor& get_executor(size_t index) const { return contexts_[index % contexts_.size()].executor; }
    // Destroys `value` on a background thread, where freeing much memory delays no request.
    template <typename T>
    void dispose_value(T value) {
        contexts_[select_thread()].executor.post([value = std::move(value)] {});
    }
    // A job that starts after this call writes no segment with a lower id.
    SegmentId get_next_segment_id() const { return contexts_.front().allocator->get_next_id(); }
    void set_pool_space(const PoolSpace& pool) { contexts_.front().allocator->set_pool_space(pool); }
    void set_version_tree(std::shared_ptr<const VersionTree> tree) { version_tree_ = std::move(tree); }
    const std::shared_ptr<const VersionTree>& get_version_tree() const { return version_tree_; }
    const ShardAddress& get_address() const { return contexts_.front().reader.shard; }
    const std::shared_ptr<UploadBacklog>& get_upload_backlog() const { return contexts_.front().reader.upload_backlog; }
    const StoreMetrics& get_metrics() const { return contexts_.front().metrics; }

private:
    size_t select_thread() { return random_.generate_below(threads_.size()); }

    Random& random_;
    std::span<const BackgroundThread> threads_;
    std::vector<JobContext> contexts_;  // Parallel to `threads_`.
    std::shared_ptr<const VersionTree> version_tree_ = std::make_shared<const VersionTree>();
};

}  // namespace vdarray
