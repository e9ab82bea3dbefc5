// Repeats an upload or deletion that takes much longer than recent ones. A segment needs 7 uploads and a deletion batch
// hundreds of requests, so an object store's slowest percent would otherwise set the pace of flush and collection.
// See journal/slow-object-store.md.
#pragma once

#include <set>

#include "io/async.h"
#include "io/runtime.h"

namespace vdarray {

class HedgedObjectStore final : public ObjectStore {
public:
    explicit HedgedObjectStore(const Runtime& runtime);

    // Every upload to `key` must have the same data.
    Future<Status> put_object(std::string key, Buffer data) override;
    // Waits for the uploads to `key` that are still in flight. `key` must never be written again.
    Future<Status> delete_object(std::string key) override;
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override {
        return target_.get_object(std::move(key), range);
    }
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override {
        return target_.list_objects(std::move(prefix), std::move(start_after));
    }

private:
    struct Statistics {
        Duration mean_latency{};
        double hedge_credit = 0;
    };

    // An absent `data` stands for a deletion.
    Task<Status> run_request(std::string key, std::optional<Buffer> data);
    Task<> run_attempt(std::string key, std::optional<Buffer> data, Promise<Status> outcome);

    const Clock& clock_;
    ObjectStore& target_;
    prometheus::Counter& hedge_count_;
    Statistics uploads_;
    Statistics deletions_;
    std::multiset<std::string> uploading_keys_;
    Condition upload_finished_;
    TaskScope scope_;
};

}  // namespace vdarray
