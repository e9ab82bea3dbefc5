#pragma once

#include <map>

#include "format/node_identity.h"

namespace vdarray {

// Tells the replacement of a failed process from a duplicate of a running one. It affects only availability: epochs
// and members keep the log safe whichever process has a name.
class DuplicateFilter {
public:
    // `holder` is the process that appears to run as the same node, or null. Gives kUnavailable while `holder` may have
    // failed unnoticed, and kAlreadyExists once it has outlasted that time. Such a duplicate is admitted only after
    // there has been no holder for longer than a restart takes.
    Status check_contender(const NodeIdentity& contender, const NodeIdentity* holder, Duration failure_timeout,
                           Instant now);

private:
    struct Conflict {
        uint64_t holder_process_id = 0;
        Instant start_time;
        Instant expiry_time;
        Status verdict;
    };

    std::map<uint64_t, Conflict> conflicts_;  // By the contender's process id.
};

}  // namespace vdarray
