#pragma once

#include "common/types.h"

namespace vdarray {

struct Flow;

enum class FlowClass : uint8_t { kSparse, kBacklogged };

// What the scheduler has charged for an open piece. The router keeps it, and returns it with the piece's result.
struct PieceCharge {
    Flow* flow = nullptr;  // Null once the charge has been returned.
    Instant start_time;
    uint32_t cost = 0;
    FlowClass flow_class = FlowClass::kSparse;
};

}  // namespace vdarray
