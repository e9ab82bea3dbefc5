// Decides whether nodes can restart with a release. It needs only GET /v1/status, so it also works for arrays that run
// releases before 0.6.
#pragma once

#include "admin/json.h"
#include "common/release.h"

namespace vdarray {

// False for the status of a release before 0.6.
bool supports_rolling_upgrade(const Json& status);

// Returns the output of `array upgrade check --json`, which docs/upgrades.md describes. Its verdict is about the whole
// upgrade if `node_name` is empty, and otherwise about restarting that node now.
Result<Json> assess_upgrade(const Json& status, const Release& release, const std::string& node_name);

}  // namespace vdarray
