#include "local/object_denials.h"

#include <map>
#include <nlohmann/json.hpp>

namespace vdarray {

Status ObjectDenials::replace_rules(std::string_view json_text) {
    const std::map<std::string, DenialEffect> effects = {
        {"deny", DenialEffect::kDeny}, {"expire", DenialEffect::kExpire}, {"hang", DenialEffect::kHang}};
    std::vector<DenialRule> rules;
    try {
        for (const nlohmann::json& rule : nlohmann::json::parse(json_text).get<std::vector<nlohmann::json>>()) {
            const std::string effect = rule.value("effect", "deny");
            if (!effects.contains(effect)) {
                return make_error(StatusCode::kInvalidArgument, "effect={:?} is not deny, expire or hang", effect);
            }
            rules.push_back({rule.value("access_key_id", ""), rule.value("operations", std::vector<std::string>()),
                             rule.value("prefix", ""), effects.at(effect)});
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

std::optional<DenialEffect> ObjectDenials::find_effect(std::string_view access_key_id, ObjectOperation operation,
                                                       std::string_view key) const {
    const std::scoped_lock lock(mutex_);
    for (const DenialRule& rule : rules_) {
        if ((rule.access_key_id.empty() || rule.access_key_id == access_key_id) && key.starts_with(rule.prefix) &&
            (rule.operations.empty() || std::ranges::count(rule.operations, get_name(operation)) > 0)) {
            return rule.effect;
        }
    }
    return std::nullopt;
}

}  // namespace vdarray
