#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "controller/control_plane/failover/decision_filter.h"
#include "log/recovery_plan.h"

namespace vdarray {
namespace {

using enum LogProgressState;
using Logs = std::array<LogCapability, kControllerCount>;

const Config::Array kTiming;

LogCapability make_log(SlotMask slots, LogProgressState progress = kNormal) {
    const bool has_quorum = count_slots(slots) >= kFenceQuorum;
    return {.usable_slots = slots, .can_acquire = has_quorum, .can_commit = has_quorum, .progress = progress};
}

// A session of two controllers without faults. Controller 0 leads, and each owns the shard with its index.
FailoverInput make_session() {
    FailoverInput input{.connectivity = PeerConnectivity::kSession, .shards = {{0, 0, 0, 0}, {1, 0, 1, 1}}};
    for (FailoverInput::Controller& controller : input.controllers) {
        controller.capabilities = {.is_running = true,
                                   .catalog = make_log(kAllSlots),
                                   .drive_groups = {make_log(kAllSlots)},
                                   .bucket_access = BucketAccess::kFull};
    }
    input.controllers[0].is_leader = true;
    return input;
}

// The faults of an array with the catalog and two shards on one drive group.
struct Partition {
    static constexpr size_t kCatalogIndex = 2;

    std::array<SlotMask, kControllerCount> reachable_slots{};
    std::array<SlotMask, 3> non_member_slots{};  // By shard, and then for the catalog.
    bool has_link = false;
    size_t controller_without_bucket = 0;  // kControllerCount for none.
    ControllerIndex initial_leader = 0;

    bool can_acquire(ControllerIndex controller, size_t log_index) const {
        const SlotMask slots = reachable_slots[controller];
        return slots == kAllSlots || count_slots(slots & ~non_member_slots[log_index]) >= kFenceQuorum;
    }
    std::string describe_faults() const {
        return fmt::format(
            "reachable_slots={:07b} non_member_slots={:07b} has_link={} controller_without_bucket={} "
            "initial_leader={}",
            fmt::join(reachable_slots, ","), fmt::join(non_member_slots, ","), has_link, controller_without_bucket,
            initial_leader);
    }
};

// Runs the policy of both controllers in a closed loop: each result changes the roles, the owners and the stalls.
class ArrayModel {
public:
    explicit ArrayModel(const Partition& partition) : partition_(partition), leader_(partition.initial_leader) {
        has_view_[1 - leader_] = partition.has_link;
    }

    // Returns the number of changes of a role or an owner.
    int run_for(Duration duration) {
        change_count_ = 0;
        for (Duration time{}; time < duration; time += kModelTiming.heartbeat_interval) run_interval();
        return change_count_;
    }
    ControllerIndex get_owner(size_t shard) const { return input_.shards[shard].owner; }
    bool is_served(size_t shard) const {
        return has_view_[leader_] && partition_.can_acquire(leader_, Partition::kCatalogIndex) &&
               partition_.can_acquire(get_owner(shard), shard);
    }

private:
    static inline const Config::Array kModelTiming{.heartbeat_interval = 500ms};

    void publish_capabilities(ControllerIndex index) {
        const SlotMask slots = partition_.reachable_slots[index];
        FailoverInput::Controller& controller = input_.controllers[index];
        controller.is_leader = index == leader_ && has_view_[index];
        controller.is_isolated = count_slots(slots) < kWriteQuorum;
        ControllerCapabilities& capabilities = controller.capabilities;
        if (index == partition_.controller_without_bucket) capabilities.bucket_access = BucketAccess::kLost;
        const bool can_lead = partition_.can_acquire(index, Partition::kCatalogIndex);
        capabilities.catalog = {
            slots, can_lead, can_lead, {}, controller.is_leader && !can_lead ? kNeedsDrives : kNormal};
        LogCapability& log = capabilities.drive_groups[0] = {.usable_slots = slots};
        for (const FailoverInput::Shard& shard : input_.shards) {
            if (partition_.can_acquire(index, shard.id)) continue;
            log.blocked_shards.push_back(shard.id);
            if (shard.owner == index && has_view_[index]) log.progress = kNeedsDrives;
        }
        log.can_commit = log.blocked_shards.empty();
        log.can_acquire = log.blocked_shards.size() < input_.shards.size();
        if (!log.can_acquire) log.blocked_shards.clear();
    }

