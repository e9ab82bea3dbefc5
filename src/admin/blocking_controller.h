#pragma once

#include <future>

#include "controller/control_plane/controller_node.h"
#include "io/async.h"

namespace vdarray {

// Lets other threads call a ControllerNode. It must live as long as the control thread runs.
class BlockingController {
public:
    struct View {
        ArrayStatus status;
        CatalogSnapshot catalog;  // The last one that could be read, or an empty one.

        Status check_has_catalog() const;
    };

    BlockingController(ControllerNode& node, ControllerIndex index, Executor& control_executor)
        : node_(node), index_(index), tasks_(control_executor) {}

    // Awaits `start_awaitable(node)` on the control thread.
    auto call(auto start_awaitable) {
        return run_and_wait([&] { return start_awaitable(node_); });
    }
    // These two are for the control thread, or for the time before it runs.
    ControllerNode& get_node() const { return node_; }
    void spawn_task(Task<> task) { tasks_.spawn(std::move(task)); }

    ControllerIndex get_index() const { return index_; }
    uint64_t get_unix_time_ms() const { return node_.get_runtime().executor.get_unix_time_ms(); }
    // These two answer promptly even while the catalog is unavailable.
    View get_view();
    CatalogSnapshot get_recent_catalog();  // As View::catalog.
    Result<CatalogSnapshot> read_catalog();
    Result<CatalogSnapshot> update_catalog(CatalogUpdate update);
    Status enforce_catalog(const std::set<ShardId>& shards);
    Result<size_t> expand_array(std::vector<DriveNodeConfig> drives);
    Status set_draining(bool is_draining);
    void force_takeover(const ForceTakeover& command);
    uint64_t start_verification(bool is_quick);

private:
    Task<CatalogSnapshot> fetch_recent_catalog();
    Task<View> fetch_view();
    template <typename Function>
    AwaitedValue<std::invoke_result_t<Function>> run_and_wait(Function start_awaitable);

    ControllerNode& node_;
    const ControllerIndex index_;
    TaskScope tasks_;
};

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

}  // namespace vdarray
