// A uniquely tagged write and its reads form a cluster, which is contiguous in every linearization (Gibbons and Korach,
// "Testing shared memories", 1997). If one of its accesses ends before another starts, the register holds its tag for
// the whole time between: a hold. Otherwise the cluster can take effect at one instant of a window. Zero writes and
// zero reads have windows too. Holds must be disjoint, and every window needs an instant outside them.
//
// What remains is to give each zero read a zero. A greedy schedule decides that: every write takes effect as late as
// possible, and a cluster is hidden directly before another write whenever its window allows.
#include "bench/register_checker.h"

#include <algorithm>
#include <set>

namespace vdarray {
namespace {

constexpr std::string_view kStaleRead = "stale read: a read returned data that had already been overwritten";
constexpr std::string_view kLostWrite = "lost write: a read returned zeros after a write had taken effect";
constexpr std::string_view kEarlyRead = "a read returned data of a write that had not started";

// The order is the processing order of equal deadlines.
enum class IntervalKind { kCluster, kZeroRead, kZeroWrite, kHold };

struct Interval {
    IntervalKind kind = IntervalKind::kCluster;
    Instant start;
    Instant end;
    const RegisterAccess* first_ended = nullptr;
    const RegisterAccess* last_started = nullptr;
    const RegisterAccess* origin = nullptr;  // The write of a cluster, or the only access.

    Instant get_deadline() const { return kind == IntervalKind::kHold ? start : end; }
};

RegisterViolation make_violation(std::string_view reason, const Interval& first, const Interval& second) {
    return {reason,
            {first.origin->id, first.first_ended->id, first.last_started->id, second.origin->id, second.first_ended->id,
             second.last_started->id}};
}

Interval make_window(IntervalKind kind, const RegisterAccess& access) {
    return {kind, access.start, access.end, &access, &access, &access};
}

class RegisterChecker {
public:
    // `accesses` is sorted by tag, with writes first.
    std::optional<RegisterViolation> check(std::span<const RegisterAccess> accesses) {
        if (auto violation = build_intervals(accesses)) return violation;
        if (auto violation = check_holds()) return violation;
        if (auto violation = clip_windows()) return violation;
        return schedule_zero_reads();
    }

private:
    std::optional<RegisterViolation> build_intervals(std::span<const RegisterAccess> accesses) {
        while (!accesses.empty()) {
            const RegisterAccess& first = accesses.front();
            size_t count = 1;
            if (first.tag == kZeroTag) {
                windows_.push_back(
                    make_window(first.is_write ? IntervalKind::kZeroWrite : IntervalKind::kZeroRead, first));
            } else {
                while (count < accesses.size() && accesses[count].tag == first.tag) ++count;
                if (auto violation = add_cluster(first, accesses.subspan(1, count - 1))) return violation;
            }
            accesses = accesses.subspan(count);
        }
        return std::nullopt;
    }

    std::optional<RegisterViolation> add_cluster(const RegisterAccess& write, std::span<const RegisterAccess> reads) {
        if (!write.is_write) return RegisterViolation{kEarlyRead, {write.id}};
        if (write.is_optional && reads.empty()) return std::nullopt;
        Interval cluster = make_window(IntervalKind::kCluster, write);
        for (const RegisterAccess& read : reads) {
            if (read.end < write.start) return RegisterViolation{kEarlyRead, {read.id, write.id}};
            if (read.end <= cluster.first_ended->end) cluster.first_ended = &read;
            if (read.start > cluster.last_started->start) cluster.last_started = &read;
        }
        std::tie(cluster.start, cluster.end) = std::minmax(cluster.last_started->start, cluster.first_ended->end);
        if (cluster.first_ended->end < cluster.last_started->start) cluster.kind = IntervalKind::kHold;
        (cluster.kind == IntervalKind::kHold ? holds_ : windows_).push_back(cluster);
        return std::nullopt;
    }

