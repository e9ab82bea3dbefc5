#include "controller/control_plane/spare_pool.h"

#include <ranges>

namespace vdarray {
namespace {

constexpr Duration kAnnouncementLifetime = 2s;
constexpr Duration kRedundancyLifetime = 1s;
constexpr Duration kFaultLifetime = 1min;
constexpr Duration kMeasurementInterval = 250ms;

bool has_failed(const DriveGroup& drive_group, size_t slot) {
    const DriveHeartbeat::Reply& report = drive_group.get_report(slot);
    return !has_slot(drive_group.get_responding_slots(), slot) || report.is_log_hung ||
           (report.local_disk.refill_remaining_bytes > 0 && !report.local_disk.write_error.empty());
}

}  // namespace

SparePool::SparePool(const Runtime& runtime, const Config& config, const DriveWatcher& drives,
                     const CatalogService& catalog)
    : runtime_(runtime), config_(config), drives_(drives), catalog_(catalog), tasks_(runtime.executor) {
    tasks_.spawn(measure_failure_durations());
}

void SparePool::record_announcement(const NodeIdentity& drive, const AnnounceDrive& announcement) {
    Entry& entry = entries_[drive.name];
    const Instant now = runtime_.executor.get_time();
    if (std::exchange(entry.process_id, drive.process_id) != drive.process_id) entry.fault_expiry_time = Instant::min();
    const bool has_former_log = drive.index != kSpareIndex || announcement.is_erasing_log;
    const SpareState state = has_former_log                          ? SpareState::kReplaced
                             : announcement.local_disk_error.empty() ? SpareState::kAvailable
                                                                     : SpareState::kFaulty;
    entry.status = {announcement.node,         state,        announcement.local_disk_error, announcement.data_capacity,
                    announcement.was_replaced, drive.release};
    entry.expiry_time = now + kAnnouncementLifetime;
}

void SparePool::record_fault(const std::string& name, std::string problem) {
    Entry& entry = entries_.at(name);
    entry.fault = std::move(problem);
    entry.fault_expiry_time = runtime_.executor.get_time() + kFaultLifetime;
}

std::vector<SpareStatus> SparePool::list_spares() const {
    std::map<std::string, SpareStatus> spares;
    for (const DriveNodeConfig& node : config_.spares) spares[node.name] = {node};
    for (size_t index = 0; catalog_.get_snapshot() && index < config_.drives.size(); ++index) {
        if (catalog_.get_snapshot()->topology.get_slot_generation(index) > 0)
            spares[config_.drives[index].name] = {.node = config_.drives[index], .was_replaced = true};
    }
    const Instant now = runtime_.executor.get_time();
    for (const auto& [name, entry] : entries_) {
        const SpareStatus down{
            .node = entry.status.node,
            .was_replaced = spares[name].was_replaced || entry.status.state == SpareState::kReplaced};
        SpareStatus& spare = spares[name] = now < entry.expiry_time ? entry.status : down;
        if (spare.state != SpareState::kAvailable || now >= entry.fault_expiry_time) continue;
        spare.state = SpareState::kFaulty;
        spare.problem = entry.fault;
    }
    const std::shared_ptr<const Config> config = runtime_.directory->get_config();
    for (const DriveNodeConfig& drive : config->drives) spares.erase(drive.name);
    const auto statuses = std::views::values(spares);
    return {statuses.begin(), statuses.end()};
}

// Both controllers measure, so a failover does not restart the timeout. A pause of this process counts as one interval.
Task<> SparePool::measure_failure_durations() {
    while (true) {
        co_await sleep_for(kMeasurementInterval);
        const std::map<std::string, FailureHistory> previous_histories = std::exchange(failure_histories_, {});
        if (!catalog_.get_snapshot() || get_remaining_maintenance_duration() > 0s) continue;
        const std::shared_ptr<const Config> config = runtime_.directory->get_config();
        for (size_t index = 0; index < drives_.get_drive_group_count() * kDriveGroupSize; ++index) {
            const DriveGroup& drive_group = drives_.get_drive_group(index / kDriveGroupSize);
            // After an outage of the drive group or of this controller, the last drives to return get the full timeout.
            if (count_slots(drive_group.get_responding_slots()) < kFenceQuorum) continue;
            const std::string& name = config->drives[index].name;
            const auto previous = previous_histories.find(name);
            FailureHistory history = previous == previous_histories.end() ? FailureHistory() : previous->second;
            if (has_failed(drive_group, index % kDriveGroupSize)) {
                history.has_failed_again |= std::exchange(history.working_duration, 0s) > 0s;
                history.failed_duration += kMeasurementInterval;
            } else {
                history.working_duration += kMeasurementInterval;
            }
            if (history.failed_duration > 0s && history.working_duration <= config_.drive.spare_timeout)
                failure_histories_[name] = history;
        }
    }
}

// The first return of a drive ends its eviction. A later one does not, because the eviction can take longer than each
// of its failures.
bool SparePool::FailureHistory::is_overdue(Duration timeout, bool is_evicted) const {
    return failed_duration > timeout && (working_duration == 0s || (has_failed_again && is_evicted));
}

std::vector<uint16_t> SparePool::list_overdue_drives() const {
    std::vector<uint16_t> indexes;
    if (get_remaining_maintenance_duration() > 0s) return indexes;
    const std::shared_ptr<const Config> config = runtime_.directory->get_config();
    for (size_t index = 0; index < config->drives.size(); ++index) {
        const auto entry = failure_histories_.find(config->drives[index].name);
        if (entry == failure_histories_.end()) continue;
        const bool is_evicted = std::ranges::count(catalog_.get_snapshot()->topology.evicted_drives, index) > 0;
        if (entry->second.is_overdue(config_.drive.spare_timeout, is_evicted)) indexes.push_back(index);
    }
    return indexes;
}

Duration SparePool::get_remaining_maintenance_duration() const {
    const uint64_t end_time_ms =
        catalog_.get_snapshot() ? catalog_.get_snapshot()->topology.maintenance_end_time_ms : 0;
    return std::chrono::milliseconds(end_time_ms - std::min(end_time_ms, runtime_.executor.get_unix_time_ms()));
}

void SparePool::record_full_redundancy() { reuse_deadline_ = runtime_.executor.get_time() + kRedundancyLifetime; }

}  // namespace vdarray
