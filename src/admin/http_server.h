// The admin port of a node.
#pragma once

#include <functional>

#include "admin/http_transport.h"
#include "admin/json.h"
#include "admin/precondition.h"

namespace httplib {
class Server;
struct Request;
}  // namespace httplib

namespace vdarray {

enum class HttpMethod { kGet, kPost, kPatch, kDelete };

struct ApiRequest {
    std::string name;  // The {name} segment of the path.
    Json body;         // An object.
    bool is_forced = false;
    std::optional<uint64_t> base_version;    // From kBaseVersionHeader.
    std::optional<uint64_t> base_status_id;  // From kBaseStatusHeader.
    std::optional<uint64_t> id;              // From the query: the expected id of the object that `name` names.
};

// Handlers run on the server's own threads. Every request other than a GET of a public document needs the token.
class HttpServer {
public:
    static constexpr size_t kConnectionCount = 8;  // Served at once. Others wait in the listen queue.

    // Reads the token and the TLS files, and binds the port.
    static Result<std::unique_ptr<HttpServer>> create(const Config::Admin& config, const Address& address,
                                                      const std::filesystem::path& config_path);
    ~HttpServer();

    // A Json::exception from `handler` is reported as a malformed request.
    void add_api_route(HttpMethod method, const std::string& path, Precondition precondition,
                       std::function<Result<Json>(const ApiRequest&)> handler);
    void add_public_document(const std::string& path, const std::string& content_type,
                             std::function<std::string()> make_content);
    void add_public_document(const std::string& path, const std::string& content_type,
                             std::function<std::string(bool has_token)> make_content);
    // Serves until the process ends. Returns only if the listening socket fails.
    Status run();

private:
    HttpServer(std::unique_ptr<httplib::Server> server, const std::string& token);
    bool has_token(const httplib::Request& request) const;
    Status bind_port(const Address& address);

    std::unique_ptr<httplib::Server> server_;
    const std::string credentials_;
    std::vector<std::string> public_paths_;
};

}  // namespace vdarray
