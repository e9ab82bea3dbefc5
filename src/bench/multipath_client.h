#pragma once

#include <functional>

#include "bench/block_client.h"
#include "bench/pending_table.h"
#include "io/async.h"

namespace vdarray {

// Opens the volume on a controller. Each call must open a path that fences the earlier ones.
using PathConnector = std::function<Task<BlockClientResult>(ControllerIndex)>;

// Keeps one path to a volume open. It changes to the other controller when the path fails or gives no reply for
// `path_timeout`, and returns to the preferred controller when that accepts connections again. The old path stays in
// use until the new one is open, so an attempt on an unresponsive controller costs nothing.
//
// Requests wait while there is no path. Those on a lost path complete with kUnavailable, and the caller resends them.
class MultipathClient final : public BlockClient {
public:
    MultipathClient(Executor& executor, PathConnector connector, ControllerIndex preferred, Duration path_timeout);

    void submit(BlockRequest request, Callback<BlockResult> on_complete) override;
    bool is_connected() const override { return true; }
    // Closes the current path only.
    void disconnect() override;

    void set_preferred_controller(ControllerIndex controller) { preferred_ = controller; }

private:
    bool has_path() const { return path_ && path_->is_connected(); }
    bool is_path_stalled() const;
    std::optional<ControllerIndex> select_controller() const;
    Task<> manage_paths();
    Task<> replace_path(std::unique_ptr<BlockClient> path, ControllerIndex controller);
    void complete_request(size_t id, BlockResult result);

    Executor& executor_;
    const PathConnector connector_;
    const Duration path_timeout_;
    ControllerIndex preferred_;
    ControllerIndex last_attempted_;
    ControllerIndex current_ = 0;
    std::unique_ptr<BlockClient> path_;
    bool is_replacing_ = false;
    Instant last_progress_time_;
    Instant next_return_time_;
    PendingTable<Callback<BlockResult>> pending_;
    std::vector<std::pair<BlockRequest, Callback<BlockResult>>> waiting_;
    Condition changed_;
    TaskScope scope_;
};

}  // namespace vdarray
