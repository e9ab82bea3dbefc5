#pragma once

#include <functional>
#include <future>
#include <map>

#include "io/socket.h"
#include "io/task.h"

namespace vdarray {

// Resolves host names without blocking its executor. A lookup outlasts a cancelled caller and serves the next ones, so
// a caller that retries with a short timeout neither accumulates threads nor starts over.
class NameResolver {
public:
    static constexpr Duration kResultLifetime = 1s;

    // `look_up` blocks. It runs on a detached thread, as getaddrinfo cannot be cancelled.
    using LookupFunction = std::function<Result<std::vector<SocketAddress>>(const Address&)>;
    explicit NameResolver(LookupFunction look_up) : look_up_(std::move(look_up)) {}

    Task<Result<std::vector<SocketAddress>>> resolve(Address address);

private:
    struct Lookup {
        std::shared_future<Result<std::vector<SocketAddress>>> result;
        Instant expiry_time = Instant::max();  // Set when a caller first receives the result.
    };

    LookupFunction look_up_;
    std::map<Address, Lookup> lookups_;  // At most one per configured address.
};

}  // namespace vdarray
