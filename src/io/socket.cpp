#include "io/socket.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>

namespace vdarray {
namespace {

constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 5;

void set_socket_option(int socket, int level, int name, int value) {
    ::setsockopt(socket, level, name, &value, sizeof(value));
}

Result<FileDescriptor> create_socket(const SocketAddress& address) {
    FileDescriptor socket(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (!socket.is_valid()) return make_system_error(errno, "cannot create a socket");
    // On a client socket, this keeps its ephemeral port from blocking a listener.
    set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    set_tcp_options(socket.get());
    return socket;
}

// All zeros if `socket` is not a TCP socket.
tcp_info query_tcp_info(int socket) {
    tcp_info info{};
    socklen_t size = sizeof(info);
    ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
    return info;
}

Address query_socket_address(int socket, int (*query)(int, sockaddr*, socklen_t*)) {
    SocketAddress address;
    return query(socket, address.get_pointer(), &address.size) == 0 ? address.format_numeric_address() : Address{};
}

}  // namespace

Address SocketAddress::format_numeric_address() {
    std::array<char, NI_MAXHOST> host{};
    std::array<char, NI_MAXSERV> port{};
    if (::getnameinfo(get_pointer(), size, host.data(), host.size(), port.data(), port.size(),
                      NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
        return {};
    }
    return {host.data(), static_cast<uint16_t>(std::stoi(port.data()))};
}

void SocketAddress::set_port(uint16_t port) {
    static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
    const uint16_t encoded_port = htons(port);
    std::memcpy(reinterpret_cast<char*>(&storage) + offsetof(sockaddr_in, sin_port), &encoded_port, sizeof(port));
}

Result<std::vector<SocketAddress>> resolve_addresses(const Address& address, NameLookup lookup) {
    const addrinfo hints{.ai_flags = AI_NUMERICSERV | (lookup == NameLookup::kNumericOnly ? AI_NUMERICHOST : 0),
                         .ai_socktype = SOCK_STREAM};
    addrinfo* entries = nullptr;
    if (const int error = ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &entries)) {
        return make_error(StatusCode::kUnavailable, "cannot resolve host {}: {}", address.host, ::gai_strerror(error));
    }
    std::vector<SocketAddress> resolved;
    ptrdiff_t ipv4_count = 0;
    for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
        const auto position = entry->ai_family == AF_INET ? resolved.begin() + ipv4_count++ : resolved.end();
        std::memcpy(&resolved.insert(position, {.size = entry->ai_addrlen})->storage, entry->ai_addr,
                    entry->ai_addrlen);
    }
    ::freeaddrinfo(entries);
    return resolved;
}

Result<SocketAddress> resolve_address(const Address& address, NameLookup lookup) {
    const Result<std::vector<SocketAddress>> resolved = resolve_addresses(address, lookup);
    RETURN_IF_ERROR(resolved.status());
    return resolved->front();
}

void set_tcp_options(int socket) {
    // BBR costs more CPU in bulk transfers (journal/reactor.md). An unprivileged process may be limited to reno.
    for (const std::string_view name : {"cubic", "reno"}) {
        if (::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) break;
    }
    set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
    set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
}

uint64_t count_transferred_socket_bytes(int socket) {
    const tcp_info info = query_tcp_info(socket);
    return info.tcpi_bytes_acked + info.tcpi_bytes_received;
}

SendState get_socket_send_state(int socket) {
    // An acknowledgement can arrive between the two system calls.
    for (uint64_t acknowledged_size = query_tcp_info(socket).tcpi_bytes_acked;;) {
        int unacknowledged_size = 0;
        ::ioctl(socket, SIOCOUTQ, &unacknowledged_size);
        const uint64_t previous_size = std::exchange(acknowledged_size, query_tcp_info(socket).tcpi_bytes_acked);
        if (acknowledged_size == previous_size) return {acknowledged_size + unacknowledged_size, acknowledged_size};
    }
}

ReceiveState get_socket_receive_state(int socket) {
    // TCP_CLOSE and TCP_CLOSE_WAIT of <netinet/tcp.h>, which conflicts with <linux/tcp.h>.
    constexpr uint8_t kResetState = 7;
    constexpr uint8_t kCloseWaitState = 8;
    const tcp_info info = query_tcp_info(socket);
    return {std::chrono::milliseconds(info.tcpi_last_data_recv),
            info.tcpi_state == kResetState || info.tcpi_state == kCloseWaitState};
}

int get_incoming_cpu(int socket) {
    int cpu = -1;
    socklen_t size = sizeof(cpu);
    ::getsockopt(socket, SOL_SOCKET, SO_INCOMING_CPU, &cpu, &size);
    return cpu;
}

Result<FileDescriptor> open_listening_socket(const Address& address) {
    return open_listening_socket(address, resolve_address(address, NameLookup::kBlocking));
}

Result<FileDescriptor> open_listening_socket(const Address& address, Result<SocketAddress> resolved) {
    RETURN_IF_ERROR(resolved.status());
    Result<FileDescriptor> socket = create_socket(*resolved);
    RETURN_IF_ERROR(socket.status());
    if (::bind(socket->get(), resolved->get_pointer(), resolved->size) != 0 ||
        ::listen(socket->get(), SOMAXCONN) != 0) {
        return make_system_error(errno, "cannot listen on {}:{}", address.host, address.port);
    }
    return socket;
}

Result<FileDescriptor> start_connecting(SocketAddress address) {
    Result<FileDescriptor> socket = create_socket(address);
    RETURN_IF_ERROR(socket.status());
    if (::connect(socket->get(), address.get_pointer(), address.size) != 0 && errno != EINPROGRESS) {
        return make_system_error(errno, "connect");
    }
    return socket;
}

Status get_connect_status(int socket) {
    int error = 0;
    socklen_t size = sizeof(error);
    ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
    // TCP can connect a socket to itself if nothing listens on a port in the ephemeral range.
    if (error == 0 && get_local_socket_address(socket) == get_peer_socket_address(socket)) error = ECONNREFUSED;
    return error == 0 ? Status() : make_system_error(error, "connect");
}

Address get_local_socket_address(int socket) { return query_socket_address(socket, ::getsockname); }
Address get_peer_socket_address(int socket) { return query_socket_address(socket, ::getpeername); }

}  // namespace vdarray
