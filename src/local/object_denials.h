// The stand-in's access rules, which tests replace at run time.
#pragma once

#include <mutex>

#include "io/object_store.h"

namespace vdarray {

enum class DenialEffect { kDeny, kExpire, kHang };

// Thread-safe.
class ObjectDenials {
public:
    // `json_text` is an array of rules, as described in docs/object-store.md.
    Status replace_rules(std::string_view json_text);
    // Returns the effect of the first matching rule. The `key` of a listing is its prefix.
    std::optional<DenialEffect> find_effect(std::string_view access_key_id, ObjectOperation operation,
                                            std::string_view key) const;

private:
    struct DenialRule {
        std::string access_key_id;            // Empty: every caller.
        std::vector<std::string> operations;  // Empty: every operation.
        std::string prefix;
        DenialEffect effect = DenialEffect::kDeny;
    };

    mutable std::mutex mutex_;
    std::vector<DenialRule> rules_;
};

}  // namespace vdarray
