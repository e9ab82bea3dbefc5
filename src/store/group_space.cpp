#include "store/group_space.h"

#include <algorithm>

namespace vdarray {
namespace {

// Fractions of a group's capacity.
constexpr double kFullLiveFraction = 0.85;
constexpr double kFlushLimitStoredFraction = 0.98;  // The rest is reserved for relocation.
constexpr double kBackpressureStoredFraction = 1.02;
constexpr double kStallStoredFraction = 1.06;

// The reported free space is up to 2 heartbeat intervals old, so one interval may use half of it.
constexpr double kFlushCreditGain = 0.5;

}  // namespace

double get_stored_fraction(const GroupSpace& group) {
    return group.capacity_bytes == 0 ? 0 : static_cast<double>(group.usage.stored_bytes) / group.capacity_bytes;
}

bool is_group_full(const GroupSpace& group) {
    return group.capacity_bytes > 0 && group.usage.live_bytes >= kFullLiveFraction * group.capacity_bytes;
}

uint64_t get_flush_credit(const GroupSpace& group, uint64_t unflushed_bytes, uint64_t segment_size,
                          bool is_log_nearly_full) {
    // Waiting frees nothing in a full group, and the discards in the write buffer must be flushed.
    if (is_group_full(group)) return group.capacity_bytes;
    const double free_bytes = (kFlushLimitStoredFraction - get_stored_fraction(group)) * group.capacity_bytes;
    // A full log would throttle every shard of the group.
    const double gain = is_log_nearly_full ? 2 * kFlushCreditGain : kFlushCreditGain;
    const double share = (unflushed_bytes + segment_size) /
                         static_cast<double>(std::max(unflushed_bytes, group.usage.unflushed_bytes) + segment_size);
    return std::max(0.0, gain * share * free_bytes);
}

double get_space_backpressure(const GroupSpace& group) {
    // Waiting frees nothing in a full group: writes are refused, and discards must get through.
    if (is_group_full(group)) return 0;
    const double excess = get_stored_fraction(group) - kBackpressureStoredFraction;
    return std::clamp(excess / (kStallStoredFraction - kBackpressureStoredFraction), 0.0, 1.0);
}

}  // namespace vdarray
