#include "admin/health.h"

#include <fmt/format.h>

#include <bitset>

#include "common/units.h"

namespace vdarray {
namespace {

// Writes that wait for a shorter time than this are backpressure under load, and not a stall.
constexpr Duration kStallAge = 5s;
constexpr Duration kLagWarningMargin = 30s;
constexpr double kCapacityWarningFraction = 0.75;
constexpr double kFullLogFraction = 0.95;
constexpr const char* kCapacityAction =
    "Discard or delete data, or enlarge the local disks and raise drive.data_capacity.";

class HealthAssessor {
public:
    HealthAssessor(const Config& config, const ArrayStatus& status) : config_(config), status_(status) {
        report_.drives.resize(status.drives.size());
        for (const ShardStatus& shard : status.shards) {
            report_.object_store_lag = std::max(report_.object_store_lag, shard.oldest_unflushed_age);
        }
    }

    HealthReport build_report() {
        report_.tolerable_drive_failures = kGroupSize - kFenceQuorum;
        check_controllers();
        for (size_t group = 0; group < config_.get_group_count(); ++group) {
            check_members(group);
            check_capacity(group);
        }
        check_shards();
        check_flush();
        if (!report_.problems.empty()) report_.health = report_.problems.front().health;
        return report_;
    }

private:
    void add_problem(Health health, std::string description, std::string action) {
        const auto position = std::ranges::upper_bound(report_.problems, health, std::greater(), &Problem::health);
        report_.problems.insert(position, {health, std::move(description), std::move(action)});
    }

    std::vector<const ShardStatus*> list_group_shards(size_t group) const {
        std::vector<const ShardStatus*> shards;
        if (group == get_shard_group(kCatalogShard, config_.get_group_count())) shards = {&status_.catalog_shard};
        for (const ShardStatus& shard : status_.shards) {
            if (get_shard_group(shard.shard, config_.get_group_count()) == group) shards.push_back(&shard);
        }
        return shards;
    }

    void check_controllers() {
        report_.tolerable_controller_failures = 1;
        for (size_t index = 0; index < kControllerCount; ++index) {
            const ControllerState state = status_.controllers[index].state;
            if (state == ControllerState::kUp) continue;
            const std::string& name = config_.controllers[index].name;
            std::string action =
                fmt::format("Restart {0} after its maintenance, or run `vdarray controller resume {0}`.", name);
            if (state == ControllerState::kDown) action = fmt::format("Start {}.", name);
            if (state == ControllerState::kStandby)
                action = "If this lasts, check its links to its peer and the drives.";
            add_problem(Health::kDegraded, fmt::format("{} is {}", name, get_name(state)), action);
            report_.tolerable_controller_failures = 0;
        }
    }

    void check_members(size_t group) {
        std::bitset<kGroupSize> members;
        for (size_t slot = 0; slot < kGroupSize; ++slot) {
            members[slot] = status_.drives[group * kGroupSize + slot].is_responding;
        }
        bool is_group_owned = !status_.shards.empty();
        for (const ShardStatus* shard : list_group_shards(group)) {
            if (shard->owner) members &= shard->live_member_mask;
            is_group_owned &= shard->owner.has_value();
        }
        const size_t spare_count = std::max(members.count(), kFenceQuorum) - kFenceQuorum;
        report_.tolerable_drive_failures = std::min(report_.tolerable_drive_failures, is_group_owned ? spare_count : 0);
        for (size_t slot = 0; slot < kGroupSize; ++slot) {
            const size_t index = group * kGroupSize + slot;
            const size_t other_count = members.count() - members[slot];
            report_.drives[index] = {members[slot], is_group_owned && other_count >= kFenceQuorum};
            check_drive(index);
            check_unrecoverable_strips(index);
        }
    }

    void check_drive(size_t index) {
        const DriveStatus& drive = status_.drives[index];
        const LocalDiskStatus& disk = drive.report.local_disk;
        const std::string& name = config_.drives[index].name;
        if (!drive.is_responding) {
            add_problem(Health::kDegraded, fmt::format("{} is down: {}", name, drive.problem),
                        fmt::format("Start {0}, or run `vdarray drive replace {0}` if it is lost.", name));
        } else if (!report_.drives[index].is_member) {
            add_problem(Health::kDegraded, fmt::format("{} is joining its group", name),
                        "Wait. Admission needs a flush, so check the object store if this lasts.");
        } else if (disk.refill_remaining_bytes > 0 && !disk.write_error.empty()) {
            add_problem(Health::kDegraded, fmt::format("{} cannot write to its local disk: {}", name, disk.write_error),
                        "Free space in the file system of its data_directory, or enlarge, repair or replace that disk. "
                        "The refill then resumes unaided.");
        } else if (disk.refill_remaining_bytes > 0 &&
                   disk.used_bytes + disk.refill_remaining_bytes > disk.capacity_bytes) {
            add_problem(
                Health::kDegraded,
                fmt::format("{} has {} to refill, which does not fit in drive.data_capacity={}", name,
                            format_approximate_size(disk.refill_remaining_bytes), format_size(disk.capacity_bytes)),
                kCapacityAction);
        } else if (disk.refill_remaining_bytes > 0) {
            add_problem(Health::kDegraded,
                        fmt::format("{} has {} to refill", name, format_approximate_size(disk.refill_remaining_bytes)),
                        "Wait for the refill.");
        } else if (!disk.is_reconciled) {
            add_problem(Health::kDegraded, fmt::format("{} is comparing its disk with the bucket", name),
                        "Wait. Check the object store if this lasts.");
        }
    }

