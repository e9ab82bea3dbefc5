// Where the admin port records changes and refused requests.
#pragma once

#include <functional>

#include "admin/json.h"
#include "common/status.h"

namespace vdarray {

struct AuditedRequest {
    std::string user;  // Empty without a valid token.
    std::string address;
    std::string description;
};

// Thread-safe.
class AuditLog {
public:
    virtual ~AuditLog() = default;
    // Records the request, calls `make_change`, and records its result. See HttpServer::add_recovery_route.
    virtual Result<Json> run_change(const AuditedRequest& request, bool is_recovery,
                                    const std::function<Result<Json>()>& make_change) = 0;
    virtual void record_refusal(const AuditedRequest& request, const Status& reason) = 0;
};

// Writes only to the node's log. A drive uses it, as it has no access to the catalog.
std::shared_ptr<AuditLog> make_local_audit_log();

}  // namespace vdarray
