#include "admin/roles.h"

#include <fmt/format.h>

#include <algorithm>

namespace vdarray {
namespace {

// By AdminRole.
constexpr std::array<std::string_view, 4> kRoleNames = {"read-only", "administrator", "snapshots", "fencing"};

bool is_snapshot_name(const Json& name) {
    return name.is_string() && name.get<std::string>().find('@') != std::string::npos;
}

// The handler refuses a body without a list of names.
bool is_grant_change(std::string_view route, const Json& body, bool is_of_snapshots) {
    if (route != "POST /v1/hosts/{name}/grant" && route != "POST /v1/hosts/{name}/revoke") return false;
    if (body.contains("wwids")) return !is_of_snapshots;
    if (!body.contains("volumes")) return true;
    return std::all_of(body["volumes"].begin(), body["volumes"].end(),
                       [=](const Json& name) { return is_snapshot_name(name) == is_of_snapshots; });
}

// Nobody can undo a lock, so it needs the administrator role.
bool is_snapshot_change(std::string_view route, const Json& body) {
    return (route == "POST /v1/snapshots" && !body.contains("lock_seconds")) ||
           route == "DELETE /v1/snapshots/{name}" || route == "POST /v1/snapshot-deletions" ||
           is_grant_change(route, body, /*is_of_snapshots=*/true);
}

}  // namespace

std::string_view get_name(AdminRole role) {
    const auto index = static_cast<size_t>(role);
    return index < kRoleNames.size() ? kRoleNames[index] : "unknown";
}

Result<AdminRole> parse_role(const std::string& name) {
    const auto* entry = std::ranges::find(kRoleNames, name);
    if (entry != kRoleNames.end()) return static_cast<AdminRole>(entry - kRoleNames.begin());
    return make_error(StatusCode::kInvalidArgument, "unknown role {:?}; use {}", name, fmt::join(kRoleNames, " or "));
}

Status authorize_change(const AdminUser& user, std::string_view route, const Json& body) {
    const auto make_denial = [&](std::string_view reason) {
        return make_error(StatusCode::kPermissionDenied, "token {} {}; use one with the administrator role", user.name,
                          reason);
    };
    // Whoever may make a change may also expire it.
    const bool can_change = user.role == AdminRole::kSnapshots || user.role == AdminRole::kFencing;
    if (can_change && route == "POST /v1/requests/expire") return {};
    switch (user.role) {
        case AdminRole::kAdministrator:
            return {};
        case AdminRole::kSnapshots:
            return is_snapshot_change(route, body) ? Status()
                                                   : make_denial("may only take, delete, grant and revoke snapshots");
        case AdminRole::kFencing:
            return is_grant_change(route, body, /*is_of_snapshots=*/false) || route == "POST /v1/nbd-sessions/clear"
                       ? Status()
                       : make_denial("may only grant and revoke volumes, and clear sessions");
        default:
            return make_denial("is read-only");
    }
}

}  // namespace vdarray
