#include "simulation/deposition_monitor.h"

#include <spdlog/spdlog.h>

namespace vdarray {

constexpr Duration kPollInterval = 200ms;

Task<> DepositionMonitor::watch_isolated_controller(ControllerIndex controller, bool is_suspended) {
    const Duration isolation_time = context_.get_time();
    const Epoch last_joined_view = co_await query_view();
    // A suspension is detectable only if it is long enough to be told from a scheduling delay.
    if (is_suspended) co_await sleep_for(context_.config.array.failure_timeout / 2);
    std::vector<bool> is_marked(context_.config.array.shard_count);
    while (true) {
        // Fencing a data shard under a new view follows the takeover of the catalog.
        const bool has_view_changed = co_await is_shard_fenced(kCatalogShard, 1 - controller, last_joined_view);
        for (ShardId shard = 0; has_view_changed && shard < is_marked.size(); ++shard) {
            if (is_marked[shard] || !co_await is_shard_fenced(shard, 1 - controller, last_joined_view)) continue;
            is_marked[shard] = true;
            mark_deposed(controller, shard, isolation_time, is_suspended);
        }
        co_await sleep_for(kPollInterval);
    }
}

void DepositionMonitor::mark_deposed(ControllerIndex controller, ShardId shard, Duration isolation_time,
                                     bool is_suspended) {
    spdlog::info("controller {} is fenced from shard {}", controller, shard);
    // A reply that is already on its way cannot be recalled.
    const bool must_be_silent =
        is_suspended && !context_.network.has_unread_bytes(context_.config.controllers[controller].host, kClientHost);
    for (VolumeWorkload& workload : workloads_) {
        if (workload.get_record().volume.shard == shard)
            workload.mark_deposed(controller, isolation_time, must_be_silent);
    }
}

Task<Epoch> DepositionMonitor::query_view() {
    while (true) {
        const std::vector<QueryShard::Reply> replies = co_await observer_.query_shard(kCatalogShard);
        Epoch view;
        for (const QueryShard::Reply& reply : replies) view = std::max(view, reply.promise.epoch);
        if (std::ranges::count_if(replies, [](const auto& reply) { return reply.root.has_value(); }) >=
            ptrdiff_t{kFenceQuorum}) {
            co_return view;
        }
        co_await sleep_for(kPollInterval);
    }
}

Task<bool> DepositionMonitor::is_shard_fenced(ShardId shard, ControllerIndex successor, Epoch last_joined_view) {
    const auto fenced_count = std::ranges::count_if(co_await observer_.query_shard(shard), [&](const auto& reply) {
        return reply.promise.view > last_joined_view && reply.promise.view.get_controller() == successor &&
               reply.promise.epoch.get_controller() == successor;
    });
    co_return fenced_count >= ptrdiff_t{kFenceQuorum};
}

}  // namespace vdarray
