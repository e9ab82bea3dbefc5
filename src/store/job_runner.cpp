#include "store/job_runner.h"

namespace vdarray {
namespace {

// Run sizes grow geometrically, so the runs below this fraction of the map cache take less than half of it together.
constexpr size_t kResidentRunSizeDivisor = 32;

}  // namespace

JobRunner::JobRunner(const StoreOptions& options)
    : random_(options.runtime.random), threads_(options.background_threads) {
    const StoreMetrics metrics(options.runtime.metrics);
    const auto allocator =
        std::make_shared<SegmentAllocator>(options.epoch, options.log_drive_group, options.config.store.strip_size);
    const auto upload_backlog = std::make_shared<UploadBacklog>();
    for (const BackgroundThread& thread : threads_) {
        contexts_.push_back(
            {.executor = thread.tasks->get_executor(),
             .reader = {.storage = *thread.storage, .shard = options.address, .upload_backlog = upload_backlog},
             .cipher = *thread.cipher,
             .allocator = allocator,
             .strip_size = options.config.store.strip_size,
             .max_resident_run_size = options.map_cache_size / kResidentRunSizeDivisor,
             .metrics = metrics});
    }
}

}  // namespace vdarray
