#include "bench/multipath_client.h"

namespace vdarray {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr Duration kConnectTimeout = 3s;
constexpr Duration kReconnectDelay = 20ms;
constexpr Duration kReturnInterval = 1s;

}  // namespace

MultipathClient::MultipathClient(Executor& executor, PathConnector connector, ControllerIndex preferred,
                                 Duration path_timeout)
    : executor_(executor),
      connector_(std::move(connector)),
      path_timeout_(path_timeout),
      preferred_(preferred),
      last_attempted_(preferred ^ 1),
      scope_(executor) {
    scope_.spawn(manage_paths());
}

void MultipathClient::submit(BlockRequest request, Callback<BlockResult> on_complete) {
    if (is_replacing_ || !has_path()) {
        waiting_.emplace_back(std::move(request), std::move(on_complete));
        return;
    }
    if (pending_.get_size() == 0) last_progress_time_ = executor_.get_time();
    const size_t id = pending_.add(std::move(on_complete));
    path_->submit(std::move(request), [this, id](BlockResult result) { complete_request(id, std::move(result)); });
}

void MultipathClient::disconnect() {
    if (path_) path_->disconnect();
}

void MultipathClient::complete_request(size_t id, BlockResult result) {
    last_progress_time_ = executor_.get_time();
    if (is_replacing_ || !result.ok()) changed_.notify_all();
    pending_.take(id)(std::move(result));
}

bool MultipathClient::is_path_stalled() const {
    return pending_.get_size() > 0 && executor_.get_time() - last_progress_time_ >= path_timeout_;
}

std::optional<ControllerIndex> MultipathClient::select_controller() const {
    if (!has_path()) return last_attempted_ ^ 1;
    if (is_path_stalled()) return current_ ^ 1;
    if (current_ != preferred_ && executor_.get_time() >= next_return_time_) return preferred_;
    return std::nullopt;
}

Task<> MultipathClient::manage_paths() {
    while (true) {
        const std::optional<ControllerIndex> controller = select_controller();
        if (!controller) {
            co_await changed_.wait_for(kCheckInterval);
            continue;
        }
        last_attempted_ = *controller;
        auto opened = co_await await_with_timeout(connector_(*controller), kConnectTimeout);
        if (opened && opened->ok()) co_await replace_path(std::move(**opened), *controller);
        if (has_path()) last_attempted_ = current_;
        next_return_time_ = executor_.get_time() + kReturnInterval;
        co_await sleep_for(kReconnectDelay);
    }
}

Task<> MultipathClient::replace_path(std::unique_ptr<BlockClient> path, ControllerIndex controller) {
    is_replacing_ = true;
    while (pending_.get_size() > 0) {
        if (is_path_stalled()) path_->disconnect();
        co_await changed_.wait_for(kCheckInterval);
    }
    is_replacing_ = false;
    path_ = std::move(path);
    current_ = controller;
    for (auto& [request, on_complete] : std::exchange(waiting_, {})) submit(std::move(request), std::move(on_complete));
}

}  // namespace vdarray
