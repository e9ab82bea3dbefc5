#include "io/name_resolver.h"

#include "io/blocking_call.h"

namespace vdarray {
namespace {

using ResolvedAddresses = Result<std::vector<SocketAddress>>;

ResolvedAddresses assign_port(ResolvedAddresses addresses, uint16_t port) {
    RETURN_IF_ERROR(addresses.status());
    for (SocketAddress& address : *addresses) address.set_port(port);
    return addresses;
}

}  // namespace

NameResolver& NameResolver::get_process_resolver() {
    // Never destroyed, because other threads can outlive main.
    static auto* const resolver =
        new NameResolver([](const Address& address) { return resolve_addresses(address, NameLookup::kBlocking); });
    return *resolver;
}

NameResolver::HostEntry NameResolver::refresh_entry(const std::string& host) {
    const std::lock_guard lock(hosts_->mutex);
    HostEntry& entry = hosts_->entries[host];
    const Instant now = std::chrono::steady_clock::now();
    if (entry.result.valid() && now < entry.expiry_time) return entry;
    entry.start_time = now;
    entry.result = start_blocking_call([look_up = look_up_, weak_hosts = std::weak_ptr(hosts_), host] {
        ResolvedAddresses addresses = look_up({host, 0});
        const std::shared_ptr<HostTable> hosts = weak_hosts.lock();
        if (!hosts) return addresses;
        const std::lock_guard result_lock(hosts->mutex);
        hosts->entries[host].expiry_time = std::chrono::steady_clock::now() + kResultLifetime;
        if (addresses.ok()) hosts->entries[host].last_addresses = *addresses;
        return addresses;
    });
    // Under the lock, the result is ready only if no thread could start.
    entry.expiry_time = entry.result.wait_for(0ns) == std::future_status::ready ? now : Instant::max();
    return entry;
}

Task<ResolvedAddresses> NameResolver::resolve(Address address) {
    if (ResolvedAddresses numeric = resolve_addresses(address, NameLookup::kNumericOnly); numeric.ok())
        co_return numeric;
    const HostEntry entry = refresh_entry(address.host);
    if (entry.last_addresses.empty())
        co_return assign_port(co_await wait_for_blocking_call(entry.result), address.port);
    const Duration timeout = entry.start_time + kRefreshTimeout - std::chrono::steady_clock::now();
    const auto result = co_await await_with_timeout(wait_for_blocking_call(entry.result), std::max(timeout, 0ns));
    co_return assign_port(result && result->ok() ? **result : entry.last_addresses, address.port);
}

Result<SocketAddress> NameResolver::resolve_listening_address(const Address& address) {
    if (Result<SocketAddress> numeric = resolve_address(address, NameLookup::kNumericOnly); numeric.ok())
        return numeric;
    const HostEntry entry = refresh_entry(address.host);
    const ResolvedAddresses addresses =
        assign_port(entry.last_addresses.empty() ? entry.result.get() : entry.last_addresses, address.port);
    RETURN_IF_ERROR(addresses.status());
    return addresses->front();
}

}  // namespace vdarray
