// A blocking client of the admin API, which assets/openapi.yaml describes.
#pragma once

#include "admin/json.h"
#include "common/status.h"
#include "common/types.h"

namespace vdarray {

struct AdminEndpoints {
    std::vector<std::string> urls;  // Such as https://10.0.0.1:8440.
    std::string token;
    std::string ca_file;                            // Empty: the system's certificate authorities.
    std::map<std::string, std::string> drive_urls;  // By name. Known only from a configuration file.
};

// No call waits for an unresponsive controller while the other one serves. The scheme of the endpoints replaces that of
// any `url` parameter.
class AdminClient {
public:
    explicit AdminClient(AdminEndpoints endpoints) : endpoints_(std::move(endpoints)) {}

    const AdminEndpoints& get_endpoints() const { return endpoints_; }
    // GET /v1/status from a controller that serves I/O or, if none does, from any that responds.
    Result<Json> get_status() const;
    // Sends one request to the controller that get_status would choose, and returns the body or the API's error. A
    // change without a reply is expired before this returns, if a controller responds.
    Result<Json> call(const std::string& method, const std::string& path, const Json& body = nullptr) const;
    // The same for the controller or drive at `url`.
    Result<Json> call_node(const std::string& url, const std::string& method, const std::string& path,
                           const Json& body = nullptr) const;
    // Returns the body of a GET request to one node.
    Result<std::string> fetch_text(const std::string& url) const;
    // Returns a client that uses only the node at `url`.
    AdminClient restrict_to(std::string url) const;

private:
    struct StatusReply {
        std::string url;
        Json status;
    };
    Result<StatusReply> select_controller() const;
    Status expire_requests() const;

    AdminEndpoints endpoints_;
};

}  // namespace vdarray
