// Moves batches of events from the catalog to the bucket, and reads them back. Nothing deletes them.
//
// A sealed batch has a fixed number and content, so both controllers can upload it, also after they were deposed.
#pragma once

#include "admin/events/catalog_access.h"
#include "io/async.h"

namespace vdarray {

class EventArchive {
public:
    using Batch = std::shared_ptr<const std::vector<ArrayEvent>>;

    EventArchive(const Runtime& runtime, CatalogAccess catalog);

    void notify_log_change() { log_changed_.notify_all(); }
    // `batch_number` is below the archived_batch_count of `catalog`.
    Task<Result<Batch>> read_batch(CatalogSnapshot catalog, uint64_t batch_number);

private:
    Task<> run_uploads();
    Task<Status> upload_next_batch(CatalogSnapshot catalog);
    Task<> run_source_copy();
    Task<Status> copy_source_batch(CatalogSnapshot catalog, uint64_t batch_number);
    // Falls back on the source of a restore.
    Task<Result<Buffer>> read_object(CatalogSnapshot catalog, uint64_t batch_number);

    Runtime runtime_;
    CatalogAccess catalog_;
    std::map<uint64_t, Batch> cached_batches_;  // The newest ones that were read.
    Condition log_changed_;
    TaskScope tasks_;
};

}  // namespace vdarray
