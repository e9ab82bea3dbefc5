#include "log/log_stream.h"

namespace vdarray {
namespace {

constexpr int64_t kRotationModulus = std::bit_ceil(kDriveGroupSize);
// Without a report for this many heartbeat intervals, the workers use their own connections to the drive.
constexpr int kMaxReportAge = 3;

// Each thread has the same number of slots for itself. The threads take turns at the remaining ones.
SlotMask get_thread_slots(size_t thread_index, size_t thread_count, size_t rotation) {
    const size_t exclusive_slot_count = kDriveGroupSize / thread_count * thread_count;
    SlotMask slots = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if ((slot + (slot < exclusive_slot_count ? 0 : rotation)) % thread_count == thread_index)
            slots |= get_slot_bit(slot);
    }
    return slots;
}

}  // namespace

BatchSchedule::Entry BatchSchedule::decode_entry(int64_t value) {
    return {Instant(Duration(value / kRotationModulus)), static_cast<size_t>(value % kRotationModulus)};
}

BatchSchedule::Entry BatchSchedule::find_next_entry(Instant now, Duration interval) const {
    const Entry last = decode_entry(last_entry_.load(std::memory_order_relaxed));
    if (last.send_time > now) return last;
    return {std::max(now, last.send_time + interval), (last.rotation + kFenceQuorum) % kDriveGroupSize};
}

void BatchSchedule::publish_entry(Entry entry) {
    const int64_t value =
        entry.send_time.time_since_epoch().count() * kRotationModulus + static_cast<int64_t>(entry.rotation);
    int64_t last = last_entry_.load(std::memory_order_relaxed);
    if (last < value) last_entry_.compare_exchange_strong(last, value, std::memory_order_relaxed);
}

// One append thread's connections to one drive group.
class LogStream::DriveGroupSender final : DriveGroup::Observer {
public:
    DriveGroupSender(const Runtime& runtime, const Config& config, size_t drive_group, SlotMask slots,
                     ReportTimes& report_times)
        : executor_(runtime.executor),
          report_times_(report_times),
          drives_(
              runtime, config, drive_group, [] { return DriveHeartbeat{}; }, nullptr, slots),
          sender_(runtime.executor, drives_) {
        drives_.set_observer(this);
    }

    BatchSender& get_sender() { return sender_; }

private:
    void on_report(size_t slot) override { report_times_[slot] = executor_.get_time(); }
    void on_disconnect(size_t slot) override {
        report_times_[slot] = Instant::min();
        sender_.handle_disconnect(slot);
    }
    void on_reply(size_t slot, Channel& channel, const Message& message) override {
        sender_.handle_reply(slot, channel, message);
    }

    Executor& executor_;
    ReportTimes& report_times_;
    DriveGroup drives_;
    BatchSender sender_;
};

struct LogStream::AppendThread {
    Runtime runtime;
    std::array<SlotMask, kDriveGroupSize> slots_by_rotation{};
    SlotMask connected_slots = 0;
    std::array<std::unique_ptr<DriveGroupSender>, kMaxDriveCount / kDriveGroupSize> senders;  // By drive group.
};

LogStream::LogStream(std::span<const Runtime> threads, const Config& config) : config_(config) {
    for (size_t index = 0; index < threads.size(); ++index) {
        AppendThread& thread = *threads_.emplace_back(std::make_unique<AppendThread>(threads[index]));
        for (size_t rotation = 0; rotation < kDriveGroupSize; ++rotation) {
            thread.slots_by_rotation[rotation] = get_thread_slots(index, threads.size(), rotation);
            thread.connected_slots |= thread.slots_by_rotation[rotation];
        }
        for (DriveGroupState& state : drive_groups_) std::ranges::fill(state.report_times.at(index), Instant::min());
    }
}

LogStream::~LogStream() = default;

LogStream::DriveGroupState& LogStream::connect_drives(size_t drive_group) {
    for (size_t index = 0; index < threads_.size(); ++index) {
        threads_[index]->runtime.executor.post([this, index, drive_group] {
            AppendThread& thread = *threads_[index];
            if (thread.senders[drive_group]) return;
            thread.senders[drive_group] =
                std::make_unique<DriveGroupSender>(thread.runtime, config_, drive_group, thread.connected_slots,
                                                   drive_groups_[drive_group].report_times[index]);
        });
    }
    return drive_groups_[drive_group];
}

SlotMask LogStream::get_responding_slots(size_t drive_group, Instant now) const {
    const Instant min_report_time = now - kMaxReportAge * config_.array.heartbeat_interval;
    SlotMask slots = kAllSlots;
    for (size_t index = 0; index < threads_.size(); ++index) {
        const ReportTimes& report_times = drive_groups_[drive_group].report_times[index];
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (has_slot(threads_[index]->connected_slots, slot) && report_times[slot].load() < min_report_time)
                slots &= ~get_slot_bit(slot);
        }
    }
    return slots;
}

void LogStream::post_part(size_t drive_group, size_t rotation, const BatchSender::BatchPart& part) {
    for (const std::unique_ptr<AppendThread>& thread : threads_) {
        const SlotMask slots = part.slots & thread->slots_by_rotation[rotation];
        if (slots == 0) continue;
        thread->runtime.executor.post(
            [&sender = thread->senders[drive_group],
             thread_part = BatchSender::BatchPart{part.batch, slots, part.send_time}]() mutable {
                sender->get_sender().schedule_part(std::move(thread_part));
            });
    }
}

}  // namespace vdarray
