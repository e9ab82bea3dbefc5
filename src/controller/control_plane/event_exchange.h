// Lets each controller list the events that the other one cannot store while the catalog accepts no writes.
#pragma once

#include <functional>

#include "catalog/event_log.h"
#include "controller/peer_link.h"

namespace vdarray {

struct GetPendingEvents {
    static constexpr MessageType kType = MessageType::kGetPendingEvents;
    struct Reply {
        std::vector<ArrayEvent> events;

        VDARRAY_FIELDS(events)
    };

    void visit_fields(auto&& /*visitor*/) const {}
};

class EventExchange {
public:
    explicit EventExchange(PeerLink& peer) : peer_(peer) {}

    // `list_events` returns this controller's pending events, oldest first.
    void set_event_source(std::function<std::vector<ArrayEvent>()> list_events) {
        list_events_ = std::move(list_events);
    }
    // Returns the newest ones, oldest first, or none if the other controller does not respond.
    Task<std::vector<ArrayEvent>> fetch_peer_events();
    Task<Result<GetPendingEvents::Reply>> serve(GetPendingEvents request);

private:
    PeerLink& peer_;
    std::function<std::vector<ArrayEvent>()> list_events_ = [] { return std::vector<ArrayEvent>(); };
};

}  // namespace vdarray
