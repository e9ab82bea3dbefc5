#pragma once

#include "controller/control_plane/controller_node.h"
#include "io/async.h"

namespace vdarray {

// Lets other threads call a ControllerNode. It must live as long as the control thread runs.
class BlockingController {
public:
    struct View {
        ArrayStatus status;
        CatalogSnapshot catalog;  // The last one that could be read, or an empty one.
    };

    BlockingController(ControllerNode& node, Executor& control_executor) : node_(node), tasks_(control_executor) {}

    // Answers promptly even while the catalog is unavailable.
    View get_view();
    Result<CatalogSnapshot> read_catalog();
    Result<CatalogSnapshot> update_catalog(CatalogUpdate update);
    Status enforce_catalog(const std::set<ShardId>& shards);
    Result<size_t> expand_array(std::vector<DriveNodeConfig> drives);
    Status set_draining(bool is_draining);
    void force_takeover(const ForceTakeover& command);
    uint64_t start_verification(bool is_quick);

private:
    Task<View> fetch_view();
    template <typename Function>
    AwaitedValue<std::invoke_result_t<Function>> run_and_wait(Function start_awaitable);

    ControllerNode& node_;
    CatalogSnapshot last_catalog_ = std::make_shared<Catalog>();
    TaskScope tasks_;
};

}  // namespace vdarray