    void run_interval() {
        const auto set_value = [&](auto& variable, auto value) {
            change_count_ += std::exchange(variable, value) != value;
        };
        input_.connectivity = !partition_.has_link           ? PeerConnectivity::kNone
                              : has_view_[0] && has_view_[1] ? PeerConnectivity::kSession
                                                             : PeerConnectivity::kLink;
        const ControllerIndex follower = 1 - leader_;
        for (const ControllerIndex index : {follower, leader_}) publish_capabilities(index);
        // The leader goes last, so that `input_` has its pinned owners.
        for (const ControllerIndex index : {follower, leader_}) {
            if (filters_[index].add_observation(input_, {}, has_view_[index])) set_value(has_view_[index], false);
            filters_[index].apply_results(input_);
        }
        input_.controllers[leader_].is_leader = has_view_[leader_];
        if (partition_.has_link && !(has_view_[0] && has_view_[1])) input_.connectivity = PeerConnectivity::kLink;
        const FailoverDecision decision = decide_failover(input_);
        if (has_view_[leader_]) {
            if (partition_.has_link && !decision.controllers[follower].must_stand_by)
                set_value(has_view_[follower], true);
        } else if (partition_.can_acquire(decision.leader, Partition::kCatalogIndex)) {
            leader_ = decision.leader;
            has_view_[leader_] = true;
            has_view_[1 - leader_] = false;
            ++change_count_;
        }
        for (FailoverInput::Shard& shard : input_.shards) {
            set_value(shard.owner,
                      input_.connectivity == PeerConnectivity::kSession ? decision.shards[shard.id].owner : leader_);
        }
    }

    Partition partition_;
    ControllerIndex leader_;
    std::array<bool, kControllerCount> has_view_{true, true};
    std::array<DecisionFilter, kControllerCount> filters_{{{kModelTiming, 0}, {kModelTiming, 1}}};
    FailoverInput input_ = make_session();
    int change_count_ = 0;
};

// Returns the violated property, or an empty string.
std::string check_partition(const Partition& partition) {
    ArrayModel model(partition);
    model.run_for(6s);
    if (model.run_for(2 * Hysteresis::kMinFailbackDelay) > 0) return "a role or an owner still changes after 6 s";
    for (ControllerIndex index = 0; index < kControllerCount; ++index) {
        const bool can_lead = partition.can_acquire(index, Partition::kCatalogIndex);
        const bool can_serve_alone = can_lead && partition.can_acquire(index, 0) && partition.can_acquire(index, 1);
        const bool can_serve_in_session =
            partition.has_link && (can_lead || partition.can_acquire(1 - index, Partition::kCatalogIndex));
        for (const size_t shard : {0, 1}) {
            if (!can_serve_alone && !(can_serve_in_session && partition.can_acquire(index, shard))) continue;
            if (!model.is_served(shard)) return fmt::format("controller {} could serve shard {}", index, shard);
            if (index != partition.controller_without_bucket &&
                model.get_owner(shard) == partition.controller_without_bucket)
                return fmt::format("controller {} could flush shard {}", index, shard);
        }
    }
    return {};
}

// Slots 2 to 6 are members of every log, so their order does not matter.
bool is_canonical(SlotMask first, SlotMask second) {
    const auto get_reachability = [&](size_t slot) { return 2 * has_slot(first, slot) + has_slot(second, slot); };
    for (size_t slot = 3; slot < kDriveGroupSize; ++slot) {
        if (get_reachability(slot - 1) > get_reachability(slot)) return false;
    }
    return true;
}

// The parameters are Partition::has_link, controller_without_bucket and initial_leader.
class PartitionEnumerationTest : public testing::TestWithParam<std::tuple<bool, size_t, ControllerIndex>> {
protected:
    void SetUp() override { spdlog::set_level(spdlog::level::off); }
    void TearDown() override { spdlog::set_level(log_level_); }

