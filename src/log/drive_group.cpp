#include "log/drive_group.h"

#include <deque>

#include "common/failure_timer.h"
#include "rpc/node_channels.h"

namespace vdarray {

constexpr uint64_t kProbeRequestId = DriveLink::kFirstRequestId - 1;

class DriveGroup::Link final : public ChannelHandler {
public:
    Link(DriveGroup& drive_group, size_t slot, ChannelHandler* shared_link)
        : drive_group_(drive_group),
          slot_(slot),
          shared_link_(shared_link),
          silence_(drive_group.config_.array),
          absence_(drive_group.config_.array, drive_group.config_.array.failure_timeout / 2) {}

    void start_client(const Runtime& runtime) {
        client = make_channel_client(
            runtime,
            make_drive_channel_options(runtime, drive_group_.config_, drive_group_.first_drive_ + slot_,
                                       TrafficClass::kLowLatency),
            *this);
    }

    void send_heartbeat() {
        Channel* channel = get_channel();
        if (channel == nullptr) return;
        heartbeat_deadlines_.push_back(get_time() + get_lateness_threshold(drive_group_.config_.array));
        channel->send(drive_group_.make_heartbeat_());
    }

    bool take_lateness() { return std::exchange(had_late_reply_, false) || is_heartbeat_overdue(); }

    bool is_unreachable() const { return !has_slot(drive_group_.responding_slots_, slot_) && absence_.has_expired(); }

    void check_silence() {
        absence_.count_interval();
        if (has_slot(drive_group_.responding_slots_, slot_)) absence_.restart();
        Channel* channel = get_channel();
        silence_.count_interval();
        if (channel == nullptr || !silence_.has_expired()) return;
        channel->close(make_error(StatusCode::kDeadlineExceeded, "no reply within array.failure_timeout"));
    }

    void on_open(Channel& channel) override {
        if (shared_link_ != nullptr) shared_link_->on_open(channel);
        ++connection_number;
        silence_.restart();
        channel.send(Echo{}, kProbeRequestId, Buffer::allocate_zeroed(kPathProbeSize));
        send_heartbeat();
    }

    void on_message(Channel& channel, const Message& message) override {
        silence_.restart();
        if (message.request_id == kProbeRequestId) return;
        if (message.request_id >= DriveLink::kFirstRequestId && shared_link_ != nullptr) {
            shared_link_->on_message(channel, message);
        } else if (message.type != MessageType::kReply) {
            channel.close(make_error(StatusCode::kUnavailable, "the drive refused a log request"));
        } else if (message.request_id != 0) {
            if (drive_group_.observer_ != nullptr) drive_group_.observer_->on_reply(slot_, channel, message);
        } else if (auto reply = channel.parse_body<DriveHeartbeat::Reply>(message)) {
            had_late_reply_ |= is_heartbeat_overdue();
            if (!heartbeat_deadlines_.empty()) heartbeat_deadlines_.pop_front();
            report = *std::move(reply);
            if (!has_slot(drive_group_.responding_slots_, slot_)) drive_group_.changed_.notify_all();
            drive_group_.responding_slots_ |= get_slot_bit(slot_);
            if (drive_group_.observer_ != nullptr) drive_group_.observer_->on_report(slot_);
            drive_group_.updated_.notify_all();
        }
    }

    void on_close(Channel& channel, const Status& reason) override {
        if (shared_link_ != nullptr) shared_link_->on_close(channel, reason);
        heartbeat_deadlines_.clear();
        drive_group_.responding_slots_ &= ~get_slot_bit(slot_);
        if (drive_group_.observer_ != nullptr) drive_group_.observer_->on_disconnect(slot_);
        drive_group_.changed_.notify_all();
        drive_group_.updated_.notify_all();
    }

    DriveHeartbeat::Reply report;
    uint64_t connection_number = 0;
    std::unique_ptr<ChannelClient> client;

private:
    Channel* get_channel() const { return client ? client->get_channel() : nullptr; }
    Instant get_time() const { return drive_group_.tasks_.get_executor().get_time(); }
    bool is_heartbeat_overdue() const {
        return !heartbeat_deadlines_.empty() && get_time() > heartbeat_deadlines_.front();
    }

    DriveGroup& drive_group_;
    size_t slot_;
    ChannelHandler* shared_link_;
    FailureTimer silence_;
    FailureTimer absence_;
    std::deque<Instant> heartbeat_deadlines_;  // Of the unanswered ones.
    bool had_late_reply_ = false;
};

DriveGroup::DriveGroup(const Runtime& runtime, const Config& config, size_t drive_group_index,
                       std::function<DriveHeartbeat()> make_heartbeat, const DriveLinks* shared_links,
                       SlotMask connected_slots)
    : config_(config),
      random_(runtime.random),
      first_drive_(drive_group_index * kDriveGroupSize),
      make_heartbeat_(std::move(make_heartbeat)),
      tasks_(runtime.executor) {
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        DriveLink* shared_link = shared_links == nullptr ? nullptr : (*shared_links)[first_drive_ + slot].get();
        links_[slot] = std::make_unique<Link>(*this, slot, shared_link);
        if (has_slot(connected_slots, slot)) links_[slot]->start_client(runtime);
    }
    tasks_.spawn(run_heartbeats());
}

DriveGroup::~DriveGroup() = default;

Task<> DriveGroup::run_heartbeats() {
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        for (const auto& link : links_) link->check_silence();
        send_heartbeats();
    }
}

void DriveGroup::send_heartbeats() {
    for (const auto& link : links_) link->send_heartbeat();
}

void DriveGroup::collect_late_drives(std::set<size_t>& drives) {
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (links_[slot]->take_lateness()) drives.insert(first_drive_ + slot);
    }
}

SlotMask DriveGroup::get_unreachable_slots() const {
    SlotMask slots = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (links_[slot]->is_unreachable()) slots |= get_slot_bit(slot);
    }
    return slots;
}

SlotMask DriveGroup::get_live_members(const std::array<Member, kDriveGroupSize>& members) const {
    SlotMask slots = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (links_[slot]->report.member == members[slot]) slots |= get_slot_bit(slot);
    }
    return slots & responding_slots_;
}

SlotMask DriveGroup::get_slots_of_array(ArrayId array_id) const {
    SlotMask slots = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const ArrayId reported_id = links_[slot]->report.array_id;
        if (reported_id == array_id || reported_id == 0) slots |= get_slot_bit(slot);
    }
    return slots & responding_slots_;
}

SlotMask DriveGroup::get_obsolete_slots(const Config& config) const {
    SlotMask slots = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (get_channel(slot) == nullptr || first_drive_ + slot >= config.drives.size() ||
            links_[slot]->client->get_server_name() != config.drives[first_drive_ + slot].name)
            slots |= get_slot_bit(slot);
    }
    return slots;
}

const DriveHeartbeat::Reply& DriveGroup::get_report(size_t slot) const { return links_[slot]->report; }

uint64_t DriveGroup::get_connection_number(size_t slot) const { return links_[slot]->connection_number; }

const Status& DriveGroup::get_last_error(size_t slot) const { return links_[slot]->client->get_last_error(); }

Channel* DriveGroup::get_channel(size_t slot) const {
    return has_slot(responding_slots_, slot) ? links_[slot]->client->get_channel() : nullptr;
}

std::string DriveGroup::get_drive_names(SlotMask slots) const {
    std::string names;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(slots, slot)) names += (names.empty() ? "" : ", ") + links_[slot]->client->get_server_name();
    }
    return names;
}

}  // namespace vdarray
