#include "admin/host_secret_api.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <isa-l/crc.h>

#include "admin/catalog_change.h"
#include "catalog/catalog_size.h"
#include "common/bytes.h"
#include "common/error_code.h"
#include "encryption/host_secrets.h"
#include "io/system_random.h"

namespace vdarray {
namespace {

constexpr size_t kMaxSecretCount = 2;  // Per host, for a rotation.

// The representation of the NVMe specification, for a key that is used without a transformation.
std::string format_dhchap_secret(const EncryptionKey& key) {
    std::string bytes(get_bytes_as_text(key));
    bytes += get_bytes_as_text(get_object_bytes(crc32_gzip_refl(0, key.data(), key.size())));
    return fmt::format("DHHC-1:00:{}:", absl::Base64Escape(bytes));
}

Status add_secret(Catalog& catalog, const std::string& name, const EncryptionKey& seed) {
    RETURN_IF_ERROR(get_host(catalog, name).status());
    auto& secrets = catalog.hosts.at(name).secrets;
    if (secrets.size() >= kMaxSecretCount) {
        return make_error(StatusCode::kFailedPrecondition,
                          "host {0} has {1} secrets, which is the limit; run `vdarray host remove-secret {0} ID`", name,
                          kMaxSecretCount);
    }
    const HostSecretId id = std::max(catalog.version, secrets.empty() ? 0 : secrets.rbegin()->first) + 1;
    secrets[id] = {seed, catalog.encryption.data_key_count};
    return check_provisioned_size(catalog);
}

Status remove_secret(Catalog& catalog, const std::string& name, HostSecretId id, bool may_disable_authentication) {
    RETURN_IF_ERROR(get_host(catalog, name).status());
    auto& secrets = catalog.hosts.at(name).secrets;
    if (secrets.erase(id) == 0)
        return mark_already_applied(
            make_error(StatusCode::kNotFound, "host {} has no secret with id {}; see `vdarray host list`", name, id));
    if (secrets.empty() && catalog.access_rules.is_secret_required) {
        return make_error(StatusCode::kFailedPrecondition,
                          "this is the last secret of host {}; add another one first, or set "
                          "hosts.allow_unauthenticated = true and restart the controllers one at a time",
                          name);
    }
    if (secrets.empty() && catalog.feature_version >= kSecondFeatureVersion)
        catalog.hosts.at(name).has_removed_last_secret = true;
    if (!secrets.empty() || may_disable_authentication) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "this is the last secret of host {}, so any machine could then connect as it; add another one "
                      "first, or give --disable-authentication",
                      name);
}

Result<Json> handle_addition(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(check_field_names(request.body, {}));
    SystemRandom random;
    EncryptionKey seed{};
    std::ranges::generate(seed, [&] { return random.generate_uint64(); });
    const Result<CatalogSnapshot> catalog = change_and_enforce_catalog(
        controller, request, [name = request.name, seed](Catalog& edited) { return add_secret(edited, name, seed); });
    RETURN_IF_ERROR(catalog.status());
    const Result<const Host*> host = get_host(**catalog, request.name);
    RETURN_IF_ERROR(host.status());
    for (const auto& [id, secret] : (*host)->secrets) {
        const std::optional<HostKeys> keys =
            derive_host_keys(seed, secret.data_key, controller.get_node().get_data_keys());
        if (secret.seed != seed || !keys) continue;
        return Json{{"id", id},
                    {"dhchap_secret", format_dhchap_secret(keys->nvme_host_key)},
                    {"dhchap_ctrl_secret", format_dhchap_secret(keys->nvme_controller_key)},
                    {"nbd_user", make_key_identity(request.name, id)},
                    {"nbd_key", fmt::format("{:02x}", fmt::join(keys->nbd_key, ""))}};
    }
    return make_error(StatusCode::kAborted, "another request has removed the new secret of host {}", request.name);
}

Result<Json> handle_removal(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(check_field_names(request.body, {"id", "disable_authentication"}));
    std::optional<uint64_t> id;
    RETURN_IF_ERROR(read_unsigned_field(request.body, "id", id));
    if (!id) return make_error(StatusCode::kInvalidArgument, "give the id of the secret");
    const auto update = [name = request.name, id, may_disable = request.body.value("disable_authentication", false)](
                            Catalog& edited) { return remove_secret(edited, name, *id, may_disable); };
    return make_empty_reply(change_and_enforce_catalog(controller, request, update).status());
}

}  // namespace

void add_host_secret_routes(HttpServer& server, BlockingController& controller) {
    server.add_api_route(HttpMethod::kPost, "/v1/hosts/{name}/add-secret", Precondition::kBaseVersion,
                         std::bind_front(handle_addition, std::ref(controller)));
    server.add_api_route(HttpMethod::kPost, "/v1/hosts/{name}/remove-secret", Precondition::kBaseVersion,
                         std::bind_front(handle_removal, std::ref(controller)));
}

}  // namespace vdarray
