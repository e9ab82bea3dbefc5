#pragma once

#include "bench/history.h"

namespace vdarray {

// Checks that every sector of the volume is a linearizable register, and that no write of up to kMaxRecordPayload
// bytes is torn: once a read has returned a part of it, all of it has taken effect, for that read and for later ones.
//
// Gives kDataLoss, with the operations that contradict each other, for the violation at the lowest offset.
Status check_history(const History& history);

}  // namespace vdarray
