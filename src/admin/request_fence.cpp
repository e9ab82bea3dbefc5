#include "admin/request_fence.h"

namespace vdarray {

Status RequestFence::run_command(std::optional<uint64_t> base_status_id, Instant now,
                                 absl::FunctionRef<Status()> command) {
    const std::lock_guard lock(mutex_);
    const uint64_t current_id = make_status_id(now);
    if (base_status_id && (*base_status_id < last_command_id_ || *base_status_id > current_id ||
                           current_id - *base_status_id > kStatusLifetime / 1us)) {
        return make_error(StatusCode::kAborted,
                          "the request is based on status {}, which is over {} s old or precedes another command or a "
                          "restart; nothing was changed, so repeat it",
                          *base_status_id, kStatusLifetime / 1s);
    }
    last_command_id_ = std::max(last_command_id_, current_id);
    return command();
}

}  // namespace vdarray
