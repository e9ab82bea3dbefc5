// Refuses delayed commands to one controller, which must work without the catalog and its version. Each status has an
// id, and a command names the status that its client has just read.
#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <optional>

#include "common/status.h"
#include "common/types.h"

namespace vdarray {

// Thread-safe.
class RequestFence {
public:
    static constexpr Duration kStatusLifetime = 10s;

    // `random_value` keeps the ids of different processes apart.
    RequestFence(uint64_t random_value, Instant now) : first_id_(random_value >> 12), start_time_(now) {}

    // Exact as a JSON number.
    uint64_t make_status_id(Instant now) const { return first_id_ + (now - start_time_) / 1us; }
    // Gives kAborted if `base_status_id` has expired, is of another process, or precedes the last command.
    Status run_command(std::optional<uint64_t> base_status_id, Instant now, absl::FunctionRef<Status()> command);

private:
    const uint64_t first_id_;
    const Instant start_time_;
    std::mutex mutex_;
    uint64_t last_command_id_ = first_id_;
};

}  // namespace vdarray
