#pragma once

#include "simulation/runner.h"

namespace vdarray {

// Random faults while pairs of NVMe hosts preempt each other's reservation.
RunOptions make_random_reservation_options();

}  // namespace vdarray
