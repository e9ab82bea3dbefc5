// TCP socket creation and addresses.
#pragma once

#include <sys/socket.h>

#include "common/config.h"
#include "io/file_descriptor.h"
#include "io/network.h"

namespace vdarray {

struct SocketAddress {
    sockaddr_storage storage{};
    socklen_t size = sizeof(storage);

    sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
    void set_port(uint16_t port);
    Address format_numeric_address();
};

enum class NameLookup { kNumericOnly, kBlocking };

// Returns at least one address, and those of IPv4 first.
Result<std::vector<SocketAddress>> resolve_addresses(const Address& address, NameLookup lookup);
// Returns the first of them.
Result<SocketAddress> resolve_address(const Address& address, NameLookup lookup);

// Selects a congestion control without pacing, disables Nagle's algorithm and enables keepalive probes.
void set_tcp_options(int socket);

// The sockets are non-blocking and close on exec. Accepted sockets inherit the TCP options of their listener.
Result<FileDescriptor> open_listening_socket(const Address& address);
// The same without a name lookup. `address` is only for errors.
Result<FileDescriptor> open_listening_socket(const Address& address, Result<SocketAddress> resolved);
// The socket becomes writable when the attempt ends; get_connect_status then returns its outcome.
Result<FileDescriptor> start_connecting(SocketAddress address);
Status get_connect_status(int socket);

// The bytes that the peer has acknowledged plus those received from it. 0 if `socket` is not a TCP socket.
uint64_t count_transferred_socket_bytes(int socket);
SendState get_socket_send_state(int socket);
ReceiveState get_socket_receive_state(int socket);
// The CPU that processed the latest incoming packet, which on loopback is the sender's. -1 if unknown.
int get_incoming_cpu(int socket);

// These return an empty address if the socket is not connected.
Address get_local_socket_address(int socket);
Address get_peer_socket_address(int socket);

}  // namespace vdarray