    // A warning, because only a restart of the drive resets the count, and maintenance waits for a healthy array.
    void check_unrecoverable_strips(size_t index) {
        const uint64_t count = status_.drives[index].report.local_disk.unrecoverable_count;
        if (count == 0) return;
        add_problem(Health::kHealthy,
                    fmt::format("data may be lost: {} strip repair(s) on {} found no valid copy and too little parity",
                                count, config_.drives[index].name),
                    "The drive's log names the objects. Restore them from a copy of the bucket, or restore the volumes "
                    "whose reads fail from a backup.");
    }

    void check_capacity(size_t group) {
        uint64_t live_bytes = 0;
        bool is_full = false;
        for (const ShardStatus* shard : list_group_shards(group)) {
            live_bytes += shard->usage.live_bytes;
            is_full |= shard->is_full;
        }
        const double fraction = static_cast<double>(live_bytes) / config_.get_group_capacity();
        if (!is_full && fraction < kCapacityWarningFraction) return;
        add_problem(is_full ? Health::kDegraded : Health::kHealthy,
                    is_full ? fmt::format("group {} is full and refuses writes", group)
                            : fmt::format("group {} is {:.0f}% full", group, 100 * fraction),
                    kCapacityAction);
    }

    // A planned move leaves a shard without an owner for some milliseconds, which is not a stall.
    bool is_moving_shards() const {
        return !status_.is_balanced && std::ranges::all_of(status_.controllers, is_serving, &ControllerStatus::state);
    }

    std::string get_outage_reason(const ShardStatus& shard) const {
        if (!shard.problem.empty()) return shard.problem;
        if (!shard.owner) return is_moving_shards() ? "" : "takeover has not finished";
        if (std::bitset<kGroupSize>(shard.live_member_mask).count() < kFenceQuorum) {
            return "more than 2 drives of the group have failed";
        }
        return "";
    }

    void check_shards() {
        std::map<std::string, std::vector<std::string>> shards_by_reason;
        shards_by_reason[get_outage_reason(status_.catalog_shard)].emplace_back("catalog");
        for (const ShardStatus& shard : status_.shards) {
            shards_by_reason[get_outage_reason(shard)].push_back(std::to_string(shard.shard));
        }
        shards_by_reason.erase("");
        for (const auto& [reason, shards] : shards_by_reason) {
            add_problem(Health::kStalled,
                        fmt::format("shards {} accept no writes: {}", fmt::join(shards, ", "), reason),
                        "Start any nodes that are down, and do not wipe their log devices. Service resumes unaided.");
        }
        if (!shards_by_reason.empty()) return;
        if (status_.shards.empty()) {
            add_problem(Health::kStalled, "the catalog has not been read", "Wait for start-up to finish.");
        } else if (is_moving_shards()) {
            add_problem(Health::kDegraded, "shards are moving between the controllers", "Wait.");
        }
    }

    void check_flush() {
        if (std::ranges::any_of(status_.shards, &ShardStatus::has_inherited_records)) {
            add_problem(Health::kDegraded, "the log that was inherited at takeover is being flushed",
                        "Wait. Check the object store if this lasts.");
        }
        const auto is_blocked = [](const ShardStatus& shard) {
            return shard.backpressure >= 1 && shard.oldest_unflushed_age > kStallAge;
        };
        const auto is_log_full = [](const DriveStatus& drive) {
            return drive.is_responding &&
                   drive.report.log_used_bytes > kFullLogFraction * drive.report.log_capacity_bytes;
        };
        const Duration lag = report_.object_store_lag;
        const bool is_stalled =
            std::ranges::any_of(status_.shards, is_blocked) ||
            (lag > kStallAge &&
             std::cmp_greater_equal(std::ranges::count_if(status_.drives, is_log_full), kWriteQuorum));
        if (!is_stalled && lag < config_.store.flush_age + kLagWarningMargin) return;
        add_problem(is_stalled ? Health::kStalled : Health::kHealthy,
                    fmt::format("{}flush is {} s behind", is_stalled ? "writes wait because " : "", lag / 1s),
                    fmt::format("Check that the nodes reach the object store at {}.", config_.object_store.endpoint));
    }

    const Config& config_;
    const ArrayStatus& status_;
    HealthReport report_;
};

}  // namespace

HealthReport assess_health(const Config& config, const ArrayStatus& status) {
    return HealthAssessor(config, status).build_report();
}

bool is_serving(ControllerState state) { return state != ControllerState::kDown && state != ControllerState::kStandby; }

std::string_view get_name(Health health) {
    return std::array{"healthy", "degraded", "stalled"}.at(static_cast<size_t>(health));
}

std::string_view get_name(ControllerState state) {
    constexpr std::array kNames = {"down", "standby", "up", "draining", "drained"};
    const auto index = static_cast<size_t>(state);
    return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace vdarray
