#include "admin/http_server.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <httplib.h>
#include <openssl/crypto.h>
#include <pthread.h>

#include <semaphore>

#include "common/files.h"

namespace vdarray {
namespace {

// Blocks the accepting thread while every worker is busy, so that the kernel's listen queue bounds waiting connections.
class BoundedThreadPool final : public httplib::ThreadPool {
public:
    BoundedThreadPool() : ThreadPool(HttpServer::kConnectionCount) {}

    void enqueue(std::function<void()> serve_connection) override {
        idle_workers_.acquire();
        ThreadPool::enqueue([this, serve_connection = std::move(serve_connection)] {
            serve_connection();
            idle_workers_.release();
        });
    }

private:
    std::counting_semaphore<> idle_workers_{HttpServer::kConnectionCount};
};

// The library matches header lines of up to 8 KiB with std::regex, which recurses for each character. The default stack
// size follows RLIMIT_STACK, and is 2 MiB if that is unlimited.
void set_default_stack_size() {
    constexpr size_t kStackSize = 32 * kMiB;
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, kStackSize);
    pthread_setattr_default_np(&attributes);
    pthread_attr_destroy(&attributes);
}

int get_http_status(StatusCode code) {
    switch (code) {
        case StatusCode::kInvalidArgument:
            return 400;
        case StatusCode::kUnauthenticated:
            return 401;
        case StatusCode::kNotFound:
            return 404;
        case StatusCode::kAlreadyExists:
        case StatusCode::kFailedPrecondition:
        case StatusCode::kResourceExhausted:
            return 409;
        case StatusCode::kAborted:
            return 412;
        case StatusCode::kUnavailable:
        case StatusCode::kDeadlineExceeded:
            return 503;
        default:
            return 500;
    }
}

void set_json_content(httplib::Response& response, const Json& body) {
    response.set_content(format_json(body) + "\n", "application/json");
}

void set_result(httplib::Response& response, const Result<Json>& result) {
    response.status = result.ok() ? 200 : get_http_status(result.status().code());
    set_json_content(response, result.ok() ? *result : Json{{"error", get_message(result.status())}});
}

Result<std::optional<uint64_t>> read_integer_header(const httplib::Request& request, const char* name,
                                                    std::string_view status_field) {
    std::optional<uint64_t> value;
    const std::string text = request.get_header_value(name);
    if (text.empty() || absl::SimpleAtoi(text, &value.emplace())) return value;
    return make_error(StatusCode::kInvalidArgument, "{} is {:?}; use the {} of /v1/status", name, text, status_field);
}

// Leaves the body empty.
Result<ApiRequest> parse_request_head(const httplib::Request& request) {
    const auto base_version = read_integer_header(request, kBaseVersionHeader, "catalog_version");
    RETURN_IF_ERROR(base_version.status());
    const auto base_status_id = read_integer_header(request, kBaseStatusHeader, "status_id");
    RETURN_IF_ERROR(base_status_id.status());
    std::optional<uint64_t> id;
    if (request.has_param("id") && !absl::SimpleAtoi(request.get_param_value("id"), &id.emplace())) {
        return make_error(StatusCode::kInvalidArgument, "id is {:?}; use a non-negative integer",
                          request.get_param_value("id"));
    }
    return ApiRequest{.name = request.matches.str(1),
                      .is_forced = request.get_param_value("force") == "true",
                      .base_version = *base_version,
                      .base_status_id = *base_status_id,
                      .id = id};
}

Result<Json> call_handler(const auto& handler, ApiRequest api_request, const std::string& body) {
    // The library copies values recursively, so their depth must be bounded.
    const auto limit_depth = [](int depth, Json::parse_event_t, Json&) { return depth < 4; };
    try {
        api_request.body = Json::parse(body.empty() ? "{}" : body, limit_depth);
        if (api_request.body.is_object()) return handler(api_request);
        return make_error(StatusCode::kInvalidArgument, "the request body must be a JSON object");
    } catch (const Json::exception& error) {
        return make_error(StatusCode::kInvalidArgument, "malformed request body: {}; see /v1/openapi.yaml",
                          error.what());
    }
}

void describe_protocol_error(const httplib::Request& request, httplib::Response& response) {
    if (!response.body.empty()) return;
    const std::string message =
        response.status == 413
            ? fmt::format("the request body exceeds {} bytes, or is not application/json", kMaxAdminBodySize)
        : response.status == 400
            ? fmt::format("the request is malformed or incomplete, or exceeds {} bytes of headers or {} bytes of body",
                          kMaxAdminHeadSize, kMaxAdminBodySize)
            : fmt::format("cannot serve {} {}; see /v1/openapi.yaml", request.method, request.path);
    set_json_content(response, {{"error", message}});
}

bool is_equal_in_constant_time(const std::string& left, const std::string& right) {
    return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::create(const Config::Admin& config, const Address& address,
                                                       const std::filesystem::path& config_path) {
    const Result<std::string> token = read_secret_file(config.token_file);
    RETURN_IF_ERROR(token.status());
    auto transport = make_http_transport(config, config_path);
    RETURN_IF_ERROR(transport.status());
    std::unique_ptr<HttpServer> server(new HttpServer(*std::move(transport), *token));
    RETURN_IF_ERROR(server->bind_port(address));
    return server;
}

HttpServer::HttpServer(std::unique_ptr<httplib::Server> server, const std::string& token)
    : server_(std::move(server)), credentials_("Bearer " + token) {
    server_->new_task_queue = [] { return new BoundedThreadPool; };
    server_->set_tcp_nodelay(true);
    server_->set_default_headers(
        {{"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
         {"X-Content-Type-Options", "nosniff"},
         {"Cache-Control", "no-store"}});
    server_->set_error_handler(httplib::Server::Handler(describe_protocol_error));
    server_->set_pre_routing_handler([this](const auto& request, auto& response) {
        // The library would decompress such a body without a limit.
        if (request.has_header("Content-Encoding") && request.get_header_value("Content-Encoding") != "identity") {
            set_result(response, make_error(StatusCode::kInvalidArgument,
                                            "Content-Encoding is not supported; send the body uncompressed"));
            return httplib::Server::HandlerResponse::Handled;
        }
        if ((request.method == "GET" && std::ranges::count(public_paths_, request.path) > 0) || has_token(request)) {
            return httplib::Server::HandlerResponse::Unhandled;
        }
        response.set_header("WWW-Authenticate", "Bearer");
        set_result(response, make_error(StatusCode::kUnauthenticated,
                                        "the admin token is missing or wrong; send the content of admin.token_file as "
                                        "a bearer token, or pass --token-file"));
        return httplib::Server::HandlerResponse::Handled;
    });
}

HttpServer::~HttpServer() = default;

bool HttpServer::has_token(const httplib::Request& request) const {
    return is_equal_in_constant_time(request.get_header_value("Authorization"), credentials_);
}

Status HttpServer::bind_port(const Address& address) {
    // The library's default, SO_REUSEPORT, would let two nodes share the port, and its listen queue holds only 5.
    const auto listener = std::make_shared<int>(-1);
    server_->set_socket_options([listener](int descriptor) {
        const int is_enabled = 1;
        setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
        *listener = descriptor;
    });
    constexpr int kListenQueueLength = 128;
    if (server_->bind_to_port(address.host, address.port) && listen(*listener, kListenQueueLength) == 0) return {};
    return make_error(StatusCode::kUnavailable,
                      "cannot listen on {}:{}: {}; free the port, or change the node's host or admin_port",
                      address.host, address.port, std::strerror(errno));
}

void HttpServer::add_api_route(HttpMethod method, const std::string& path, Precondition precondition,
                               std::function<Result<Json>(const ApiRequest&)> handler) {
    const std::string pattern = absl::StrReplaceAll(path, {{"{name}", "([^/]{1,256})"}});
    const httplib::Server::Handler serve = [precondition, handler = std::move(handler)](const auto& request,
                                                                                        auto& response) {
        const Result<ApiRequest> api_request = parse_request_head(request);
        if (!api_request.ok()) return set_result(response, api_request.status());
        if (const Status status = check_precondition(precondition, *api_request); !status.ok()) {
            set_result(response, status);
            response.status = 428;
            return;
        }
        set_result(response, call_handler(handler, *api_request, request.body));
    };
    if (method == HttpMethod::kGet) server_->Get(pattern, serve);
    if (method == HttpMethod::kPost) server_->Post(pattern, serve);
    if (method == HttpMethod::kPatch) server_->Patch(pattern, serve);
    if (method == HttpMethod::kDelete) server_->Delete(pattern, serve);
}

void HttpServer::add_public_document(const std::string& path, const std::string& content_type,
                                     std::function<std::string()> make_content) {
    add_public_document(path, content_type, [make_content = std::move(make_content)](bool) { return make_content(); });
}

void HttpServer::add_public_document(const std::string& path, const std::string& content_type,
                                     std::function<std::string(bool has_token)> make_content) {
    public_paths_.push_back(path);
    server_->Get(path,
                 [this, content_type, make_content = std::move(make_content)](const auto& request, auto& response) {
                     response.set_content(make_content(has_token(request)), content_type);
                 });
}

Status HttpServer::run() {
    set_default_stack_size();
    server_->listen_after_bind();
    return make_system_error(errno, "the admin port stopped accepting connections");
}

}  // namespace vdarray
