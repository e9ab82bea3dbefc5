#include "controller/control_plane/spare_service.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "controller/control_plane/new_drive_check.h"
#include "controller/control_plane/slot_holder.h"
#include "controller/spare_plan.h"
#include "rpc/node_channels.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 250ms;

bool is_slot_vacated(const ArrayStatus& status, size_t drive) {
    const auto has_vacated_slot = [drive](const ShardStatus& shard) {
        return shard.log_drive_group != drive / kDriveGroupSize ||
               has_slot(shard.vacated_slot_mask, drive % kDriveGroupSize);
    };
    return (has_vacated_slot(status.catalog_shard) && std::ranges::all_of(status.shards, has_vacated_slot)) ||
           !is_rule_enabled(Rule::kVacateSlotBeforeAssignment);
}

class SpareService {
public:
    SpareService(const Runtime& runtime, SparePool& spares, CatalogService& catalog,
                 std::function<Task<ArrayStatus>()> get_status)
        : runtime_(runtime), spares_(spares), catalog_(catalog), get_status_(std::move(get_status)) {}

    Task<> run_round() {
        if (spares_.list_overdue_drives().empty() && catalog_.get_snapshot()->topology.evicted_drives.empty() &&
            std::ranges::count(spares_.list_spares(), SpareState::kReplaced, &SpareStatus::state) == 0)
            co_return;
        const ArrayStatus status = co_await get_status_();
        if (has_every_copy(status)) spares_.record_full_redundancy();
        const SparePlan plan = plan_replacements(status, spares_.list_overdue_drives());
        co_await store_evictions(plan);
        for (const auto& [drive, spare] : plan) {
            if (is_slot_vacated(status, drive) && co_await check_bucket_access(spare))
                co_await assign_slot(drive, spare);
        }
    }

private:
    Task<> store_evictions(const SparePlan& plan) {
        std::vector<uint16_t> drives;
        for (const auto& [drive, spare] : plan) drives.push_back(drive);
        if (drives == catalog_.get_snapshot()->topology.evicted_drives) co_return;
        const CatalogUpdate set_evictions = [drives](Catalog& catalog) {
            catalog.topology.evicted_drives = drives;
            return Status();
        };
        (co_await catalog_.update(set_evictions)).IgnoreError();
    }

    Task<bool> check_bucket_access(DriveNodeConfig spare) {
        std::vector options{make_spare_channel_options(runtime_, *runtime_.directory->get_config(), spare)};
        const Result<std::vector<Status>> results = co_await check_new_drive_buckets(runtime_, std::move(options));
        if (results.ok() && !results->front().ok())
            spares_.record_fault(spare.name, std::string(get_message(results->front())));
        co_return results.ok() && results->front().ok();
    }

    // The bucket check can take seconds, so the conditions are evaluated again.
    Task<> assign_slot(uint16_t drive, DriveNodeConfig spare) {
        const ArrayStatus status = co_await get_status_();
        if (!is_slot_vacated(status, drive) || !find_spare_obstacle(status, drive).empty()) co_return;
        const CatalogUpdate assign = [&spares = spares_, clock = &runtime_.executor, drive, spare](Catalog& catalog) {
            Topology& topology = catalog.topology;
            if (std::ranges::count(spares.list_overdue_drives(), drive) == 0 ||
                std::ranges::count(topology.evicted_drives, drive) == 0 ||
                std::ranges::count(topology.drives, spare.name, &NodeConfig::name) > 0 ||
                topology.maintenance_end_time_ms > clock->get_unix_time_ms())
                return absl::AbortedError("the replacement is no longer due");
            set_slot_holder(topology, drive, {spare, topology.get_slot_generation(drive) + 1});
            return Status();
        };
        if ((co_await catalog_.update(assign)).ok())
            spdlog::warn("{} has taken the slot of {}", spare.name, status.config->drives[drive].name);
    }

    Runtime runtime_;
    SparePool& spares_;
    CatalogService& catalog_;
    std::function<Task<ArrayStatus>()> get_status_;
};

}  // namespace

Task<> run_spare_service(Runtime runtime, SparePool& spares, CatalogService& catalog,
                         std::function<Task<ArrayStatus>()> get_status) {
    SpareService service(runtime, spares, catalog, std::move(get_status));
    while (true) {
        co_await sleep_for(kPollInterval);
        co_await service.run_round();
    }
}

}  // namespace vdarray
