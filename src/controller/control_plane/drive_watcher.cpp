#include "controller/control_plane/drive_watcher.h"

#include <numeric>

#include "format/backlog_index.h"
#include "rpc/handshake.h"

namespace vdarray {

DriveWatcher::DriveWatcher(const Runtime& runtime, const Config& config, ControllerIndex controller)
    : runtime_(runtime), config_(config), controller_(controller) {
    set_drive_group_count(config.get_drive_group_count());
    tasks_.spawn(run_contact_monitor());
}

bool DriveWatcher::is_contact_overdue() const {
    return runtime_.executor.get_time() - contact_time_ > config_.array.failure_timeout / 2;
}

Task<> DriveWatcher::run_contact_monitor() {
    while (true) {
        co_await get_catalog_drive_group().get_updated().wait();
        const Instant now = runtime_.executor.get_time();
        if (presence_.is_active && is_contact_overdue()) fault_expiry_time_ = now + 2 * config_.array.failure_timeout;
        contact_time_ = now;
    }
}

bool DriveWatcher::has_recent_fault() const {
    return presence_.is_active && (is_contact_overdue() || runtime_.executor.get_time() < fault_expiry_time_);
}

void DriveWatcher::set_drive_group_count(size_t count) {
    while (drive_groups_.size() < count) {
        drive_groups_.push_back(
            std::make_unique<DriveGroup>(runtime_, config_, drive_groups_.size(),
                                         [this, index = drive_groups_.size()] { return make_heartbeat(index); }));
    }
    drive_groups_.resize(count);
}

const NodeIdentity* DriveWatcher::find_process(size_t drive) const {
    if (drive / kDriveGroupSize >= drive_groups_.size()) return nullptr;
    const Channel* channel = get_drive_group(drive / kDriveGroupSize).get_channel(drive % kDriveGroupSize);
    return channel == nullptr ? nullptr : &channel->get_peer();
}

void DriveWatcher::record_refusal_to_start(size_t drive, std::string cause) {
    refusals_to_start_[drive] = {
        std::move(cause), get_drive_group(drive / kDriveGroupSize).get_connection_number(drive % kDriveGroupSize)};
}

void DriveWatcher::set_presence(Fitness fitness, const ControllerCapabilities& capabilities, bool is_active) {
    const bool is_urgent = fitness != presence_.fitness || is_active != presence_.is_active ||
                           capabilities.is_handing_over != presence_.capabilities.is_handing_over;
    presence_.fitness = fitness;
    presence_.capabilities = capabilities;
    presence_.is_active = is_active;
    if (is_urgent) get_catalog_drive_group().send_heartbeats();
}

DriveHeartbeat DriveWatcher::make_heartbeat(size_t drive_group) const {
    DriveHeartbeat heartbeat{controller_, presence_};
    // With all drives, a controller can acquire whatever its peer can.
    const std::vector<LogCapability>& logs = presence_.capabilities.drive_groups;
    heartbeat.lists_roots = drive_group >= logs.size() || logs[drive_group].usable_slots != kAllSlots;
    heartbeat.presence->has_recent_fault = has_recent_fault();
    heartbeat.presence->may_write_beacons = may_write_beacons_;
    heartbeat.presence->has_detected_fork = has_detected_fork_;
    heartbeat.must_erase_free_space = is_erasure_required_;
    heartbeat.max_index_entry_count =
        compute_max_index_entry_count(config_.controller.memory_bytes, std::max(drive_groups_.size(), drive_group + 1));
    heartbeat.presence->last_view = runtime_.directory->get_identity().last_view;
    heartbeat.presence->node = config_.controllers[controller_];
    return heartbeat;
}

DriveSurvey DriveWatcher::get_last_survey() const {
    const DriveGroup& drive_group = get_catalog_drive_group();
    Reports reports;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(drive_group.get_responding_slots(), slot)) reports[slot] = drive_group.get_report(slot);
    }
    return make_survey(reports);
}

