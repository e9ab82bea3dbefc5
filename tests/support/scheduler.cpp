#include "support/scheduler.h"

#include "support/simulated_executor.h"

namespace vdarray {

Duration SimulationRandom::generate_log_duration(Duration minimum, Duration maximum) {
    const double ratio = static_cast<double>(maximum.count()) / static_cast<double>(minimum.count());
    return std::chrono::duration_cast<Duration>(minimum * std::pow(ratio, generate_fraction()));
}

Duration LatencyModel::generate_latency(SimulationRandom& random) const {
    if (random.generate_bool(spike_probability)) return random.generate_log_duration(maximum + 1us, spike_maximum);
    return random.generate_duration(minimum, maximum);
}

Scheduler::EventId Scheduler::schedule(Duration delay, SimulatedExecutor* executor, Callback<> callback) {
    if (free_slots_.empty()) {
        free_slots_.push_back(slots_.size());
        slots_.emplace_back();
    }
    const uint32_t index = free_slots_.back();
    free_slots_.pop_back();
    Slot& slot = slots_[index];
    slot.callback = std::move(callback);
    slot.executor = executor;
    slot.deadline = Instant::min();
    const EventId id = uint64_t{slot.generation} << 32 | index;
    enqueue(delay, id);
    return id;
}

void Scheduler::enqueue_first(const std::vector<EventId>& ids) {
    for (auto id = ids.rbegin(); id != ids.rend(); ++id) queue_.push({elapsed_time_, --first_order_, *id});
}

Scheduler::Slot* Scheduler::find_slot(EventId id) {
    Slot& slot = slots_[static_cast<uint32_t>(id)];
    return slot.generation == id >> 32 ? &slot : nullptr;
}

Callback<> Scheduler::take_callback(EventId id) {
    Slot& slot = *find_slot(id);
    ++slot.generation;
    free_slots_.push_back(static_cast<uint32_t>(id));
    return std::exchange(slot.callback, nullptr);
}

void Scheduler::cancel(EventId id) {
    if (find_slot(id) != nullptr) take_callback(id);
}

bool Scheduler::run_next_event(Duration limit) {
    while (!queue_.empty() && queue_.top().time <= limit) {
        const Entry entry = queue_.top();
        queue_.pop();
        const Slot* slot = find_slot(entry.id);
        if (slot == nullptr) continue;
        elapsed_time_ = entry.time;
        add_to_trace(entry.time.count());
        ++event_count_;
        if (slot->executor == nullptr) {
            take_callback(entry.id)();
        } else {
            slot->executor->dispatch_event(entry.id);
        }
        return true;
    }
    elapsed_time_ = std::max(elapsed_time_, limit);
    return false;
}

void Scheduler::discard_events() {
    // The destructor of a callback can schedule further events.
    while (!queue_.empty()) {
        const EventId id = queue_.top().id;
        queue_.pop();
        cancel(id);
    }
}

}  // namespace vdarray
