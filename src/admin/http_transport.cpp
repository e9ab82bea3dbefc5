#include "admin/http_transport.h"

#include <httplib.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <thread>

#include "admin/connection_limits.h"
#include "common/config_file.h"
#include "io/socket.h"

namespace vdarray {
namespace {

constexpr auto kIoTimeout = 2s;
constexpr uint8_t kTlsHandshakeRecordType = 22;

using ServerTlsContext = std::shared_ptr<SSL_CTX>;

// Returns null if `config` has no certificate.
Result<ServerTlsContext> load_tls_context(const Config::Admin& config) {
    if (config.tls_certificate_file.empty()) return nullptr;
    ServerTlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
    if (SSL_CTX_use_certificate_chain_file(context.get(), config.tls_certificate_file.c_str()) != 1 ||
        SSL_CTX_use_PrivateKey_file(context.get(), config.tls_key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(context.get()) != 1) {
        ERR_clear_error();
        return make_error(StatusCode::kInvalidArgument,
                          "cannot load admin.tls_certificate_file {} with admin.tls_key_file {}; give readable PEM "
                          "files of a certificate and its key",
                          config.tls_certificate_file, config.tls_key_file);
    }
    SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
    return context;
}

// A blocking socket, with or without TLS, whose reads fail beyond a limit.
class LimitedStream final : public httplib::Stream {
public:
    LimitedStream(int socket, SSL_CTX* tls_context, ConnectionTable& table, const ConnectionTable::Handle& handle)
        : socket_(socket), table_(table), handle_(handle), chain_(BIO_new_socket(socket, BIO_NOCLOSE)) {
        if (tls_context != nullptr) chain_ = BIO_push(BIO_new_ssl(tls_context, 0), chain_);
    }
    LimitedStream(const LimitedStream&) = delete;
    LimitedStream& operator=(const LimitedStream&) = delete;
    ~LimitedStream() override {
        BIO_free_all(chain_);
        ERR_clear_error();
    }

    void set_read_limit(size_t size) { remaining_size_ = size; }
    void require_connected_client() { is_client_required_ = true; }
    bool is_abandoned() const {
        pollfd descriptor{.fd = socket_, .events = POLLRDHUP};
        return is_client_required_ && poll(&descriptor, 1, 0) > 0;
    }

    bool is_readable() const override { return true; }
    bool is_writable() const override { return true; }
    ssize_t read(char* data, size_t size) override {
        const ConnectionTable::ClientWait wait(table_, handle_);
        size_t read_size = 0;
        if (remaining_size_ == 0 || BIO_read_ex(chain_, data, std::min(size, remaining_size_), &read_size) != 1)
            return -1;
        remaining_size_ -= read_size;
        return is_abandoned() ? -1 : static_cast<ssize_t>(read_size);
    }
    ssize_t write(const char* data, size_t size) override {
        const ConnectionTable::ClientWait wait(table_, handle_);
        size_t written_size = 0;
        return BIO_write_ex(chain_, data, size, &written_size) == 1 ? static_cast<ssize_t>(written_size) : -1;
    }
    void get_remote_ip_and_port(std::string& host, int& port) const override {
        export_address(get_peer_socket_address(socket_), host, port);
    }
    void get_local_ip_and_port(std::string& host, int& port) const override {
        export_address(get_local_socket_address(socket_), host, port);
    }
    int socket() const override { return socket_; }

private:
    static void export_address(const Address& address, std::string& host, int& port) {
        host = address.host;
        port = address.port;
    }

    const int socket_;
    ConnectionTable& table_;
    const ConnectionTable::Handle& handle_;
    BIO* chain_;
    size_t remaining_size_ = kMaxAdminHeadSize;
    bool is_client_required_ = false;
};

// LimitedServer starts the thread itself, because the library's task does not expose its socket.
class InlineTaskQueue final : public httplib::TaskQueue {
public:
    void enqueue(std::function<void()> task) override { task(); }
    void shutdown() override {}
};

// The connection of one thread.
struct ServedConnection {
    ConnectionTable& table;
    ConnectionTable::Handle& handle;
    const LimitedStream& stream;
    std::unique_lock<RequestSlots> slot;
};

thread_local ServedConnection* current_connection = nullptr;

class LimitedServer final : public httplib::Server {
public:
    LimitedServer(ServerTlsContext tls_context, std::filesystem::path config_path)
        : initial_tls_context_(std::move(tls_context)), config_path_(std::move(config_path)) {
        new_task_queue = [] { return new InlineTaskQueue; };
        // The library sets both as options of each accepted socket.
        set_read_timeout(kIoTimeout);
        set_write_timeout(kIoTimeout);
        set_payload_max_length(kMaxAdminBodySize);
    }

private:
    ServerTlsContext load_current_tls_context() const {
        const Result<Config> config = load_config_file(config_path_);
        const ServerTlsContext context = config.ok() ? load_tls_context(config->admin).value_or(nullptr) : nullptr;
        return context ? context : initial_tls_context_;
    }

    // Commands take the scheme from the file, and must reach this node before its rolling restart.
    bool is_tls_required() const {
        if (!initial_tls_context_) return false;
        const Result<Config> config = load_config_file(config_path_);
        return !config.ok() || !config->admin.tls_certificate_file.empty();
    }

    ServerTlsContext select_tls_context(uint8_t first_byte) const {
        if (first_byte == kTlsHandshakeRecordType) return load_current_tls_context();
        return is_tls_required() ? initial_tls_context_ : nullptr;
    }

    bool process_and_close_socket(int socket) override {
        const ConnectionTable::Handle handle = connections_.add_connection(socket);
        try {
            std::thread([this, socket, own_handle = handle]() mutable {
                serve_connection(socket, own_handle);
                close_connection(socket, own_handle);
            }).detach();
        } catch (const std::system_error&) {  // The process has reached its limit of threads.
            close_connection(socket, handle);
            return false;
        }
        return true;
    }

    void close_connection(int socket, const ConnectionTable::Handle& handle) {
        connections_.remove_connection(handle);
        close(socket);
    }

    void serve_connection(int socket, ConnectionTable::Handle& handle) {
        uint8_t first_byte = 0;
        {
            const ConnectionTable::ClientWait wait(connections_, handle);
            if (TEMP_FAILURE_RETRY(recv(socket, &first_byte, 1, MSG_PEEK)) != 1) return;
        }
        const ServerTlsContext tls_context = select_tls_context(first_byte);
        LimitedStream stream(socket, tls_context.get(), connections_, handle);
        ServedConnection connection{connections_, handle, stream, {request_slots_, std::defer_lock}};
        current_connection = &connection;
        bool is_closed = false;
        process_request(stream, true, is_closed, [&stream](httplib::Request& request) {
            request.ranges.clear();  // Each range would get its own copy of the response.
            // The library discards a body whose Content-Length is too large, so that the client receives the error.
            const bool has_length = request.has_header("Content-Length") && !request.has_header("Transfer-Encoding");
            stream.set_read_limit(has_length ? SIZE_MAX : kMaxAdminBodySize);
            // A client that has closed its connection has reported the change as failed, and may have reversed it.
            if (request.method != "GET") stream.require_connected_client();
            if (stream.is_abandoned()) request.path.clear();  // Matches no route.
        });
        current_connection = nullptr;
    }

    const ServerTlsContext initial_tls_context_;
    const std::filesystem::path config_path_;
    ConnectionTable connections_{ConnectionTable::Limits{}};
    RequestSlots request_slots_;
};

}  // namespace

Status acquire_request_slot() {
    ServedConnection& connection = *current_connection;
    connection.table.mark_authenticated(connection.handle);
    connection.slot.lock();
    if (!connection.stream.is_abandoned()) return {};
    return make_error(StatusCode::kInvalidArgument, "the client closed its connection before the change began");
}

Status check_tls_files(const Config::Admin& config) { return load_tls_context(config).status(); }

Result<std::unique_ptr<httplib::Server>> make_http_transport(const Config::Admin& config,
                                                             const std::filesystem::path& config_path) {
    Result<ServerTlsContext> context = load_tls_context(config);
    RETURN_IF_ERROR(context.status());
    return std::make_unique<LimitedServer>(*std::move(context), config_path);
}

}  // namespace vdarray
