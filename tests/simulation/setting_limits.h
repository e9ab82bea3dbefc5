#pragma once

#include "simulation/runner.h"

namespace vdarray {

// One end of the permitted range of a configuration key.
struct SettingLimit {
    std::string name;
    void (*edit_config)(Config&);
    // The checks whose fixed timeouts are shorter than this value implies.
    std::vector<std::string> inapplicable_checks;
    bool is_slow = false;  // A seed takes tens of seconds.
};

std::vector<SettingLimit> list_setting_limits();
RunOptions make_limit_options(const SettingLimit& limit);

}  // namespace vdarray
