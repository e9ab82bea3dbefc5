#include "admin/http_server.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <httplib.h>
#include <openssl/crypto.h>
#include <pthread.h>

#include "admin/connection_limits.h"
#include "common/error_code.h"
#include "common/files.h"

namespace vdarray {
namespace {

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
        case StatusCode::kPermissionDenied:
            return 403;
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

Json describe_error(const Status& error) { return {{"error", get_message(error)}, {"code", get_error_code(error)}}; }

void set_result(httplib::Response& response, const Result<Json>& result) {
    response.status = result.ok() ? 200 : get_http_status(result.status().code());
    if (response.status == 401) response.set_header("WWW-Authenticate", "Bearer");
    set_json_content(response, result.ok() ? *result : describe_error(result.status()));
}

Status read_integer_header(const httplib::Request& request, const char* name, std::string_view status_field,
                           std::optional<uint64_t>& value) {
    const std::string text = request.get_header_value(name);
    if (text.empty() || absl::SimpleAtoi(text, &value.emplace())) return {};
    return make_error(StatusCode::kInvalidArgument, "{} is {:?}; use the {} of /v1/status", name, text, status_field);
}

Status read_preconditions(const httplib::Request& request, ApiRequest& arguments) {
    RETURN_IF_ERROR(read_integer_header(request, kBaseVersionHeader, "catalog_version", arguments.base_version));
    RETURN_IF_ERROR(read_integer_header(request, kBaseStatusHeader, "status_id", arguments.base_status_id));
    if (!request.has_param("id") || absl::SimpleAtoi(request.get_param_value("id"), &arguments.id.emplace())) return {};
    return make_error(StatusCode::kInvalidArgument, "id is {:?}; use a non-negative integer",
                      request.get_param_value("id"));
}

ApiRequest parse_target(const httplib::Request& request) {
    return {.name = request.matches.size() > 1 ? request.matches.str(1) : "",
            .is_forced = request.get_param_value("force") == "true",
            .parameters = {request.params.begin(), request.params.end()}};
}

Result<Json> catch_json_errors(const std::function<Result<Json>()>& function) {
    try {
        return function();
    } catch (const Json::parse_error& error) {
        // The library's message quotes the input, which can hold a secret.
        return make_error(StatusCode::kInvalidArgument, "the request body is not valid JSON at byte {}", error.byte);
    } catch (const Json::exception& error) {
        return make_error(StatusCode::kInvalidArgument, "malformed request body: {}; see /v1/openapi.yaml",
                          error.what());
    }
}

// The library copies values recursively, and its time for a Json object is quadratic in the number of fields.
Status check_body_structure(const nlohmann::json& value, int depth) {
    constexpr int kMaxDepth = 4;
    constexpr size_t kMaxFieldCount = 256;
    if (!value.is_structured()) return {};
    if (depth == kMaxDepth || (value.is_object() && value.size() > kMaxFieldCount)) {
        return make_error(StatusCode::kInvalidArgument,
                          "the request body has over {} levels, or an object with over {} fields", kMaxDepth,
                          kMaxFieldCount);
    }
    for (const nlohmann::json& item : value) RETURN_IF_ERROR(check_body_structure(item, depth + 1));
    return {};
}

Result<Json> parse_body(const httplib::Request& request) {
    if (request.body.empty()) return Json::object();
    return catch_json_errors([&]() -> Result<Json> {
        // Unlike a Json, this has no quadratic cost, and neither its parser nor its destructor is recursive.
        const nlohmann::json body = nlohmann::json::parse(request.body);
        if (!body.is_object())
            return make_error(StatusCode::kInvalidArgument, "the request body must be a JSON object");
        RETURN_IF_ERROR(check_body_structure(body, 0));
        return Json(body);
    });
}

AuditedRequest describe_request(const httplib::Request& request, const ApiRequest& arguments) {
    return {arguments.user, request.remote_addr,
            fmt::format("{} {}{}", request.method, request.path, describe_arguments(arguments))};
}

// Empty if there is none.
std::string get_bearer_token(const httplib::Request& request) {
    constexpr std::string_view kScheme = "Bearer ";
    const std::string credentials = request.get_header_value("Authorization");
    return credentials.starts_with(kScheme) ? credentials.substr(kScheme.size()) : "";
}

// The library prefers Brotli at its highest quality, which takes seconds per megabyte, and has no setting for that.
void refuse_brotli_encoding(const httplib::Request& request) {
    const bool accepts_gzip = request.get_header_value("Accept-Encoding").find("gzip") != std::string::npos;
    auto& headers = const_cast<httplib::Headers&>(request.headers);  // The library's object is not const.
    headers.erase("Accept-Encoding");
    if (accepts_gzip) headers.emplace("Accept-Encoding", "gzip");
}

bool is_equal_in_constant_time(const std::string& left, const std::string& right) {
    return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace

bool is_refusal(const Status& status) { return get_http_status(status.code()) < 500; }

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

HttpServer::HttpServer(std::unique_ptr<httplib::Server> server, std::string token)
    : server_(std::move(server)), built_in_token_(std::move(token)) {
    server_->set_tcp_nodelay(true);
    server_->set_default_headers(
        {{"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
         {"X-Content-Type-Options", "nosniff"},
         {"Cache-Control", "no-store"}});
    server_->set_error_handler(httplib::Server::Handler(std::bind_front(&HttpServer::handle_protocol_error, this)));
    // This runs before the body is read.
    server_->set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
        refuse_brotli_encoding(request);
        // The library would decompress such a body without a limit.
        if (request.has_header("Content-Encoding") && request.get_header_value("Content-Encoding") != "identity") {
            set_result(response, make_error(StatusCode::kInvalidArgument,
                                            "Content-Encoding is not supported; send the body uncompressed"));
            return httplib::Server::HandlerResponse::Handled;
        }
        if (!needs_token(request)) return httplib::Server::HandlerResponse::Unhandled;
        Status status = authenticate(request).status();
        if (status.ok()) status = acquire_request_slot();
        if (status.ok()) return httplib::Server::HandlerResponse::Unhandled;
        set_result(response, record_refusal(request, parse_target(request), status));
        return httplib::Server::HandlerResponse::Handled;
    });
}

HttpServer::~HttpServer() = default;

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

void HttpServer::set_access_control(UserFinder find_user, std::shared_ptr<AuditLog> audit_log) {
    find_user_ = std::move(find_user);
    audit_log_ = std::move(audit_log);
}

bool HttpServer::needs_token(const httplib::Request& request) const {
    return request.method != "GET" || std::ranges::count(public_paths_, request.path) == 0;
}

Result<AdminUser> HttpServer::authenticate(const httplib::Request& request) const {
    const std::string token = get_bearer_token(request);
    if (is_equal_in_constant_time(token, built_in_token_))
        return AdminUser{kBuiltInTokenName, AdminRole::kAdministrator};
    const Result<std::optional<AdminUser>> user = find_user_ ? find_user_(token) : std::nullopt;
    RETURN_IF_ERROR(user.status());
    if (user->has_value()) return **user;
    return make_error(StatusCode::kUnauthenticated,
                      "the token is {}; send the content of admin.token_file{} as a bearer token, or pass --token-file",
                      token.empty() ? "missing" : "wrong", find_user_ ? " or a named token that is not revoked" : "");
}

Status HttpServer::record_refusal(const httplib::Request& request, const ApiRequest& arguments, Status reason) const {
    audit_log_->record_refusal(describe_request(request, arguments), reason);
    return reason;
}

void HttpServer::handle_protocol_error(const httplib::Request& request, httplib::Response& response) const {
    if (!response.body.empty()) return;
    const std::string message =
        response.status == 413
            ? fmt::format("the request body exceeds {} bytes, or is not application/json", kMaxAdminBodySize)
        : response.status == 400
            ? fmt::format("the request is malformed or incomplete, or exceeds {} bytes of headers or {} bytes of body",
                          kMaxAdminHeadSize, kMaxAdminBodySize)
            : fmt::format("cannot serve {} {}; see /v1/openapi.yaml", request.method, request.path);
    // "not_found" would tell a client that an object is absent.
    const StatusCode code = response.status == 404 ? StatusCode::kUnimplemented : StatusCode::kInvalidArgument;
    set_json_content(response, describe_error({code, message}));
    // The library sets the address once it has parsed the headers.
    if (request.method == "GET" || request.remote_addr.empty()) return;
    ApiRequest arguments = parse_target(request);
    arguments.user = authenticate(request).value_or(AdminUser{}).name;
    record_refusal(request, arguments, absl::InvalidArgumentError(message)).IgnoreError();
}

Status HttpServer::admit_change(const httplib::Request& request, const Route& route, ApiRequest& arguments) const {
    const Result<AdminUser> user = authenticate(request);
    RETURN_IF_ERROR(user.status());
    arguments.user = user->name;
    arguments.token_digest = user->token_digest;
    const Result<Json> body = parse_body(request);
    if (body.ok()) arguments.body = *body;
    RETURN_IF_ERROR(authorize_change(*user, request.method + ' ' + route.path, arguments.body));
    RETURN_IF_ERROR(body.status());
    return read_preconditions(request, arguments);
}

void HttpServer::serve_change(const httplib::Request& request, const Route& route, httplib::Response& response) const {
    ApiRequest arguments = parse_target(request);
    if (const Status status = admit_change(request, route, arguments); !status.ok())
        return set_result(response, record_refusal(request, arguments, status));
    if (const Status status = check_precondition(route.precondition, arguments); !status.ok()) {
        set_result(response, record_refusal(request, arguments, status));
        response.status = 428;
        return;
    }
    const auto make_change = [&]() -> Result<Json> {
        // Storing the record has brought a catalog that was outdated up to date.
        RETURN_IF_ERROR(authenticate(request).status());
        return catch_json_errors([&] { return route.handler(arguments); });
    };
    set_result(response, audit_log_->run_change(describe_request(request, arguments), route.is_recovery, make_change));
}

void HttpServer::add_route(HttpMethod method, const Route& route) {
    const std::string pattern = absl::StrReplaceAll(route.path, {{"{name}", "([^/]{1,256})"}});
    const httplib::Server::Handler serve = [this, method, route](const auto& request, auto& response) {
        authenticated_pool_->run_handler([&] {
            if (method != HttpMethod::kGet) return serve_change(request, route, response);
            set_result(response, catch_json_errors([&] { return route.handler(parse_target(request)); }));
        });
    };
    if (method == HttpMethod::kGet) server_->Get(pattern, serve);
    if (method == HttpMethod::kPost) server_->Post(pattern, serve);
    if (method == HttpMethod::kPatch) server_->Patch(pattern, serve);
    if (method == HttpMethod::kDelete) server_->Delete(pattern, serve);
}

void HttpServer::add_api_route(HttpMethod method, const std::string& path, Precondition precondition, Handler handler) {
    add_route(method, {path, precondition, std::move(handler)});
}

void HttpServer::add_collection_routes(const std::string& path, const std::string& kind, const Handler& list_items) {
    add_api_route(HttpMethod::kGet, path, Precondition::kNone, list_items);
    add_api_route(HttpMethod::kGet, path + "/{name}", Precondition::kNone, [=](const ApiRequest& request) {
        return select_named_item(list_items(request), request.name, kind);
    });
}

void HttpServer::add_recovery_route(HttpMethod method, const std::string& path, Precondition precondition,
                                    Handler handler) {
    add_route(method, {path, precondition, std::move(handler), /*is_recovery=*/true});
}

// A drive cannot check a named token, and ignores it, so that one scrape configuration serves every node.
void HttpServer::add_public_document(const std::string& path, const std::string& content_type,
                                     std::function<std::string(bool)> make_content) {
    public_paths_.push_back(path);
    server_->Get(path,
                 [this, content_type, make_content = std::move(make_content)](const auto& request, auto& response) {
                     const Status status = authenticate(request).status();
                     if (find_user_ && absl::IsUnauthenticated(status) && !get_bearer_token(request).empty()) {
                         return set_result(response, record_refusal(request, parse_target(request), status));
                     }
                     if (status.ok()) acquire_request_slot().IgnoreError();
                     HandlerPool& pool = status.ok() ? *authenticated_pool_ : *anonymous_pool_;
                     pool.run_handler([&] { response.set_content(make_content(status.ok()), content_type); });
                 });
}

Status HttpServer::run() {
    set_default_stack_size();
    authenticated_pool_ = std::make_unique<HandlerPool>(RequestSlots::kSlotCount);
    anonymous_pool_ = std::make_unique<HandlerPool>(RequestSlots::kSlotCount);
    server_->listen_after_bind();
    return make_system_error(errno, "the admin port stopped accepting connections");
}

}  // namespace vdarray
