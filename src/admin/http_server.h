// The admin port of a node. It authenticates, authorizes and audits the requests of every route.
#pragma once

#include <functional>

#include "admin/api_request.h"
#include "admin/audit_log.h"
#include "admin/handler_pool.h"
#include "admin/http_transport.h"
#include "admin/precondition.h"
#include "admin/roles.h"

namespace httplib {
class Server;
struct Request;
struct Response;
}  // namespace httplib

namespace vdarray {

enum class HttpMethod { kGet, kPost, kPatch, kDelete };

// The name of the token in admin.token_file.
constexpr const char* kBuiltInTokenName = "admin";

// True for the errors after which a handler must have changed nothing. Their HTTP status is 4xx.
bool is_refusal(const Status& status);

// Handlers run on the server's own threads. A GET needs a token of any role, unless it is of a public document. Every
// other request is a change: it needs a role that permits it, and is recorded in the audit log before its handler runs.
class HttpServer {
public:
    using Handler = std::function<Result<Json>(const ApiRequest&)>;
    // Returns nullopt for an unknown token.
    using UserFinder = std::function<Result<std::optional<AdminUser>>(const std::string& token)>;

    // Reads the token and the TLS files, and binds the port.
    static Result<std::unique_ptr<HttpServer>> create(const Config::Admin& config, const Address& address,
                                                      const std::filesystem::path& config_path);
    ~HttpServer();

    // Without this call, only the built-in token is valid, and requests are recorded only in the node's log.
    void set_access_control(UserFinder find_user, std::shared_ptr<AuditLog> audit_log);
    // A Json::exception from `handler` is reported as a malformed request.
    void add_api_route(HttpMethod method, const std::string& path, Precondition precondition, Handler handler);
    // Adds GET `path` for a list of objects of `kind`, and GET `path`/{name} for one of them.
    void add_collection_routes(const std::string& path, const std::string& kind, const Handler& list_items);
    // Adds a change that can be needed during an outage. It also runs while its record cannot be stored yet.
    void add_recovery_route(HttpMethod method, const std::string& path, Precondition precondition, Handler handler);
    // A request needs no token, but one with a wrong token is refused.
    void add_public_document(const std::string& path, const std::string& content_type,
                             std::function<std::string(bool is_authenticated)> make_content);
    // Serves until the process ends. Returns only if the listening socket fails.
    Status run();

private:
    struct Route {
        std::string path;
        Precondition precondition;
        Handler handler;
        bool is_recovery = false;
    };

    HttpServer(std::unique_ptr<httplib::Server> server, std::string token);
    Status bind_port(const Address& address);

    void add_route(HttpMethod method, const Route& route);
    bool needs_token(const httplib::Request& request) const;
    Result<AdminUser> authenticate(const httplib::Request& request) const;
    // Authenticates and authorizes the request, and completes `arguments`.
    Status admit_change(const httplib::Request& request, const Route& route, ApiRequest& arguments) const;
    void serve_change(const httplib::Request& request, const Route& route, httplib::Response& response) const;
    // Returns `reason`.
    Status record_refusal(const httplib::Request& request, const ApiRequest& arguments, Status reason) const;
    void handle_protocol_error(const httplib::Request& request, httplib::Response& response) const;

    std::unique_ptr<httplib::Server> server_;
    const std::string built_in_token_;
    UserFinder find_user_;
    std::shared_ptr<AuditLog> audit_log_ = make_local_audit_log();
    std::vector<std::string> public_paths_;
    // run() starts both. Requests without a token have their own, so that they delay no other request.
    std::unique_ptr<HandlerPool> authenticated_pool_;
    std::unique_ptr<HandlerPool> anonymous_pool_;
};

}  // namespace vdarray
