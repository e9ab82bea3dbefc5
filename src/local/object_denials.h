// The stand-in's access rules, which tests replace at run time.
#pragma once

#include <map>
#include <mutex>

#include "io/object_store.h"

namespace vdarray {

enum class DenialEffect { kDeny, kExpire, kHang, kThrottle, kRequireChecksum, kLimitVersions };

struct ObjectAccess {
    std::string_view access_key_id;
    ObjectOperation operation = ObjectOperation::kGet;
    std::string_view key;        // Of a listing: its prefix.
    bool starts_request = true;  // False for the later keys of a DeleteObjects request.
    ByteSpan body;
    std::string_view crc32c;  // The value of x-amz-checksum-crc32c.
    std::string_view md5;     // The value of Content-MD5.
};

// Thread-safe.
class ObjectDenials {
public:
    // `json_text` is an array of rules, as described in docs/object-store.md.
    Status replace_rules(std::string_view json_text);
    // Returns the effect of the first rule that refuses `access`.
    std::optional<DenialEffect> find_effect(const ObjectAccess& access);

private:
    struct DenialRule {
        bool matches_access(const ObjectAccess& access) const;
        // Counts a matching `access`, and returns true if it is refused.
        bool refuse_access(const ObjectAccess& access);
        bool try_take_token();

        std::string access_key_id;            // Empty: every caller.
        std::vector<std::string> operations;  // Empty: every operation.
        std::string prefix;
        DenialEffect effect = DenialEffect::kDeny;
        double probability = 1;
        double allowed_rate = 0;  // Requests per second.
        uint64_t max_version_count = 0;
        double token_count = 0;
        std::chrono::steady_clock::time_point refill_time = std::chrono::steady_clock::now();
        std::map<std::string, uint64_t> version_counts;  // By key.
    };

    std::mutex mutex_;
    std::vector<DenialRule> rules_;
};

}  // namespace vdarray
