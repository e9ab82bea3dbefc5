#include "controller/control_plane/source_monitor.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "segment/restore_source.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kSourceProbeInterval = 5s;
constexpr Duration kRemovedSourceProbeInterval = 1h;

// A drive without [restore_source] finds every inherited strip lost.
bool has_uploaded_every_strip(const DriveStatus& drive) {
    const LocalDiskStatus& disk = drive.report.local_disk;
    return drive.is_responding && disk.is_reconciled && disk.absent_object_count == 0 && disk.lost_strip_count == 0;
}

}  // namespace

Task<> release_source_when_copied(CatalogService& catalog, std::function<Task<ArrayStatus>()> get_status) {
    const CatalogUpdate update = [](Catalog& updated) {
        updated.restore.needed_source_ids.clear();
        return Status();
    };
    while (!catalog.get_snapshot()->restore.needed_source_ids.empty()) {
        co_await sleep_for(kPollInterval);
        if (catalog.get_snapshot()->event_log.source_id != 0) continue;
        const ArrayStatus status = co_await get_status();
        if (!std::ranges::all_of(status.drives, has_uploaded_every_strip) &&
            is_rule_enabled(Rule::kSourceNeededUntilCopied))
            continue;
        if ((co_await catalog.update(update)).ok()) spdlog::info("the source of the restore is no longer needed");
    }
}

Task<> watch_source_array(Runtime runtime, CatalogService& catalog, bool& is_running) {
    while (!catalog.get_snapshot()) co_await catalog.get_changed().wait();
    while (catalog.get_snapshot()->inherited_host_visible_id != 0) {
        const ArrayActivity activity =
            co_await probe_array_activity(runtime, catalog.get_snapshot()->restore.source_id);
        is_running = activity == ArrayActivity::kRunning;
        co_await sleep_for(activity == ArrayActivity::kUnknown ? kRemovedSourceProbeInterval : kSourceProbeInterval);
    }
}

}  // namespace vdarray
