#include "drive/hedged_object_store.h"

namespace vdarray {
namespace {

constexpr Duration kDelaySlack = 50ms;
constexpr int kAveragedRequestCount = 32;
// In an outage or an overload every request is late, and repeating them all would make it worse.
constexpr double kHedgesPerRequest = 0.03;
constexpr double kMaxHedgeBurst = 8;

}  // namespace

HedgedObjectStore::HedgedObjectStore(const Runtime& runtime)
    : clock_(runtime.executor),
      target_(runtime.object_store),
      hedge_count_(runtime.metrics.get_counter("drive_hedged_object_requests_total",
                                               "Uploads and deletions that were repeated because they were slow")),
      scope_(runtime.executor) {}

Future<Status> HedgedObjectStore::put_object(std::string key, Buffer data) {
    return start_task(scope_, run_request(std::move(key), std::move(data)));
}

Future<Status> HedgedObjectStore::delete_object(std::string key) {
    return start_task(scope_, run_request(std::move(key), std::nullopt));
}

Task<Status> HedgedObjectStore::run_request(std::string key, std::optional<Buffer> data) {
    while (!data && uploading_keys_.contains(key)) co_await upload_finished_.wait();
    Statistics& statistics = data ? uploads_ : deletions_;
    const Instant start_time = clock_.get_time();
    const Promise<Status> outcome;
    Timer hedge_timer(scope_.get_executor());
    hedge_timer.start(statistics.mean_latency * 5 / 4 + kDelaySlack, [&] {
        if (statistics.hedge_credit < 1) return;
        --statistics.hedge_credit;
        hedge_count_.Increment();
        scope_.spawn(run_attempt(key, data, outcome));
    });
    scope_.spawn(run_attempt(key, data, outcome));
    const Status status = co_await outcome.get_future();
    if (status.ok()) {
        statistics.mean_latency += (clock_.get_time() - start_time - statistics.mean_latency) / kAveragedRequestCount;
        statistics.hedge_credit = std::min(statistics.hedge_credit + kHedgesPerRequest, kMaxHedgeBurst);
    }
    co_return status;
}

Task<> HedgedObjectStore::run_attempt(std::string key, std::optional<Buffer> data, Promise<Status> outcome) {
    if (!data) co_return outcome.set_value(co_await target_.delete_object(std::move(key)));
    const auto position = uploading_keys_.insert(key);
    outcome.set_value(co_await target_.put_object(std::move(key), *std::move(data)));
    uploading_keys_.erase(position);
    upload_finished_.notify_all();
}

}  // namespace vdarray