    const spdlog::level::level_enum log_level_ = spdlog::get_level();
};

INSTANTIATE_TEST_SUITE_P(Faults, PartitionEnumerationTest,
                         testing::Combine(testing::Bool(), testing::Values(0, 1, kControllerCount),
                                          testing::Values(0, 1)));

// Every set of links between the controllers and the drives, with drives 0 and 1 as members of any of the three logs.
TEST_P(PartitionEnumerationTest, EachShardGetsOneStableOwnerIfAControllerCouldServeIt) {
    Partition partition;
    std::tie(partition.has_link, partition.controller_without_bucket, partition.initial_leader) = GetParam();
    for (SlotMask first = 0; first <= kAllSlots; ++first) {
        for (SlotMask second = 0; second <= kAllSlots; ++second) {
            if (!is_canonical(first, second)) continue;
            partition.reachable_slots = {first, second};
            for (unsigned membership_bits = 0; membership_bits < 64; ++membership_bits) {
                for (size_t index = 0; index < 3; ++index)
                    partition.non_member_slots[index] = membership_bits >> (2 * index) & 0b11;
                ASSERT_EQ(check_partition(partition), "") << partition.describe_faults();
            }
        }
    }
}

TEST(FailoverPolicyTest, ModelAgreesWithTheQuorumFunctionOfTakeover) {
    for (SlotMask slots = 0; slots <= kAllSlots; ++slots) {
        for (SlotMask restarted_slots = 0; restarted_slots <= kAllSlots; ++restarted_slots) {
            std::array<Member, kDriveGroupSize> members;
            std::array<Member, kDriveGroupSize> drives;
            for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
                members[slot] = {slot + 1, 0};
                if (has_slot(slots, slot)) drives[slot] = {slot + 1, has_slot(restarted_slots, slot)};
            }
            const Partition partition{.reachable_slots = {slots}, .non_member_slots = {restarted_slots}};
            ASSERT_EQ(has_fence_quorum(members, drives), partition.can_acquire(0, 0)) << partition.describe_faults();
        }
    }
}

TEST(FailoverPolicyTest, SlowControllerWithAHostsOnlyPathReleasesItsShardsAndKeepsItsPorts) {
    for (const auto flag :
         {&ControllerCapabilities::has_single_path_host, &ControllerCapabilities::is_peer_address_unverified}) {
        for (ControllerIndex index = 0; index < kControllerCount; ++index) {
            FailoverInput input = make_session();
            input.controllers[index].capabilities.is_slow = true;
            EXPECT_TRUE(decide_failover(input).controllers[index].must_stand_by);
            input.controllers[index].capabilities.*flag = true;
            const FailoverDecision decision = decide_failover(input);
            EXPECT_FALSE(decision.controllers[index].must_stand_by);
            EXPECT_EQ(decision.leader, 0);
            EXPECT_EQ(decision.shards[index].owner, 1 - index);
        }
    }
}

TEST(FailoverPolicyTest, ReplacementThatNoHostReachesDoesNotLeadWithoutThePeerLink) {
    FailoverInput input = make_session();
    input.connectivity = PeerConnectivity::kNone;
    input.controllers[0].is_leader = false;
    EXPECT_EQ(decide_failover(input).leader, 0);
    ControllerCapabilities& survivor = input.controllers[1].capabilities;
    survivor.is_peer_address_unverified = survivor.is_slow = survivor.is_handing_over = true;
    EXPECT_EQ(decide_failover(input).leader, 1);
    EXPECT_FALSE(decide_failover(input).controllers[1].must_stand_by);
}

TEST(FailoverPolicyTest, PreferredPlacementAppliesWithoutFaults) {
    FailoverInput input = make_session();
    input.shards[0].preferred_owner = 1;
    for (const FailoverDecision::Shard& shard : decide_failover(input).shards) {
        EXPECT_EQ(shard.owner, 1);
        EXPECT_FALSE(shard.must_skip_flush);
    }
}

class DecisionFilterTest : public testing::Test {
protected:
    // Returns the pinned owner of the drive group.
    std::optional<ControllerIndex> observe_for(const Logs& logs, Duration duration) {
        FailoverInput input = make_session();
        for (size_t index = 0; index < kControllerCount; ++index)
            input.controllers[index].capabilities.drive_groups = {logs[index]};
        for (Duration time{}; time < duration; time += kTiming.heartbeat_interval)
            filter_.add_observation(input, {}, /*has_view=*/true);
        filter_.apply_results(input);
        return input.pinned_owners.at(0);
    }

    const LogCapability working_ = make_log(kAllSlots);
    const LogCapability hung_ = make_log(kAllSlots, kHung);
    DecisionFilter filter_{kTiming, 0};
};

TEST_F(DecisionFilterTest, StallThatFollowsTheShardsMovesThemOnce) {
    EXPECT_EQ(observe_for({hung_, working_}, 4s), 1);
    EXPECT_EQ(observe_for({working_, hung_}, 10min), 1);
    EXPECT_EQ(observe_for({working_, working_}, 4s), std::nullopt);
    EXPECT_EQ(observe_for({hung_, working_}, 4s), 1);
    EXPECT_EQ(observe_for({working_, working_}, 4s), 1) << "the failback delay has doubled";
}

TEST_F(DecisionFilterTest, OwnerIsReleasedOnceItsPeerReachesMoreDrives) {
    const LogCapability partitioned = make_log(0b1111100);
    EXPECT_EQ(observe_for({partitioned, make_log(0b1110011, kWaiting)}, 1min), 0);
    EXPECT_EQ(observe_for({partitioned, make_log(0b1110011)}, 1min), 0);
    EXPECT_EQ(observe_for({partitioned, working_}, 4s), std::nullopt);
}

TEST_F(DecisionFilterTest, OverloadAndSharedStallsMoveNothing) {
    EXPECT_EQ(observe_for({working_, make_log(kAllSlots, kWaiting)}, 1min), std::nullopt);
    EXPECT_EQ(observe_for({hung_, hung_}, 1min), std::nullopt);
}

TEST_F(DecisionFilterTest, RejoinDelayDoublesWhileThePeerLinkKeepsFailing) {
    filter_.record_session_end();
    EXPECT_TRUE(filter_.can_rejoin());
    for (const Duration delay : {3s, 6s, 12s}) {
        filter_.record_session_end();
        observe_for({working_, working_}, delay - 1s);
        EXPECT_FALSE(filter_.can_rejoin());
        observe_for({working_, working_}, 1s);
        EXPECT_TRUE(filter_.can_rejoin());
    }
    observe_for({working_, working_}, 1min);
    filter_.record_session_end();
    EXPECT_TRUE(filter_.can_rejoin());
}

}  // namespace
}  // namespace vdarray
