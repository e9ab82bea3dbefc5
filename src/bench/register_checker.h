// Decides whether the accesses to one register are linearizable, in O(n log n) time.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "bench/history.h"

namespace vdarray {

// The register initially holds kZeroTag. Any number of writes store kZeroTag, and every other tag has exactly one
// write.
struct RegisterAccess {
    History::OperationId id = 0;
    WriteTag tag = kZeroTag;
    bool is_write = false;
    bool is_optional = false;  // A write that may not have taken effect.
    Instant start;             // Differs from every other start and end.
    Instant end;
};

struct RegisterViolation {
    std::string_view reason;
    std::vector<History::OperationId> operations;  // May contain duplicates.
};

std::optional<RegisterViolation> check_register(std::vector<RegisterAccess> accesses);

}  // namespace vdarray
