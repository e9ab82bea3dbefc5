#include "admin/blocking_controller.h"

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

Status BlockingController::View::check_has_catalog() const {
    if (catalog->array_id != 0) return {};
    return make_error(StatusCode::kUnavailable, "the catalog has not been read; `vdarray status` gives the cause");
}

Task<CatalogSnapshot> BlockingController::fetch_recent_catalog() {
    co_await await_with_timeout(node_.read_catalog(), kCatalogTimeout);
    co_return node_.get_cached_catalog() ? node_.get_cached_catalog() : std::make_shared<Catalog>();
}

CatalogSnapshot BlockingController::get_recent_catalog() {
    return run_and_wait([this] { return fetch_recent_catalog(); });
}

Task<BlockingController::View> BlockingController::fetch_view() {
    const CatalogSnapshot catalog = co_await fetch_recent_catalog();
    ArrayStatus status = co_await node_.get_status();
    for (int attempt = 0; attempt < kMaxResampleCount && is_takeover_running(status); ++attempt) {
        co_await sleep_for(kResampleInterval);
        status = co_await node_.get_status();
    }
    co_return View{std::move(status), catalog};
}

BlockingController::View BlockingController::get_view() {
    return run_and_wait([this] { return fetch_view(); });
}

Result<CatalogSnapshot> BlockingController::read_catalog() {
    return run_and_wait([this] { return node_.read_catalog(); });
}

Result<CatalogSnapshot> BlockingController::update_catalog(CatalogUpdate update) {
    Result<CatalogSnapshot> catalog = run_and_wait([&] { return node_.update_catalog(std::move(update)); });
    if (!absl::IsUnavailable(catalog.status())) return catalog;
    return make_error(StatusCode::kUnavailable,
                      "{}; the change may have been applied, so check `vdarray status` and list before repeating it",
                      get_message(catalog.status()));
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
