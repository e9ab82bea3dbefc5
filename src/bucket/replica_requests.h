#pragma once

#include "bucket/request_policy.h"

namespace vdarray {

// A hedged upload would be charged twice, and would leave a second version under Object Lock.
inline RequestPolicyOptions get_replica_request_options() {
    return {.can_repeat = [](ObjectOperation operation) {
        return operation == ObjectOperation::kGet || operation == ObjectOperation::kList;
    }};
}

}  // namespace vdarray
