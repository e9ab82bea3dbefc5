// The flush of the log to the object store.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

// Writes that wait for a shorter time than this are backpressure under load, and not a stall.
constexpr Duration kStallAge = 5s;
constexpr double kFullLogFraction = 0.95;

// The age of inherited records is only an upper bound.
Duration get_flush_lag(const ShardStatus& shard) {
    return shard.has_inherited_records ? std::min(shard.oldest_unflushed_age, shard.restore_point_age)
                                       : shard.oldest_unflushed_age;
}

// The writes of a shard with inherited records have already waited for its takeover.
bool is_flush_overdue(const ShardStatus& shard) {
    return shard.has_inherited_records || shard.oldest_unflushed_age > kStallAge;
}

}  // namespace

void check_flush(HealthAssessment& assessment) {
    if (std::ranges::any_of(assessment.status.shards, &ShardStatus::has_inherited_records)) {
        assessment.add_problem(Health::kDegraded, "the log that was inherited at takeover is being flushed",
                               "Wait. Check the object store if this lasts.");
    }
    const auto is_blocked = [](const ShardStatus& shard) {
        return shard.problem.empty() && shard.backpressure >= 1 && is_flush_overdue(shard);
    };
    const auto is_log_full = [](const DriveStatus& drive) {
        return drive.is_responding && drive.report.log_used_bytes > kFullLogFraction * drive.report.log_capacity_bytes;
    };
    Duration lag{};
    for (const ShardStatus& shard : assessment.status.shards) lag = std::max(lag, get_flush_lag(shard));
    const bool is_stalled =
        std::ranges::any_of(assessment.status.shards, is_blocked) ||
        (std::ranges::any_of(assessment.status.shards, is_flush_overdue) &&
         std::cmp_greater_equal(std::ranges::count_if(assessment.status.drives, is_log_full), kWriteQuorum));
    if (!is_stalled) return;
    assessment.add_problem(
        Health::kStalled, fmt::format("writes wait because flush is {} s behind", lag / 1s),
        fmt::format("Check that the nodes reach the object store at {}.", assessment.config.object_store.endpoint));
}

}  // namespace vdarray
