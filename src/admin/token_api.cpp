#include "admin/token_api.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include "admin/catalog_change.h"
#include "catalog/catalog_size.h"
#include "common/bytes.h"
#include "common/error_code.h"
#include "common/names.h"
#include "common/unix_time.h"
#include "io/system_random.h"

namespace vdarray {
namespace {

constexpr size_t kMaxTokenCount = 256;
constexpr std::string_view kTokenPrefix = "vdarray_";
constexpr uint64_t kMaxLifetimeSeconds = 3660 * 24h / 1s;

TokenDigest compute_digest(const std::string& token) {
    TokenDigest digest{};
    SHA256(get_text_bytes(token).data(), token.size(), digest.data());
    return digest;
}

// It has 256 random bits, so its digest needs no salt. The prefix lets a secret scanner recognize it.
std::string generate_token() {
    SystemRandom random;
    std::array<uint64_t, 4> words{};
    std::ranges::generate(words, [&] { return random.generate_uint64(); });
    return fmt::format("{}{:016x}", kTokenPrefix, fmt::join(words, ""));
}

Json describe_token(const std::string& name, const AdminToken& token) {
    return {{"name", name},
            {"role", get_name(token.role)},
            {"creation_time", token.creator.empty() ? Json() : Json(format_unix_time(token.creation_time_ms))},
            {"expiry_time", token.expiry_time_ms == 0 ? Json() : Json(format_unix_time(token.expiry_time_ms))},
            {"creator", token.creator.empty() ? Json() : Json(token.creator)}};
}

// True if `stored` has not expired, and has the role and the lifetime of `requested`.
bool has_same_settings(const AdminToken& stored, const AdminToken& requested) {
    if (stored.role != requested.role) return false;
    if (requested.expiry_time_ms == 0) return stored.expiry_time_ms == 0;
    return stored.expiry_time_ms > requested.creation_time_ms &&
           stored.expiry_time_ms - stored.creation_time_ms == requested.expiry_time_ms - requested.creation_time_ms;
}

Status add_token(Catalog& catalog, const std::string& name, AdminToken token) {
    if (const auto stored = catalog.tokens.find(name);
        stored != catalog.tokens.end() && has_same_settings(stored->second, token)) {
        return mark_already_applied(
            make_error(StatusCode::kAlreadyExists,
                       "token {} exists with this role, and cannot be shown again; revoke it to get a new one", name));
    }
    if (name == kBuiltInTokenName || catalog.tokens.contains(name)) {
        return make_error(StatusCode::kAlreadyExists, "token {} exists; use another name", name);
    }
    if (catalog.tokens.size() >= kMaxTokenCount) {
        return make_error(StatusCode::kResourceExhausted,
                          "the array has {} named tokens, which is the limit; revoke one", kMaxTokenCount);
    }
    // A token must not outlast its expiry by creating another one.
    if (const auto creator = catalog.tokens.find(token.creator); creator != catalog.tokens.end()) {
        const uint64_t limit_ms = creator->second.expiry_time_ms;
        if (limit_ms != 0 && (token.expiry_time_ms == 0 || token.expiry_time_ms > limit_ms))
            token.expiry_time_ms = limit_ms;
    }
    catalog.tokens[name] = std::move(token);
    return check_provisioned_size(catalog);
}

Result<Json> create_token(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(check_field_names(request.body, {"name", "role", "lifetime_seconds"}));
    const std::string name = request.body.at("name");
    RETURN_IF_ERROR(validate_name(name, "token name"));
    const Result<AdminRole> role = parse_role(request.body.value("role", "read-only"));
    RETURN_IF_ERROR(role.status());
    const Result<uint64_t> lifetime_seconds = read_seconds_field(request.body, "lifetime_seconds", kMaxLifetimeSeconds);
    RETURN_IF_ERROR(lifetime_seconds.status());
    const std::string secret = generate_token();
    const uint64_t time_ms = controller.get_unix_time_ms();
    const AdminToken token{*role, compute_digest(secret), time_ms, request.user,
                           *lifetime_seconds == 0 ? 0 : time_ms + 1000 * *lifetime_seconds};
    const auto update = [=](Catalog& catalog) { return add_token(catalog, name, token); };
    const Result<CatalogSnapshot> catalog = change_catalog(controller, request, update, make_resource_scope({name}));
    RETURN_IF_ERROR(catalog.status());
    Json result = describe_token(name, (*catalog)->tokens.at(name));
    result["token"] = secret;
    return result;
}

Result<Json> list_tokens(BlockingController& controller, const ApiRequest& /*request*/) {
    const Result<CatalogSnapshot> catalog = controller.read_catalog();
    RETURN_IF_ERROR(catalog.status());
    Json tokens = Json::array({describe_token(kBuiltInTokenName, {AdminRole::kAdministrator})});
    for (const auto& [name, token] : (*catalog)->tokens) tokens.push_back(describe_token(name, token));
    return tokens;
}

Result<Json> revoke_token(BlockingController& controller, const ApiRequest& request) {
    if (request.name == kBuiltInTokenName) {
        return make_error(
            StatusCode::kFailedPrecondition,
            "token {} cannot be revoked; replace admin.token_file on every node, and do a rolling restart",
            kBuiltInTokenName);
    }
    const CatalogUpdate update = [name = request.name](Catalog& catalog) {
        if (catalog.tokens.erase(name) > 0) return Status();
        return mark_already_applied(
            make_error(StatusCode::kNotFound, "token {:?} does not exist; see `vdarray token list`", name));
    };
    return make_empty_reply(change_catalog(controller, request, update).status());
}

}  // namespace

Result<std::optional<AdminUser>> find_token_user(BlockingController& controller, const std::string& token) {
    if (!token.starts_with(kTokenPrefix)) return std::nullopt;
    const CatalogSnapshot catalog = controller.get_recent_catalog();
    if (catalog->array_id == 0) {
        return make_error(StatusCode::kUnavailable,
                          "this controller cannot check a named token until it has read the catalog; use the token in "
                          "admin.token_file");
    }
    const TokenDigest digest = compute_digest(token);
    for (const auto& [name, stored] : catalog->tokens) {
        if (stored.digest != digest) continue;
        if (stored.expiry_time_ms == 0 || controller.get_unix_time_ms() < stored.expiry_time_ms)
            return AdminUser{name, stored.role, digest};
        return make_error(StatusCode::kUnauthenticated, "token {} expired at {}; revoke it, and create a new one", name,
                          format_unix_time(stored.expiry_time_ms));
    }
    return std::nullopt;
}

void add_token_routes(HttpServer& server, BlockingController& controller) {
    server.add_collection_routes("/v1/tokens", "token", std::bind_front(list_tokens, std::ref(controller)));
    server.add_api_route(HttpMethod::kPost, "/v1/tokens", Precondition::kNone,
                         std::bind_front(create_token, std::ref(controller)));
    server.add_recovery_route(HttpMethod::kDelete, "/v1/tokens/{name}", Precondition::kBaseVersion,
                              std::bind_front(revoke_token, std::ref(controller)));
}

}  // namespace vdarray
