#include "cli/rotation_commands.h"

#include <fmt/format.h>

#include <thread>

#include "cli/api_command.h"
#include "cli/output.h"
#include "common/error_code.h"
#include "common/units.h"
#include "local/wait.h"

namespace vdarray {
namespace {

constexpr Duration kKeyFileDelay = 2s;  // Controllers read the file every second.
constexpr Duration kActivationTimeout = 1min;

// Returns the `encryption` member of the status once it satisfies `predicate`.
std::optional<Json> wait_for_encryption_status(const AdminClient& client, const auto& predicate, Duration timeout) {
    Json encryption;
    const auto is_satisfied = [&] {
        const Result<Json> status = client.get_status();
        encryption = status.ok() ? status->at("encryption") : Json();
        return !encryption.is_null() && predicate(encryption);
    };
    return wait_until(is_satisfied, timeout, 50ms) ? std::make_optional(encryption) : std::nullopt;
}

// A controller that still reports the previous key of the array has a newer one in its file.
bool has_current_key(const Json& replica, const Json& encryption) {
    const Json key_id = replica.value("key_id", Json());
    return !key_id.is_null() && !encryption.is_null() && key_id == encryption.at("key_id") &&
           std::ranges::count(encryption.at("newest_key_ids"), key_id) > 0;
}

// Succeeds once the replica, if the array has one, has the current key, or every change that was acknowledged before
// this call. Release 0.6 reports only the latter.
Status wait_until_key_is_replicated(const AdminClient& client) {
    const auto start_time = std::chrono::steady_clock::now();
    const auto is_replicated = [&] {
        const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
        const Result<Json> status = client.get_status();
        if (!status.ok()) return false;
        const Json replica = status->value("replica", Json());
        return replica.is_null() || has_current_key(replica, status->at("encryption")) ||
               (!replica.at("restore_point").is_null() && replica.at("lag_seconds").get<double>() < elapsed.count());
    };
    if (wait_until(is_replicated, kActivationTimeout, 50ms)) return {};
    return make_error(StatusCode::kDeadlineExceeded,
                      "the array uses the new key, but after {} the replica lags, so a restore from it can need an "
                      "earlier one; keep the earlier keys until a repetition of this command exits with 3, or until "
                      "`vdarray status` shows a restore point of the replica from after the key change",
                      format_duration(kActivationTimeout));
}

Result<Json> rotate_key(const AdminClient& client, bool is_forced) {
    // The file that the controllers last read can end with another unused key, which the operator is about to remove.
    std::this_thread::sleep_for(kKeyFileDelay);
    const Result<Json> reply =
        client.call("POST", is_forced ? "/v1/array/rotate-key?force=true" : "/v1/array/rotate-key");
    // An earlier command can have ended while it waited for the replica.
    if (is_already_applied(reply.status())) RETURN_IF_ERROR(wait_until_key_is_replicated(client));
    RETURN_IF_ERROR(reply.status());
    // The other controller can still report the previous key.
    const auto is_key_in_effect = [&](const Json& encryption) {
        return encryption.at("key_id") == reply->at("key_id") && !encryption.at("is_key_pending");
    };
    if (auto encryption = wait_for_encryption_status(client, is_key_in_effect, kActivationTimeout)) {
        RETURN_IF_ERROR(wait_until_key_is_replicated(client));
        return *encryption;
    }
    return make_error(StatusCode::kDeadlineExceeded,
                      "after {}, the bucket does not have the new catalog, so a restore can need either key; the array "
                      "continues, and `vdarray status` says when the new key has taken effect",
                      format_duration(kActivationTimeout));
}

struct LoadedSecret {
    std::string node_name;
    std::string url;
    Json reply;
};

// A node that is down reads the file when it starts.
Result<std::vector<LoadedSecret>> load_secret_on_nodes(const AdminClient& client,
                                                       std::vector<std::string>& skipped_names) {
    const Result<Json> status = client.get_status();
    RETURN_IF_ERROR(status.status());
    std::vector<LoadedSecret> secrets;
    for (const char* role : {"spares", "drives", "controllers"}) {
        for (const Json& node : status->at(role)) {
            const std::string name = node.at("name");
            const std::string url = node.at("admin_url");
            const Result<Json> reply = client.call_node(url, "POST", "/v1/node/load-secret");
            if (reply.ok()) {
                secrets.push_back({name, url, *reply});
            } else if (node.at("state") == "down") {
                skipped_names.push_back(name);
            } else {
                return make_error(reply.status().code(), "{} cannot load its secret: {}", name,
                                  get_message(reply.status()));
            }
        }
    }
    return secrets;
}

// Every node accepts both secrets before any stops accepting the old one.
Result<Json> rotate_secret(const AdminClient& client) {
    std::vector<std::string> skipped_names;
    const Result<std::vector<LoadedSecret>> secrets = load_secret_on_nodes(client, skipped_names);
    RETURN_IF_ERROR(secrets.status());
    bool is_changed = false;
    for (const LoadedSecret& secret : *secrets) {
        is_changed |= secret.reply.at("has_other_secrets").get<bool>();
        if (secret.reply.at("secret_id") == secrets->front().reply.at("secret_id")) continue;
        return make_error(StatusCode::kFailedPrecondition,
                          "array.secret_file differs between {} and {}, so the old secret is still accepted; install "
                          "the same file on every node, and repeat this command",
                          secrets->front().node_name, secret.node_name);
    }
    if (!is_changed) {
        return mark_already_applied(make_error(
            StatusCode::kFailedPrecondition,
            "every node already uses the secret in its array.secret_file; install a new one on every node first"));
    }
    for (const LoadedSecret& secret : *secrets) {
        const Result<Json> reply = client.call_node(secret.url, "POST", "/v1/node/retire-secrets",
                                                    {{"secret_id", secret.reply.at("secret_id")}});
        if (reply.ok()) continue;
        return make_error(reply.status().code(), "{} may still accept the old secret, so repeat this command: {}",
                          secret.node_name, get_message(reply.status()));
    }
    return Json{{"skipped_nodes", skipped_names}};
}

void print_secret_rotation(const Json& result) {
    fmt::print("The running nodes accept only the new secret.\n");
    const std::vector<std::string> names = result.at("skipped_nodes");
    if (!names.empty())
        fmt::print("These nodes are down, and need the new file when they start: {}\n", fmt::join(names, ", "));
}

}  // namespace

void add_rotation_commands(CLI::App& parent) {
    CLI::App& key =
        *parent.add_subcommand("rotate-key", "Change to the last key in the controllers' encryption.key_file");
    key.footer("First append the new key to that file on both controllers, and store a copy elsewhere.");
    const auto is_forced =
        add_flag(key, "--force", "Continue although one controller is down and cannot confirm the key");
    set_api_request(
        key, [is_forced](const AdminClient& client) { return rotate_key(client, *is_forced); },
        [](const Json& encryption) {
            fmt::print(
                "The array now uses key {}, which a restart or a restore needs.\n"
                "You can remove the earlier keys from the file. Keep them for copies of the bucket made before now.\n",
                format_cell(encryption.at("key_id")));
        });

    CLI::App& secret =
        *parent.add_subcommand("rotate-secret", "Make every node change to the secret in its array.secret_file");
    secret.footer("First replace that file on every node. Drives accept only the token of admin.token_file.");
    set_api_request(secret, rotate_secret, print_secret_rotation);
}

}  // namespace vdarray
