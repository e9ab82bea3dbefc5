#include "admin/connection_limits.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <thread>

namespace vdarray {
namespace {

using namespace std::chrono_literals;

struct SocketPair {
    SocketPair() { EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0); }
    SocketPair(const SocketPair&) = delete;
    SocketPair& operator=(const SocketPair&) = delete;
    ~SocketPair() {
        for (const int socket : sockets) close(socket);
    }

    bool wait_for_shutdown(std::chrono::milliseconds timeout) const {
        pollfd descriptor{.fd = sockets[1], .events = POLLRDHUP};
        return poll(&descriptor, 1, timeout.count()) > 0;
    }

    std::array<int, 2> sockets{};  // The node's and the client's.
};

TEST(ConnectionTableTest, EvictsTheConnectionThatWaitsForItsClientAndNotAnOlderOneThatWaitsForTheNode) {
    ConnectionTable table({.max_anonymous_count = 2, .min_eviction_wait = 10ms});
    const SocketPair delayed_by_node;
    const SocketPair delayed_by_client;
    const SocketPair queued;
    const ConnectionTable::Handle older_handle = table.add_connection(delayed_by_node.sockets[0]);
    const ConnectionTable::Handle slow_handle = table.add_connection(delayed_by_client.sockets[0]);
    std::thread acceptor([&] { table.remove_connection(table.add_connection(queued.sockets[0])); });
    EXPECT_FALSE(delayed_by_client.wait_for_shutdown(100ms));
    {
        const ConnectionTable::ClientWait wait(table, slow_handle);
        EXPECT_TRUE(delayed_by_client.wait_for_shutdown(60s));
    }
    table.remove_connection(slow_handle);
    acceptor.join();
    EXPECT_FALSE(delayed_by_node.wait_for_shutdown(0ms));
    table.remove_connection(older_handle);
}

}  // namespace
}  // namespace vdarray