    std::optional<RegisterViolation> check_holds() {
        std::ranges::sort(holds_, {}, &Interval::start);
        const auto overlap = std::ranges::adjacent_find(
            holds_, [](const Interval& first, const Interval& second) { return second.start < first.end; });
        if (overlap == holds_.end()) return std::nullopt;
        return make_violation(kStaleRead, overlap[0], overlap[1]);
    }

    const Interval* find_hold(Instant time) const {
        const auto hold = std::ranges::upper_bound(holds_, time, {}, &Interval::end);
        return hold != holds_.end() && hold->start < time ? &*hold : nullptr;
    }

    // Moves both ends of each window out of the holds.
    std::optional<RegisterViolation> clip_windows() {
        for (Interval& window : windows_) {
            const Interval* start_hold = find_hold(window.start);
            const Interval* end_hold = find_hold(window.end);
            if (start_hold != nullptr) window.start = start_hold->end;
            if (end_hold != nullptr) window.end = end_hold->start;
            const bool is_required = window.kind != IntervalKind::kZeroWrite || !window.origin->is_optional;
            if (start_hold != nullptr && start_hold == end_hold && is_required) {
                const bool is_zero_read = window.kind == IntervalKind::kZeroRead;
                return make_violation(is_zero_read ? kLostWrite : kStaleRead, *start_hold, window);
            }
        }
        std::erase_if(windows_, [](const Interval& window) { return window.end < window.start; });
        return std::nullopt;
    }

    std::optional<RegisterViolation> schedule_zero_reads() {
        std::vector<Interval> events = windows_;
        events.insert(events.end(), holds_.begin(), holds_.end());
        std::ranges::sort(events, {},
                          [](const Interval& event) { return std::pair(event.get_deadline(), event.kind); });
        // `events` is sorted by deadline, so the lowest pointer is the most urgent.
        std::set<const Interval*> started_zero_writes;
        std::vector<const Interval*> future_zero_writes;
        for (const Interval& event : events) {
            if (event.kind == IntervalKind::kZeroWrite) future_zero_writes.push_back(&event);
        }
        std::ranges::sort(future_zero_writes, std::greater{}, &Interval::start);

        for (const Interval& event : events) {
            const Instant time = event.get_deadline();
            while (!future_zero_writes.empty() && future_zero_writes.back()->start <= time) {
                started_zero_writes.insert(future_zero_writes.back());
                future_zero_writes.pop_back();
            }
            if (event.kind == IntervalKind::kZeroWrite) {
                if (started_zero_writes.erase(&event) > 0) apply_write(nullptr, time);
            } else if (event.kind != IntervalKind::kZeroRead) {
                if (event.kind == IntervalKind::kHold || event.start > last_write_time_) apply_write(&event, time);
            } else if (current_cluster_ != nullptr && last_zero_time_ < event.start) {
                if (started_zero_writes.empty()) return make_violation(kLostWrite, *current_cluster_, event);
                started_zero_writes.erase(started_zero_writes.begin());
                apply_write(nullptr, time);
            }
        }
        return std::nullopt;
    }

    void apply_write(const Interval* cluster, Instant time) {
        if (current_cluster_ == nullptr) last_zero_time_ = time;
        current_cluster_ = cluster;
        last_write_time_ = time;
    }

    std::vector<Interval> holds_;
    std::vector<Interval> windows_;
    const Interval* current_cluster_ = nullptr;  // Null while the register holds zero.
    Instant last_write_time_ = Instant::min();
    Instant last_zero_time_ = Instant::min();
};

}  // namespace

std::optional<RegisterViolation> check_register(std::vector<RegisterAccess> accesses) {
    std::ranges::sort(accesses, {},
                      [](const RegisterAccess& access) { return std::tuple(access.tag, !access.is_write, access.id); });
    return RegisterChecker().check(accesses);
}

}  // namespace vdarray
