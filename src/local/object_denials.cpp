#include "local/object_denials.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "io/system_random.h"
#include "s3/payload_checksum.h"

namespace vdarray {

Status ObjectDenials::replace_rules(std::string_view json_text) {
    const std::map<std::string, DenialEffect> effects = {{"deny", DenialEffect::kDeny},
                                                         {"expire", DenialEffect::kExpire},
                                                         {"hang", DenialEffect::kHang},
                                                         {"throttle", DenialEffect::kThrottle},
                                                         {"require_checksum", DenialEffect::kRequireChecksum},
                                                         {"limit_versions", DenialEffect::kLimitVersions}};
    std::vector<DenialRule> rules;
    try {
        for (const nlohmann::json& rule : nlohmann::json::parse(json_text).get<std::vector<nlohmann::json>>()) {
            const std::string effect = rule.value("effect", "deny");
            if (!effects.contains(effect)) {
                return make_error(StatusCode::kInvalidArgument, "effect={:?} is not one of {}", effect,
                                  fmt::join(std::views::keys(effects), ", "));
            }
            rules.push_back({rule.value("access_key_id", ""), rule.value("operations", std::vector<std::string>()),
                             rule.value("prefix", ""), effects.at(effect), rule.value("probability", 1.0),
                             rule.value("allowed_rate", 0.0), rule.value("max_version_count", uint64_t{0})});
            for (const std::string& name : rules.back().operations) {
                if (std::ranges::any_of(kObjectOperations, [&](auto operation) { return get_name(operation) == name; }))
                    continue;
                return make_error(StatusCode::kInvalidArgument, "operation={:?} is not GET, PUT, DELETE or LIST", name);
            }
        }
    } catch (const nlohmann::json::exception& error) {
        return make_error(StatusCode::kInvalidArgument, "expected a JSON array of rules: {}", error.what());
    }
    const std::scoped_lock lock(mutex_);
    rules_ = std::move(rules);
    return {};
}

bool ObjectDenials::DenialRule::matches_access(const ObjectAccess& access) const {
    return (access_key_id.empty() || access_key_id == access.access_key_id) && access.key.starts_with(prefix) &&
           (operations.empty() || std::ranges::count(operations, get_name(access.operation)) > 0);
}

bool ObjectDenials::DenialRule::try_take_token() {
    constexpr double kBurstSeconds = 0.25;
    const auto now = std::chrono::steady_clock::now();
    const std::chrono::duration<double> elapsed = now - std::exchange(refill_time, now);
    token_count = std::min(token_count + elapsed.count() * allowed_rate, 1 + kBurstSeconds * allowed_rate);
    if (token_count < 1) return false;
    --token_count;
    return true;
}

bool ObjectDenials::DenialRule::refuse_access(const ObjectAccess& access) {
    thread_local SystemRandom random;
    const bool is_put = access.operation == ObjectOperation::kPut;
    switch (effect) {
        case DenialEffect::kThrottle:
            return access.starts_request && !try_take_token() && random.generate_fraction() < probability;
        case DenialEffect::kRequireChecksum:
            return is_put && (access.crc32c.empty() ? access.md5 != compute_content_md5(access.body)
                                                    : access.crc32c != compute_crc32c_header(access.body));
        case DenialEffect::kLimitVersions:  // A deletion adds a delete marker.
            return (is_put || access.operation == ObjectOperation::kDelete) &&
                   ++version_counts[std::string(access.key)] > max_version_count;
        default:
            return true;
    }
}

std::optional<DenialEffect> ObjectDenials::find_effect(const ObjectAccess& access) {
    const std::scoped_lock lock(mutex_);
    for (DenialRule& rule : rules_) {
        if (rule.matches_access(access) && rule.refuse_access(access)) return rule.effect;
    }
    return std::nullopt;
}

}  // namespace vdarray
