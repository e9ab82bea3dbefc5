#include "controller/control_plane/failover/policy.h"

#include "common/mutation.h"
#include "format/topology.h"
#include "log/drive_group.h"

namespace vdarray {
namespace {

using Capabilities = ControllerCapabilities;

size_t count_drives(const LogCapability& log) { return count_slots(log.usable_slots); }
bool has_enough_drives(const LogCapability& log) { return count_drives(log) >= kFenceQuorum; }
bool has_more_drives(const LogCapability& log, const LogCapability& other) {
    return has_enough_drives(log) && count_drives(log) > count_drives(other);
}
bool is_stalled(const LogCapability& log) { return log.progress != LogProgressState::kNormal; }
bool needs_drives(const LogCapability& log) { return log.progress == LogProgressState::kNeedsDrives; }

bool can_lead(const Capabilities& controller) { return controller.is_running && controller.catalog.can_acquire; }
bool is_available(const Capabilities& controller) {
    return controller.is_running && std::ranges::all_of(controller.drive_groups, has_enough_drives);
}

// A controller without the current catalog can know more or fewer drive groups than the array has.
size_t count_common_drive_groups(const Capabilities& first, const Capabilities& second) {
    return std::min(first.drive_groups.size(), second.drive_groups.size());
}

// True if `log` can acquire every shard that `other` can.
bool covers_shards(const LogCapability& log, const LogCapability& other) {
    return !other.can_acquire || (log.can_acquire && std::ranges::includes(other.blocked_shards, log.blocked_shards));
}

bool covers_shards(const Capabilities& controller, const Capabilities& other) {
    for (size_t group = 0; group < count_common_drive_groups(controller, other); ++group) {
        if (!covers_shards(controller.drive_groups[group], other.drive_groups[group])) return false;
    }
    return true;
}

bool has_more_drives(const Capabilities& controller, const Capabilities& other) {
    int difference = 0;
    for (size_t group = 0; group < count_common_drive_groups(controller, other); ++group) {
        difference += std::popcount(controller.drive_groups[group].usable_slots) -
                      std::popcount(other.drive_groups[group].usable_slots);
    }
    return difference > 0;
}

bool should_hand_over(const Capabilities& own, const Capabilities& peer) {
    if (own.bucket_access >= BucketAccess::kUntested) return false;
    if (!is_rule_enabled(Rule::kHandOverOnlyIfPeerIsBetter)) return true;
    // A drive group that is down makes both controllers unavailable, and the others' shards still need the bucket.
    const bool can_peer_serve =
        is_available(own) ? is_available(peer) : peer.is_running && has_enough_drives(peer.catalog);
    if (!can_peer_serve || peer.is_slow) return false;
    if (peer.bucket_access == BucketAccess::kFull)
        return own.bucket_access != BucketAccess::kRequestsFail || !peer.is_recovering;
    return own.bucket_access == BucketAccess::kLost && peer.bucket_access != BucketAccess::kLost &&
           peer.bucket_access != BucketAccess::kUntested;
}

// Slow service is better than service that cannot flush, free space, or verify restarted drives.
bool is_replaceable(const Capabilities& own, const Capabilities& peer) {
    const Fitness peer_fitness = classify_fitness(peer);
    return is_eligible(peer_fitness) && can_lead(peer) && covers_shards(peer, own) &&
           (peer_fitness != Fitness::kBucketLost || own.bucket_access == BucketAccess::kLost) &&
           (peer_fitness != Fitness::kBucketErrors || own.bucket_access != BucketAccess::kFull);
}

// Between two controllers that can both lead, the leadership never moves to one that can acquire fewer shards.
bool must_yield_leadership(const Capabilities& own, const Capabilities& peer, PeerConnectivity connectivity) {
    if (can_lead(own) != can_lead(peer)) return can_lead(peer);
    // Only a forced takeover can help, and it needs as many drives as possible.
    if (!can_lead(own))
        return peer.is_running && needs_drives(own.catalog) && has_more_drives(peer.catalog, own.catalog);
    if (peer.is_slow || !covers_shards(peer, own)) return false;
    if (own.is_slow && !own.has_only_path()) return true;
    if (!is_available(own) && is_available(peer) && peer.catalog.can_commit) return true;
    // A hand-over needs the catalog, whose takeover can need the bucket.
    if (is_stalled(own.catalog) && own.is_handing_over && connectivity != PeerConnectivity::kSession) return true;
    const bool may_peer_resolve_stall = !peer.is_handing_over && !own.is_peer_address_unverified;
    if (is_stalled(own.catalog) && may_peer_resolve_stall && has_more_drives(peer.catalog, own.catalog)) return true;
    // In a session, shards move without the leadership.
    if (connectivity == PeerConnectivity::kSession) return false;
    if (!covers_shards(own, peer)) return true;
    if (own.is_handing_over && connectivity == PeerConnectivity::kNone) return !own.is_peer_address_unverified;
    return may_peer_resolve_stall && std::ranges::any_of(own.drive_groups, is_stalled) && has_more_drives(peer, own);
}

bool can_follow(const Capabilities& own, const Capabilities& leader) {
    if (!leader.is_running || leader.is_slow) return true;
    if (!own.is_running || (own.is_slow && !own.has_only_path())) return false;
    return is_available(own) || !is_available(leader) || !covers_shards(leader, own);
}

// Of two controllers of which neither must yield, the one with the higher rank leads.
auto get_leadership_rank(const FailoverInput::Controller& controller) {
    const Capabilities& own = controller.capabilities;
    const size_t drive_count = can_lead(own) && is_available(own) ? kDriveGroupSize + 1 : count_drives(own.catalog);
    // The other controller will reset its clients, so it should be the one whose fault ended the session.
    return std::tuple(controller.is_leader, own.is_running, own.is_peer_address_unverified, !own.is_slow,
                      !own.is_handing_over, !(own.has_yielded && can_lead(own)), drive_count,
                      !controller.has_recent_fault);
}

void choose_roles(const FailoverInput& input, FailoverDecision& decision) {
    const auto& controllers = input.controllers;
    const auto must_yield = [&](ControllerIndex index) {
        return must_yield_leadership(controllers[index].capabilities, controllers[1 - index].capabilities,
                                     input.connectivity);
    };
    const bool is_second_preferred = must_yield(0) != must_yield(1)
                                         ? must_yield(0)
                                         : get_leadership_rank(controllers[1]) > get_leadership_rank(controllers[0]);
    decision.leader = is_second_preferred ? 1 : 0;
    const bool has_link = input.connectivity != PeerConnectivity::kNone;
    for (ControllerIndex index = 0; index < kControllerCount; ++index) {
        const Capabilities& own = controllers[index].capabilities;
        const Capabilities& peer = controllers[1 - index].capabilities;
        const bool is_displaced =
            has_link && controllers[1 - index].is_leader ? !can_follow(own, peer) : must_yield(index);
        // An isolated controller can confirm no reply, and may not learn of a new view.
        decision.controllers[index] = {.must_stand_by = (is_displaced && decision.leader != index) ||
                                                        (controllers[index].is_isolated && !has_link),
                                       .should_hand_over = should_hand_over(own, peer),
                                       .is_replaceable = is_replaceable(own, peer)};
    }
}

// A pinned owner is replaced only by a controller that can acquire other shards or reaches more drives, so a fault that
// both share moves the shards at most twice.
std::optional<ControllerIndex> choose_pinned_owner(const LogCapability& first, const LogCapability& second,
                                                   std::optional<ControllerIndex> pinned_owner) {
    if (!is_stalled(first) && !is_stalled(second)) return pinned_owner;
    if (!has_enough_drives(first) && !has_enough_drives(second)) return pinned_owner;
    if (covers_shards(first, second) != covers_shards(second, first)) return covers_shards(first, second) ? 0 : 1;
    if (!covers_shards(first, second)) {
        if (needs_drives(first) != needs_drives(second)) return needs_drives(first) ? 1 : 0;
        return pinned_owner.value_or(0);
    }
    if (count_drives(first) != count_drives(second)) return count_drives(first) > count_drives(second) ? 0 : 1;
    if (pinned_owner) return pinned_owner;
    // Only a shard's owner trims its records, so each controller fills the logs that only the other one reaches.
    const bool may_move_help = first.usable_slots != second.usable_slots ||
                               (is_stalled(first) != is_stalled(second) &&
                                std::max(first.progress, second.progress) == LogProgressState::kHung);
    return may_move_help ? std::optional<ControllerIndex>(is_stalled(second) ? 0 : 1) : std::nullopt;
}

bool can_acquire_shard(const Capabilities& controller, const FailoverInput::Shard& shard) {
    const LogCapability& log = controller.drive_groups[shard.drive_group];
    return log.can_acquire && !std::ranges::binary_search(log.blocked_shards, shard.id);
}

// Such a controller keeps its client ports open, and forwards their requests.
bool must_release_shards(const Capabilities& controller) {
    return controller.is_handing_over || (controller.is_slow && controller.has_only_path());
}

FailoverDecision::Shard choose_owner(const FailoverInput& input, const FailoverInput::Shard& shard) {
    const ControllerIndex owner = shard.owner;
    const ControllerIndex other = 1 - owner;
    const Capabilities& source = input.controllers[owner].capabilities;
    const Capabilities& target = input.controllers[other].capabilities;
    const bool must_skip_flush = must_release_shards(source) && is_rule_enabled(Rule::kHandOverNeedsNoFlush);
    if (!target.is_running || shard.drive_group >= count_common_drive_groups(source, target))
        return {owner, must_skip_flush};
    const std::optional<ControllerIndex> pinned_owner =
        shard.drive_group < input.pinned_owners.size() ? input.pinned_owners[shard.drive_group] : std::nullopt;
    const bool can_source_serve = can_acquire_shard(source, shard);
    if (!can_acquire_shard(target, shard)) {
        // Only a forced takeover can help, and it needs as many drives as possible.
        const bool should_move =
            pinned_owner == other && !can_source_serve && needs_drives(source.drive_groups[shard.drive_group]) &&
            has_more_drives(target.drive_groups[shard.drive_group], source.drive_groups[shard.drive_group]);
        return {should_move ? other : owner, should_move || must_skip_flush};
    }
    if (pinned_owner == other && (!must_release_shards(target) || !can_source_serve)) return {other, true};
    if (must_release_shards(target)) return {owner, must_skip_flush};
    // Even to a drained controller, or to one that lacks another drive group, because the shard would stall here.
    if (must_release_shards(source)) return {other, must_skip_flush};
    if (pinned_owner == owner || !is_eligible(classify_fitness(target))) return {owner};
    if (input.controllers[other].is_draining)
        return {input.controllers[owner].is_draining && input.controllers[other].is_leader ? other : owner};
    if (input.controllers[owner].is_draining) return {other};
    const bool can_move = classify_fitness(target) == Fitness::kFit && classify_fitness(source) >= Fitness::kUntested;
    return {can_move ? shard.preferred_owner : owner};
}

}  // namespace

Fitness classify_fitness(const ControllerCapabilities& capabilities) {
    if (!is_available(capabilities)) return Fitness::kUnavailable;
    if (capabilities.is_slow) return Fitness::kSlow;
    if (capabilities.bucket_access == BucketAccess::kLost) return Fitness::kBucketLost;
    if (capabilities.bucket_access < BucketAccess::kUntested) return Fitness::kBucketErrors;
    if (capabilities.bucket_access == BucketAccess::kUntested) return Fitness::kUntested;
    return capabilities.is_recovering ? Fitness::kRecovering : Fitness::kFit;
}

FailoverDecision decide_failover(const FailoverInput& input) {
    FailoverDecision decision;
    choose_roles(input, decision);
    if (input.connectivity != PeerConnectivity::kSession) {
        decision.shards.assign(input.shards.size(), {decision.leader});
        return decision;
    }
    const Capabilities& first = input.controllers[0].capabilities;
    const Capabilities& second = input.controllers[1].capabilities;
    decision.pinned_owners = input.pinned_owners;
    decision.pinned_owners.resize(count_common_drive_groups(first, second));
    for (size_t group = 0; group < decision.pinned_owners.size(); ++group) {
        decision.pinned_owners[group] =
            choose_pinned_owner(first.drive_groups[group], second.drive_groups[group], decision.pinned_owners[group]);
    }
    // A controller that cannot acquire the catalog lacks members of that drive group, whose logs it cannot trim.
    if (can_lead(first) != can_lead(second) && !decision.pinned_owners.empty() &&
        !decision.pinned_owners[kCatalogDriveGroup])
        decision.pinned_owners[kCatalogDriveGroup] = can_lead(first) ? 0 : 1;
    for (const FailoverInput::Shard& shard : input.shards) decision.shards.push_back(choose_owner(input, shard));
    return decision;
}

}  // namespace vdarray
