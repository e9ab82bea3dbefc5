// The changes that each role of an admin token permits. Every role permits every GET.
#pragma once

#include <optional>

#include "admin/json.h"
#include "catalog/admin_token.h"
#include "common/status.h"

namespace vdarray {

struct AdminUser {
    std::string name;
    AdminRole role = AdminRole::kReadOnly;
    std::optional<TokenDigest> token_digest;  // Absent for the built-in token.
};

std::string_view get_name(AdminRole role);
Result<AdminRole> parse_role(const std::string& name);
// `route` is a method and a path template, such as "DELETE /v1/volumes/{name}". Gives kPermissionDenied.
Status authorize_change(const AdminUser& user, std::string_view route, const Json& body);

}  // namespace vdarray
