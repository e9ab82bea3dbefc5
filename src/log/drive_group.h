// One thread's connections to the log ports of a group of drives.
#pragma once

#include <functional>
#include <set>

#include "format/log_messages.h"
#include "io/async.h"
#include "segment/drive_link.h"

namespace vdarray {

// Bit `slot` stands for that slot of a drive group.
using SlotMask = uint8_t;
constexpr SlotMask kAllSlots = (1U << kDriveGroupSize) - 1;
constexpr SlotMask get_slot_bit(size_t slot) { return 1U << slot; }
constexpr bool has_slot(SlotMask mask, size_t slot) { return (mask >> slot & 1) != 0; }
constexpr size_t count_slots(SlotMask mask) { return std::popcount(mask); }

// A longer delay is late. With the default settings it is 40 ms, which the queues of a working network do not reach.
inline Duration get_lateness_threshold(const Config::Array& timing) { return timing.failure_timeout / 25; }

// A drive responds from its first heartbeat reply on a connection until that connection closes. A connection that is
// silent for array.failure_timeout is closed. That heartbeat follows an echo of kPathProbeSize bytes.
class DriveGroup {
public:
    // Called synchronously, before any task sees the change.
    class Observer {
    public:
        virtual ~Observer() = default;
        virtual void on_report(size_t slot) = 0;
        virtual void on_disconnect(size_t slot) = 0;
        // A reply to a request that was sent with Channel::send and a request id other than 0.
        virtual void on_reply(size_t slot, Channel& channel, const Message& message) = 0;
    };

    // The drive group's part of `shared_links`, if given, shares the connections, and must outlive this object.
    // Drives outside `connected_slots` never respond, and have no name or error.
    DriveGroup(const Runtime& runtime, const Config& config, size_t drive_group_index,
               std::function<DriveHeartbeat()> make_heartbeat, const DriveLinks* shared_links = nullptr,
               SlotMask connected_slots = kAllSlots);
    ~DriveGroup();

    void set_observer(Observer* observer) { observer_ = observer; }
    void send_heartbeats();
    // Adds the index of each drive for which a heartbeat has been late at some time since the previous call.
    void collect_late_drives(std::set<size_t>& drives);

    size_t get_index() const { return first_drive_ / kDriveGroupSize; }
    Random& get_random() const { return random_; }
    SlotMask get_responding_slots() const { return responding_slots_; }
    // Unlike the complement of that, excludes connections that are only just being opened.
    SlotMask get_unreachable_slots() const;
    // The responding slots whose drive is the member that `members` names.
    SlotMask get_live_members(const std::array<Member, kDriveGroupSize>& members) const;
    // The responding slots whose drive is blank or belongs to `array_id`.
    SlotMask get_slots_of_array(ArrayId array_id) const;
    // The slots whose connection is closed, or is to a node that `config` no longer lists there.
    SlotMask get_obsolete_slots(const Config& config) const;
    // The last one received, or a default value.
    const DriveHeartbeat::Reply& get_report(size_t slot) const;
    // Changes with each connection.
    uint64_t get_connection_number(size_t slot) const;
    const Status& get_last_error(size_t slot) const;
    // Null unless the drive responds.
    Channel* get_channel(size_t slot) const;
    // Returns a comma-separated list.
    std::string get_drive_names(SlotMask slots) const;
    // Notified when a drive starts or stops responding.
    Condition& get_changed() { return changed_; }
    // Notified by each report and each disconnection.
    Condition& get_updated() { return updated_; }

    template <typename Request>
    Task<Result<Response<typename Request::Reply>>> call(size_t slot, Request request, Buffer attachment = {}) {
        Channel* channel = get_channel(slot);
        if (channel == nullptr) {
            co_return make_error(StatusCode::kUnavailable, "{} does not respond", get_drive_names(get_slot_bit(slot)));
        }
        co_return co_await channel->call(request, std::move(attachment));
    }

private:
    class Link;

    Task<> run_heartbeats();

    const Config& config_;
    Random& random_;
    size_t first_drive_;
    std::function<DriveHeartbeat()> make_heartbeat_;
    Observer* observer_ = nullptr;
    SlotMask responding_slots_ = 0;
    Condition changed_;
    Condition updated_;
    std::array<std::unique_ptr<Link>, kDriveGroupSize> links_;
    TaskScope tasks_;
};

}  // namespace vdarray
