#include "rpc/duplicate_filter.h"

#include "common/mutation.h"

namespace vdarray {
namespace {

// In failure timeouts.
constexpr int kDetectionTimeoutCount = 2;
constexpr int kRestartTimeoutCount = 5;

}  // namespace

Status DuplicateFilter::check_contender(const NodeIdentity& contender, const NodeIdentity* holder,
                                        Duration failure_timeout, Instant now) {
    if (!is_rule_enabled(Rule::kRefuseDuplicateNode)) return {};
    std::erase_if(conflicts_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
    if (holder == nullptr) {
        const auto entry = conflicts_.find(contender.process_id);
        const bool is_duplicate = entry != conflicts_.end() && absl::IsAlreadyExists(entry->second.verdict);
        return is_duplicate ? entry->second.verdict : Status();
    }
    Conflict& conflict = conflicts_[contender.process_id];
    if (std::exchange(conflict.holder_process_id, holder->process_id) != holder->process_id) conflict.start_time = now;
    const bool is_duplicate =
        absl::IsAlreadyExists(conflict.verdict) || now - conflict.start_time > kDetectionTimeoutCount * failure_timeout;
    conflict.expiry_time = now + kRestartTimeoutCount * failure_timeout;
    conflict.verdict =
        is_duplicate
            ? make_error(StatusCode::kAlreadyExists, "{} at {} is a duplicate of the running {} at {}", contender.name,
                         contender.address, holder->name, holder->address)
            : make_error(StatusCode::kUnavailable, "{} may still be running at {}", holder->name, holder->address);
    return conflict.verdict;
}

}  // namespace vdarray
