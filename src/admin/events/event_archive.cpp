#include "admin/events/event_archive.h"

#include "catalog/event_log_edits.h"
#include "format/mirrored_object.h"
#include "io/retry.h"
#include "segment/restore_source.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kReadTimeout = 2s;
constexpr size_t kMaxCachedBatchCount = 128;

std::string get_batch_key(ArrayId array_id, uint64_t batch_number) {
    return fmt::format("{}events/{:016x}", get_array_prefix(array_id), batch_number);
}

}  // namespace

EventArchive::EventArchive(const Runtime& runtime, CatalogAccess catalog)
    : runtime_(runtime), catalog_(std::move(catalog)), tasks_(runtime.executor) {
    tasks_.spawn(run_uploads());
}

Task<> EventArchive::run_uploads() {
    while (!catalog_.get_cached_catalog()) co_await log_changed_.wait_for(kPollInterval);
    tasks_.spawn(run_source_copy());
    while (true) {
        const CatalogSnapshot catalog = catalog_.get_cached_catalog();
        const uint64_t time_ms = runtime_.executor.get_unix_time_ms();
        const CatalogUpdate seal = [time_ms](Catalog& updated) {
            seal_batch(updated.event_log, time_ms);
            return Status();
        };
        Status status;
        if (!catalog->event_log.sealed_batches.empty()) {
            status = co_await upload_next_batch(catalog);
        } else if (can_seal_batch(catalog->event_log, time_ms)) {
            status = (co_await catalog_.update_catalog(seal)).status();
        } else {
            co_await log_changed_.wait_for(kPollInterval);
        }
        if (!status.ok()) co_await sleep_for(kPollInterval);
    }
}

Task<Status> EventArchive::upload_next_batch(CatalogSnapshot catalog) {
    const uint64_t batch_number = catalog->event_log.archived_batch_count;
    CO_RETURN_IF_ERROR(co_await runtime_.object_store.put_object(
        get_batch_key(catalog->array_id, batch_number),
        encode_mirrored_object(encode(catalog->event_log.sealed_batches.front()))));
    const CatalogUpdate update = [batch_number](Catalog& updated) {
        mark_batch_archived(updated.event_log, batch_number);
        return Status();
    };
    co_return (co_await catalog_.update_catalog(update)).status();
}

Task<> EventArchive::run_source_copy() {
    const CatalogSnapshot catalog = catalog_.get_cached_catalog();
    if (catalog->event_log.source_id == 0) co_return;
    for (uint64_t number = 0; number < catalog->event_log.archived_batch_count; ++number) {
        while (!(co_await copy_source_batch(catalog_.get_cached_catalog(), number)).ok())
            co_await sleep_for(kPollInterval);
    }
    const CatalogUpdate update = [](Catalog& updated) {
        updated.event_log.source_id = 0;
        return Status();
    };
    while (!(co_await catalog_.update_catalog(update)).ok()) co_await sleep_for(kPollInterval);
}

Task<Status> EventArchive::copy_source_batch(CatalogSnapshot catalog, uint64_t batch_number) {
    if (catalog->event_log.source_id == 0) co_return Status();  // The other controller has finished.
    Result<Buffer> object = co_await read_object(catalog, batch_number);
    if (absl::IsNotFound(object.status())) co_return Status();
    CO_RETURN_IF_ERROR(object.status());
    co_return co_await runtime_.object_store.put_object(get_batch_key(catalog->array_id, batch_number),
                                                        *std::move(object));
}

Task<Result<Buffer>> EventArchive::read_object(CatalogSnapshot catalog, uint64_t batch_number) {
    Result<Buffer> object =
        co_await runtime_.object_store.get_object(get_batch_key(catalog->array_id, batch_number), std::nullopt);
    if (catalog->event_log.source_id == 0) co_return object;
    // The source can have been lost before it had copied the batches of its own sources.
    std::vector<ArrayId> source_ids = catalog->restore.needed_source_ids;
    std::erase(source_ids, catalog->event_log.source_id);
    source_ids.insert(source_ids.begin(), catalog->event_log.source_id);
    for (const ArrayId source_id : source_ids) {
        for (ObjectStore* store : get_object_stores(runtime_)) {
            if (!absl::IsNotFound(object.status())) co_return object;
            object = co_await store->get_object(get_batch_key(source_id, batch_number), std::nullopt);
        }
    }
    co_return object;
}

Task<Result<EventArchive::Batch>> EventArchive::read_batch(CatalogSnapshot catalog, uint64_t batch_number) {
    if (const auto entry = cached_batches_.find(batch_number); entry != cached_batches_.end()) co_return entry->second;
    const auto object = co_await await_with_timeout(
        retry_request(runtime_.random, [&] { return read_object(catalog, batch_number); }), kReadTimeout);
    if (!object) co_return make_error(StatusCode::kUnavailable, "the object store does not respond");
    const std::string key = get_batch_key(catalog->array_id, batch_number);
    if (absl::IsNotFound(object->status())) co_return make_error(StatusCode::kDataLoss, "object {} is missing", key);
    CO_RETURN_IF_ERROR(object->status());
    auto events = decode_mirrored_object<std::vector<ArrayEvent>>(key, **object);
    if (!events.ok()) co_return absl::DataLossError(events.status().message());
    const Batch batch = cached_batches_[batch_number] = std::make_shared<std::vector<ArrayEvent>>(*std::move(events));
    if (cached_batches_.size() > kMaxCachedBatchCount) cached_batches_.erase(cached_batches_.begin());
    co_return batch;
}

}  // namespace vdarray
