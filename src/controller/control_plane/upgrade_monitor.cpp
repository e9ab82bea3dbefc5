#include "controller/control_plane/upgrade_monitor.h"

#include "io/retry.h"
#include "segment/strip_placement.h"

namespace vdarray {

Task<> watch_unlisted_drive_strips(Runtime runtime, std::shared_ptr<const Catalog> catalog, std::string& problem) {
    constexpr Duration kCheckInterval = 30s;
    if (catalog->creation_time_ms != 0) co_return;  // Only release 0.1 stored none.
    for (Backoff backoff(runtime.random, 100ms, kCheckInterval);; co_await backoff.wait()) {
        const Status status = co_await check_original_drive_group_count(runtime, catalog->array_id,
                                                                        catalog->topology.original_drive_group_count);
        if (status.ok()) break;
        if (absl::IsDataLoss(status)) problem = get_message(status);
    }
    problem.clear();
}

}  // namespace vdarray
