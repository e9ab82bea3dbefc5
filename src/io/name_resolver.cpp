#include "io/name_resolver.h"

#include "io/blocking_call.h"

namespace vdarray {

Task<Result<std::vector<SocketAddress>>> NameResolver::resolve(Address address) {
    if (Result<std::vector<SocketAddress>> numeric = resolve_addresses(address, NameLookup::kNumericOnly);
        numeric.ok()) {
        co_return numeric;
    }
    const Clock& clock = co_await GetExecutor{};
    Lookup& lookup = lookups_[address];
    if (!lookup.result.valid() || clock.get_time() >= lookup.expiry_time) {
        lookup = {start_blocking_call([look_up = look_up_, address] { return look_up(address); })};
    }
    Result<std::vector<SocketAddress>> result = co_await wait_for_blocking_call(lookup.result);
    lookup.expiry_time = std::min(lookup.expiry_time, clock.get_time() + kResultLifetime);
    co_return result;
}

}  // namespace vdarray
