#pragma once

#include "simulation/scenario.h"

namespace vdarray {

// Requires of each volume, within kProgressTimeout of the last change of a fault, a read unless the drives lack flushed
// data, and a write unless its drive group's logs are nearly full. After they were, the write has at least 4 s.
void expect_progress_without_bucket(Scenario& scenario);

}  // namespace vdarray
