#include "controller/control_plane/source_monitor.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "segment/restore_source.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kSourceProbeInterval = 5s;

// A drive without [restore_source] finds every inherited strip lost.
bool has_uploaded_every_strip(const DriveStatus& drive) {
    const LocalDiskStatus& disk = drive.report.local_disk;
    return drive.is_responding && disk.is_reconciled && disk.absent_object_count == 0 && disk.lost_strip_count == 0;
}

// The live sets can lack segments of the durable checkpoint while a new owner has a backlog.
bool is_every_strip_uploaded(const ArrayStatus& status) {
    return std::ranges::all_of(status.drives, has_uploaded_every_strip) &&
           std::ranges::none_of(status.shards, &ShardStatus::has_upload_backlog);
}

Task<> watch_array(Runtime runtime, ArrayId array_id, std::vector<ArrayId>& running_ids) {
    while (true) {
        const ArrayActivity activity = co_await probe_array_activity(runtime, array_id);
        if (activity != ArrayActivity::kUnknown) std::erase(running_ids, array_id);
        if (activity == ArrayActivity::kRunning) running_ids.push_back(array_id);
        co_await sleep_for(kSourceProbeInterval);
    }
}

}  // namespace

Task<> release_source_when_copied(CatalogService& catalog, RestorePointPublisher& restore_points,
                                  std::function<Task<ArrayStatus>()> get_status) {
    const CatalogUpdate update = [](Catalog& updated) {
        updated.restore.needed_source_ids.clear();
        return Status();
    };
    while (!catalog.get_snapshot()->restore.needed_source_ids.empty()) {
        co_await sleep_for(kPollInterval);
        if (catalog.get_snapshot()->event_log.source_id != 0) continue;
        const ArrayStatus status = co_await get_status();
        if (!is_every_strip_uploaded(status) && is_rule_enabled(Rule::kSourceNeededUntilCopied)) continue;
        // Drives do not copy a strip that is no longer live, but an older restore point or root copy can still need it.
        if (is_rule_enabled(Rule::kSourceNeededUntilCopied)) co_await restore_points.request_restore_point();
        if ((co_await catalog.update(update)).ok()) spdlog::info("the source of the restore is no longer needed");
    }
}

Task<> watch_source_array(Runtime runtime, CatalogService& catalog, std::vector<ArrayId>& running_ids) {
    while (!catalog.get_snapshot()) co_await catalog.get_changed().wait();
    TaskScope watches(runtime.executor);
    for (const ArrayId array_id : catalog.get_snapshot()->list_conflicting_arrays())
        watches.spawn(watch_array(runtime, array_id, running_ids));
    co_await std::suspend_always{};
}

}  // namespace vdarray