Task<DriveSurvey> DriveWatcher::take_survey() {
    Reports reports;
    size_t reply_count = 0;
    const Promise<> quorum;
    const Promise<> completion;
    TaskScope requests(co_await GetExecutor{});
    size_t open_count = kDriveGroupSize;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        requests.spawn(forward_result(get_catalog_drive_group().call(slot, make_heartbeat(kCatalogDriveGroup)),
                                      [&, slot](auto response) {
                                          if (response.ok()) reports[slot] = std::move(response->body);
                                          reply_count += response.ok();
                                          if (--open_count == 0) completion.set_value();
                                          if (open_count == 0 || reply_count == kFenceQuorum) quorum.set_value();
                                      }));
    }
    co_await await_with_timeout(quorum.get_future(), config_.array.failure_timeout);
    co_await await_with_timeout(completion.get_future(), config_.array.heartbeat_interval / 10);
    co_return make_survey(reports);
}

// Any two fence quorums share drives, so two controllers that could both lead always see each other here.
DriveSurvey DriveWatcher::make_survey(const Reports& reports) const {
    DriveSurvey survey;
    std::map<ArrayId, size_t> drive_counts;
    for (const auto& report : reports) {
        if (report && report->array_id != 0) ++drive_counts[report->array_id];
    }
    const auto majority = std::ranges::max_element(drive_counts, {}, [](const auto& entry) { return entry.second; });
    if (majority != drive_counts.end()) survey.array_id = majority->first;
    survey.has_array_quorum = drive_counts[survey.array_id] >= kWriteQuorum;

    size_t reply_count = 0;
    Duration peer_age = config_.array.failure_timeout;
    for (const auto& report : reports) {
        if (!report) continue;
        ++reply_count;
        if (report->array_id == survey.array_id)
            survey.catalog_epoch = std::max(survey.catalog_epoch, report->catalog_epoch);
        const std::optional<ObservedPresence>& peer = report->controllers[1 - controller_];
        if (!peer || peer->age >= peer_age) continue;
        peer_age = peer->age;
        survey.peer = peer->presence;
    }
    if (survey.peer) survey.peer->lateness.late_percentage = find_highest_peer_lateness();
    survey.is_complete = reply_count == kDriveGroupSize;
    survey.has_catalog_quorum = reply_count >= kFenceQuorum;
    return survey;
}

// On lossy links a presence with a low age can have been on its way for seconds, and predate the loss.
uint8_t DriveWatcher::find_highest_peer_lateness() const {
    uint8_t percentage = 0;
    for (const auto& drive_group : drive_groups_) {
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            const std::optional<ObservedPresence>& peer = drive_group->get_report(slot).controllers[1 - controller_];
            if (has_slot(drive_group->get_responding_slots(), slot) && peer &&
                peer->age < config_.array.failure_timeout)
                percentage = std::max(percentage, peer->presence.lateness.late_percentage);
        }
    }
    return percentage;
}

std::vector<DriveStatus> DriveWatcher::get_statuses() const {
    std::vector<DriveStatus> statuses;
    for (const auto& drive_group : drive_groups_) {
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            const bool is_responding = has_slot(drive_group->get_responding_slots(), slot);
            statuses.push_back({is_responding,
                                std::string(is_responding ? "" : get_message(drive_group->get_last_error(slot))),
                                drive_group->get_report(slot)});
            DriveStatus& status = statuses.back();
            if (const NodeIdentity* process = find_process(statuses.size() - 1)) status.release = process->release;
            status.is_refused = !is_responding && is_handshake_refusal(drive_group->get_last_error(slot));
            const auto refusal = refusals_to_start_.find(statuses.size() - 1);
            if (!is_responding && !status.is_refused && refusal != refusals_to_start_.end() &&
                refusal->second.connection_number == drive_group->get_connection_number(slot)) {
                status.is_refused = true;
                status.problem = refusal->second.cause;
            }
        }
    }
    return statuses;
}

}  // namespace vdarray
