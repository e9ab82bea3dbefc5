#pragma once

#include <functional>
#include <future>
#include <map>
#include <mutex>

#include "io/socket.h"
#include "io/task.h"

namespace vdarray {

// Resolves host names without blocking an executor, and keeps each name's last addresses for when a lookup is slow or
// fails. A lookup outlasts a cancelled caller and serves the next ones, so a caller that retries with a short timeout
// neither accumulates threads nor starts over. Thread-safe.
class NameResolver {
public:
    static constexpr Duration kResultLifetime = 1s;
    static constexpr Duration kRefreshTimeout = 100ms;  // From a lookup's start until callers get the last addresses.

    // `look_up` blocks. It runs on a detached thread, as getaddrinfo cannot be cancelled.
    using LookupFunction = std::function<Result<std::vector<SocketAddress>>(const Address&)>;
    explicit NameResolver(LookupFunction look_up) : look_up_(std::move(look_up)) {}

    // The resolver of all threads, so that each can reach every host that another has resolved.
    static NameResolver& get_process_resolver();

    Task<Result<std::vector<SocketAddress>>> resolve(Address address);
    // Returns the first of the host's last addresses. Blocks only if the host has never been resolved.
    Result<SocketAddress> resolve_listening_address(const Address& address);

private:
    using LookupResult = std::shared_future<Result<std::vector<SocketAddress>>>;
    struct HostEntry {
        LookupResult result;
        Instant start_time;
        Instant expiry_time = Instant::max();  // Set when the lookup ends.
        std::vector<SocketAddress> last_addresses;
    };
    // Shared with the threads of the lookups.
    struct HostTable {
        std::mutex mutex;
        std::map<std::string, HostEntry> entries;
    };

    // Starts a lookup unless one is running or recent, and returns a copy of the entry.
    HostEntry refresh_entry(const std::string& host);

    const LookupFunction look_up_;
    const std::shared_ptr<HostTable> hosts_ = std::make_shared<HostTable>();
};

}  // namespace vdarray
