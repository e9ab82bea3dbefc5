#include "io/name_resolver.h"

#include <pthread.h>

#include "io/tcp_network.h"
#include "support/system_test.h"

namespace vdarray {
namespace {

using NameResolverTest = ReactorFixture;

TEST_F(NameResolverTest, ASlowLookupServesTheRetriesOfCallersThatTimedOut) {
    std::atomic<int> lookup_count = 0;
    std::promise<void> answer;
    NameResolver resolver([&, is_answered = answer.get_future().share()](const Address& address) {
        ++lookup_count;
        is_answered.wait();
        return resolve_addresses({"127.0.0.1", address.port}, NameLookup::kNumericOnly);
    });
    const Address address{"drive-00", 7500};
    for (int attempt = 0; attempt < 3; ++attempt) {
        EXPECT_FALSE(wait_for_result(await_with_timeout(resolver.resolve(address), 0ns)));
    }
    answer.set_value();
    EXPECT_TRUE(wait_for_result(resolver.resolve(address)).ok());
    EXPECT_EQ(lookup_count, 1);
}

TEST_F(NameResolverTest, LastAddressesServeEveryPortWhileALookupHangsOrFails) {
    std::atomic<int> lookup_count = 0;
    std::promise<void> answer;
    NameResolver resolver(
        [&, is_answered = answer.get_future().share()](const Address&) -> Result<std::vector<SocketAddress>> {
            if (++lookup_count == 1) return resolve_addresses({"127.0.0.1", 0}, NameLookup::kNumericOnly);
            is_answered.wait();
            return make_error(StatusCode::kUnavailable, "no name server answers");
        });
    ASSERT_TRUE(wait_for_result(resolver.resolve({"drive-00", 7500})).ok());
    wait_for_result(sleep_for(NameResolver::kResultLifetime));

    const Address expected = find_unused_address();
    const Address address{"drive-00", expected.port};
    const FileDescriptor listener = open_listening_socket(address, resolver.resolve_listening_address(address)).value();
    const auto connect_by_name = [&] {
        const std::vector<SocketAddress> addresses = wait_for_result(resolver.resolve(address)).value();
        return get_peer_socket_address(wait_for_result(connect_to_any(*reactor, addresses)).value().get());
    };
    EXPECT_EQ(connect_by_name(), expected);
    EXPECT_EQ(lookup_count, 2);
    answer.set_value();
    wait_for_result(sleep_for(50ms));
    EXPECT_EQ(connect_by_name(), expected);
}

TEST_F(NameResolverTest, ConnectionSkipsAnAddressThatRefusesIt) {
    const FileDescriptor listener = open_listening_socket({"127.0.0.1", 0}).value();
    const Address address = get_local_socket_address(listener.get());
    const std::vector addresses{*resolve_address(find_unused_address(), NameLookup::kNumericOnly),
                                *resolve_address(address, NameLookup::kNumericOnly)};
    EXPECT_EQ(get_peer_socket_address(wait_for_result(connect_to_any(*reactor, addresses)).value().get()), address);
}

TEST_F(NameResolverTest, ALookupWithoutAThreadFailsAndTheNextOneSucceeds) {
    NameResolver resolver([](const Address&) { return resolve_addresses({"127.0.0.1", 0}, NameLookup::kNumericOnly); });
    pthread_attr_t attributes;
    ASSERT_EQ(pthread_getattr_default_np(&attributes), 0);
    size_t original_size = 0;
    pthread_attr_getstacksize(&attributes, &original_size);
    const auto resolve_with_stack_size = [&](size_t size) {
        pthread_attr_setstacksize(&attributes, size);
        pthread_setattr_default_np(&attributes);
        return wait_for_result(resolver.resolve({"drive-00", 7500})).status();
    };
    EXPECT_TRUE(absl::IsUnavailable(resolve_with_stack_size(size_t{1} << 60)));  // Exceeds the address space.
    EXPECT_EQ(resolve_with_stack_size(original_size), Status());
    pthread_attr_destroy(&attributes);
}

}  // namespace
}  // namespace vdarray
