#include "controller/control_plane/event_exchange.h"

namespace vdarray {
namespace {

constexpr Duration kPeerTimeout = 1s;
constexpr ptrdiff_t kMaxEventCount = 200;  // Heartbeats share the connection.

}  // namespace

Task<std::vector<ArrayEvent>> EventExchange::fetch_peer_events() {
    auto reply = co_await await_with_timeout(peer_.call(GetPendingEvents{}), kPeerTimeout);
    if (!reply || !reply->ok()) co_return std::vector<ArrayEvent>();
    co_return std::move((*reply)->events);
}

Task<Result<GetPendingEvents::Reply>> EventExchange::serve(GetPendingEvents /*request*/) {
    std::vector<ArrayEvent> events = list_events_();
    events.erase(events.begin(), events.end() - std::min(std::ssize(events), kMaxEventCount));
    co_return GetPendingEvents::Reply{std::move(events)};
}

}  // namespace vdarray
