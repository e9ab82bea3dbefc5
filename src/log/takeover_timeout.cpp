// Ends an attempt whose step does not finish, and names the cause.
#include "log/takeover_attempt.h"

namespace vdarray {
namespace {

constexpr int kMaxStepTimeoutFactor = 64;

}  // namespace

// The timeout is longer than it takes to notice a silent drive, so that the next attempt does not depend on it.
// Each step has its own, because on slow log devices a new attempt would only repeat the steps that succeeded.
void Takeover::Attempt::start_step(int period_count) {
    step_timer_.start(2 * takeover_.config_.array.failure_timeout, [this, period_count] {
        if (is_waiting_for_log_devices()) {
            if (period_count < step_timeout_factor_) return start_step(period_count + 1);
            // The writes of this attempt will delay those of the next one.
            takeover_.step_timeout_factor_ = std::min(4 * step_timeout_factor_, kMaxStepTimeoutFactor);
        }
        if (reader_) takeover_.damaged_slots_ = reader_->get_damaged_slots();
        takeover_.outage_ = classify_timeout();
        takeover_.drives_at_last_timeout_ = fenced_drives_;
        takeover_.has_reported_record_loss_ |= takeover_.outage_.cause == OutageCause::kOutdatedLogs ||
                                               takeover_.outage_.cause == OutageCause::kLaterWrites;
        outcome_.set_value(make_timeout_error());
    });
}

std::optional<Takeover::Failure> Takeover::Attempt::find_repeated_failure() const {
    const SlotMask fenced_slots = kAllSlots & ~get_silent_slots();
    if (fenced_drives_ != takeover_.drives_at_last_timeout_ || fenced_slots != drives_.get_responding_slots() ||
        fenced_slots != drives_.get_live_members(fenced_drives_) || make_plan().ok()) {
        return std::nullopt;
    }
    const ShardOutage outage = classify_timeout();
    if (outage.cause != OutageCause::kSilentDrives) return std::nullopt;
    return Failure{std::string(get_message(make_timeout_error())), outage};
}

bool Takeover::Attempt::is_waiting_for_log_devices() const {
    const SlotMask responding_slots = drives_.get_slots_of_array(array_id_);
    if (count_slots(responding_slots) < kFenceQuorum || (reader_ && reader_->get_damaged_slots() != 0)) return false;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (reports_[slot] && connection_numbers_[slot] != drives_.get_connection_number(slot)) return false;
    }
    return (get_silent_slots() & responding_slots) != 0 || make_plan().ok();
}

ShardOutage Takeover::Attempt::classify_timeout() const {
    if (is_reading_lost_record_ && get_silent_slots() != 0) return {OutageCause::kSilentDrives, get_silent_slots()};
    const bool are_all_responding = drives_.get_slots_of_array(array_id_) == kAllSlots;
    if (make_plan().ok() || (are_all_responding && get_silent_slots() != 0)) {
        return {OutageCause::kSlowDrives};
    }
    const bool can_force = plan_recovery(reports_, /*is_forced=*/true).ok();
    if (get_silent_slots() != 0) return {OutageCause::kSilentDrives, get_silent_slots(), can_force};
    const Result<RecoveryPlan> lossy_plan =
        plan_recovery(reports_, /*is_forced=*/true, /*accepts_record_loss=*/excluded_slots_ == 0);
    if (lossy_plan.ok() && (drops_later_writes(*lossy_plan) || takeover_.has_no_room_for_replacements_))
        return {.cause = OutageCause::kLaterWrites, .can_force_takeover = true};
    if (!can_force && lossy_plan.ok()) return {.cause = OutageCause::kOutdatedLogs, .can_force_takeover = true};
    return {can_force ? OutageCause::kDamagedLogs : OutageCause::kLostLogs, 0, can_force};
}

Status Takeover::Attempt::make_timeout_error() const {
    const SlotMask silent_slots = get_silent_slots();
    SlotMask blank_slots = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (reports_[slot] && !reports_[slot]->reply.root) blank_slots |= get_slot_bit(slot);
    }
    std::string message(get_message(timeout_cause_));
    if (blank_slots != 0) message += "; blank: " + drives_.get_drive_names(blank_slots);
    if (silent_slots != 0) message += "; waiting for " + drives_.get_drive_names(silent_slots);
    return {timeout_cause_.code(), message};
}

}  // namespace vdarray
