#include "io/name_resolver.h"

#include <thread>

#include "io/async.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 1ms;

}  // namespace

Task<Result<SocketAddress>> NameResolver::resolve(Address address) {
    if (Result<SocketAddress> numeric = resolve_address(address, NameLookup::kNumericOnly); numeric.ok()) {
        co_return numeric;
    }
    const Clock& clock = co_await GetExecutor{};
    Lookup& lookup = lookups_[address];
    if (!lookup.result.valid() || clock.get_time() >= lookup.expiry_time) {
        std::packaged_task task([look_up = look_up_, address] { return look_up(address); });
        lookup = {task.get_future()};
        std::thread(std::move(task)).detach();
    }
    while (lookup.result.wait_for(0ns) != std::future_status::ready) co_await sleep_for(kPollInterval);
    lookup.expiry_time = std::min(lookup.expiry_time, clock.get_time() + kResultLifetime);
    co_return lookup.result.get();
}

}  // namespace vdarray
