// Chooses the leader and the owners of the shards, as a pure function of what the controllers publish. It affects only
// availability: fencing provides safety. See journal/one-failover-policy.md.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "format/controller_fitness.h"

namespace vdarray {

enum class PeerConnectivity : uint8_t {
    kNone,
    kLink,     // The control connection is open.
    kSession,  // One controller also follows the other, so both can own shards.
};

struct FailoverInput {
    // The default value stands for a controller that is down.
    struct Controller {
        ControllerCapabilities capabilities;
        bool is_leader = false;
        bool is_draining = false;
        bool has_recent_fault = false;  // See ControllerPresence.
        bool is_isolated = false;       // Too few drives of the catalog's drive group respond to confirm a view.

        bool operator==(const Controller&) const = default;
    };
    struct Shard {
        ShardId id = 0;
        size_t drive_group = 0;
        ControllerIndex owner = 0;
        ControllerIndex preferred_owner = 0;  // While neither controller has a fault.

        bool operator==(const Shard&) const = default;
    };

    std::array<Controller, kControllerCount> controllers;
    PeerConnectivity connectivity = PeerConnectivity::kNone;
    // Earlier values of FailoverDecision::pinned_owners, after the hysteresis. Can be shorter.
    std::vector<std::optional<ControllerIndex>> pinned_owners;
    std::vector<Shard> shards;  // Those whose owners are to be chosen.

    bool operator==(const FailoverInput&) const = default;
};

struct FailoverDecision {
    struct Controller {
        bool must_stand_by = false;     // It closes its client ports, and does not follow.
        bool should_hand_over = false;  // Its peer has better access to the bucket.
        bool is_replaceable = false;    // Its peer can acquire and flush whatever it can, so it yields if it is slow.
    };
    struct Shard {
        ControllerIndex owner = 0;
        bool must_skip_flush = false;  // The present owner may be unable to flush.
    };

    ControllerIndex leader = 0;
    std::array<Controller, kControllerCount> controllers;
    // By drive group, the controller that owns its shards because of a stall. Absent for the preferred placement.
    std::vector<std::optional<ControllerIndex>> pinned_owners;
    std::vector<Shard> shards;  // In the order of FailoverInput::shards.
};

FailoverDecision decide_failover(const FailoverInput& input);

Fitness classify_fitness(const ControllerCapabilities& capabilities);

}  // namespace vdarray
