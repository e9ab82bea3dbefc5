#include "admin/blocking_controller.h"

#include <future>

namespace vdarray {
namespace {

constexpr Duration kCatalogTimeout = 200ms;
// A takeover normally ends within this many samples, and its outcome is what the operator needs to know.
constexpr int kMaxResampleCount = 4;
constexpr Duration kResampleInterval = 50ms;

bool is_takeover_running(const ArrayStatus& status) {
    const auto is_awaiting_owner = [](const ShardStatus& shard) { return !shard.owner && shard.problem.empty(); };
    return is_awaiting_owner(status.catalog_shard) || std::ranges::any_of(status.shards, is_awaiting_owner);
}

}  // namespace

template <typename Function>
AwaitedValue<std::invoke_result_t<Function>> BlockingController::run_and_wait(Function start_awaitable) {
    using Value = AwaitedValue<std::invoke_result_t<Function>>;
    const auto promise = std::make_shared<std::promise<Value>>();
    std::future<Value> future = promise->get_future();
    tasks_.get_executor().post([this, promise, &start_awaitable] {
        tasks_.spawn(
            forward_result(start_awaitable(), [promise](Value value) { promise->set_value(std::move(value)); }));
    });
    return future.get();
}

Task<BlockingController::View> BlockingController::fetch_view() {
    const std::optional<Result<CatalogSnapshot>> catalog =
        co_await await_with_timeout(node_.read_catalog(), kCatalogTimeout);
    if (catalog && catalog->ok()) last_catalog_ = **catalog;
    ArrayStatus status = co_await node_.get_status();
    for (int attempt = 0; attempt < kMaxResampleCount && is_takeover_running(status); ++attempt) {
        co_await sleep_for(kResampleInterval);
        status = co_await node_.get_status();
    }
    co_return View{std::move(status), last_catalog_};
}

BlockingController::View BlockingController::get_view() {
    return run_and_wait([this] { return fetch_view(); });
}

Result<CatalogSnapshot> BlockingController::read_catalog() {
    return run_and_wait([this] { return node_.read_catalog(); });
}

Result<CatalogSnapshot> BlockingController::update_catalog(CatalogUpdate update) {
    return run_and_wait([&] { return node_.update_catalog(std::move(update)); });
}

Status BlockingController::enforce_catalog(const std::set<ShardId>& shards) {
    return run_and_wait([&] { return node_.enforce_catalog(shards); });
}

Result<size_t> BlockingController::expand_array(std::vector<DriveNodeConfig> drives) {
    return run_and_wait([this, drives = std::move(drives)] { return node_.expand_array(drives); });
}

Status BlockingController::set_draining(bool is_draining) {
    return run_and_wait([&] { return make_ready_future(node_.set_draining(is_draining)); });
}

uint64_t BlockingController::start_verification(bool is_quick) {
    return run_and_wait([&] { return node_.start_verification(is_quick); });
}

void BlockingController::force_takeover(const ForceTakeover& command) {
    run_and_wait([this, command] {
        node_.force_takeover(command);
        return make_ready_future(Unit{});
    });
}

}  // namespace vdarray
