// A flow is the requests of one volume, client, direction and sequential stream. They start in arrival order.
#pragma once

#include <list>

#include "controller/data_path/routed_request.h"
#include "controller/data_path/scheduler/piece_charge.h"

namespace vdarray {

class ShardRouter;

struct FlowKey {
    uint64_t client = 0;  // An NBD connection or an NVMe association.
    VolumeId volume = 0;
    uint16_t stream = 0;  // 0 for the requests that continue no stream.
    bool is_mutation = false;
    ShardId shard = 0;  // A flow has one router, and IoOperation::kEnforceCatalog has no volume.

    bool operator==(const FlowKey&) const = default;
    template <typename State>
    friend State AbslHashValue(State state, const FlowKey& key) {  // NOLINT(readability-identifier-naming)
        return State::combine(std::move(state), key.client,
                              uint64_t{key.volume} << 32 | uint64_t{key.stream} << 1 | key.is_mutation);
    }
};

struct Flow {
    struct Entry {
        std::shared_ptr<RoutedRequest> request;
        uint64_t arrival_number = 0;
    };

    bool is_idle() const { return waiting_cost == 0 && open_cost == 0; }
    const RoutedRequest& get_next_request() const { return *entries.front().request; }
    uint32_t get_next_cost() const { return get_next_request().get_piece_cost(get_next_request().next_piece_index); }

    FlowKey key;
    ShardRouter* router = nullptr;
    std::list<Entry> entries;  // The requests with waiting pieces.
    uint64_t waiting_cost = 0;
    uint64_t open_cost = 0;
    uint64_t last_request_cost = 0;
    uint32_t* burst_credit = nullptr;  // Outlives the flow.
    int64_t deficit = 0;               // Of deficit round robin.
    FlowClass flow_class = FlowClass::kSparse;
    bool is_log = false;
    uint8_t passed_limit_count = 0;  // The rate limits that have admitted its next piece.
};

}  // namespace vdarray
