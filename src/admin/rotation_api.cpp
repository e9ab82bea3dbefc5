#include "admin/rotation_api.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/catalog_change.h"
#include "common/bytes.h"
#include "common/error_code.h"
#include "common/files.h"
#include "encryption/key_file.h"
#include "rpc/node_directory.h"

namespace vdarray {
namespace {

std::string compute_secret_id(const std::string& secret) {
    constexpr size_t kIdSize = 8;
    std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
    SHA256(get_text_bytes(secret).data(), secret.size(), digest.data());
    return fmt::format("{:02x}", fmt::join(std::span(digest).first(kIdSize), ""));
}

Result<Json> load_secret(const std::string& path, NodeDirectory& directory, const ApiRequest& /*request*/) {
    const Result<std::string> secret = read_secret_file(path);
    if (!secret.ok()) return make_error(StatusCode::kFailedPrecondition, "{}", get_message(secret.status()));
    directory.add_secret(*secret);
    return Json{{"secret_id", compute_secret_id(*secret)}, {"has_other_secrets", directory.get_secrets().size() > 1}};
}

Result<Json> retire_other_secrets(NodeDirectory& directory, const ApiRequest& request) {
    RETURN_IF_ERROR(check_field_names(request.body, {"secret_id"}));
    const std::vector<std::string> secrets = directory.get_secrets();
    const auto secret = std::ranges::find(secrets, request.body.at("secret_id").get<std::string>(), compute_secret_id);
    if (secret == secrets.end()) {
        return make_error(StatusCode::kFailedPrecondition, "this node has not loaded the secret with that secret_id");
    }
    directory.set_secrets({*secret});
    spdlog::info("retired {} earlier array secret(s)", secrets.size() - 1);
    return Json::object();
}

Result<Json> rotate_key(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(check_base_version(controller, request));
    const Status status = controller.call([&](ControllerNode& node) { return node.rotate_key(request.is_forced); });
    RETURN_IF_ERROR(absl::IsAlreadyExists(status) ? mark_already_applied(status) : status);
    const CatalogSnapshot catalog =
        controller.call([](ControllerNode& node) { return make_ready_future(node.get_cached_catalog()); });
    return Json{{"key_id", format_key_id(catalog->encryption.key_id)}};
}

}  // namespace

void add_key_rotation_route(HttpServer& server, BlockingController& controller) {
    server.add_api_route(HttpMethod::kPost, "/v1/array/rotate-key", Precondition::kBaseVersion,
                         std::bind_front(rotate_key, std::ref(controller)));
}

void add_secret_rotation_routes(HttpServer& server, const Config& config, NodeDirectory& directory) {
    server.add_recovery_route(HttpMethod::kPost, "/v1/node/load-secret", Precondition::kNone,
                              std::bind_front(load_secret, config.array.secret_file, std::ref(directory)));
    server.add_recovery_route(HttpMethod::kPost, "/v1/node/retire-secrets", Precondition::kNone,
                              std::bind_front(retire_other_secrets, std::ref(directory)));
}

}  // namespace vdarray
