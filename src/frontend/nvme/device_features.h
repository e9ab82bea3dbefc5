// The mandatory features that describe physical devices. They can be read and set, and do not change how I/O is served.
#pragma once

#include "frontend/nvme/protocol.h"

namespace vdarray::nvme {

// In kelvins. The array has no sensor, and the composite temperature has no value for that.
constexpr uint16_t kCompositeTemperature = 298;
constexpr uint16_t kWarningTemperature = 343;
constexpr uint16_t kCriticalTemperature = 358;

struct FeatureResult {
    CommandStatus status = CommandStatus::kSuccess;
    uint32_t value = 0;
};

class DeviceFeatures {
public:
    // `argument` is dword11 of Get Features or Set Features. Gives kInvalidField for any other feature.
    FeatureResult execute_command(Feature feature, uint32_t argument, bool is_setting);
    bool is_temperature_beyond_threshold() const;

private:
    uint32_t arbitration_ = 7;  // No burst limit.
    uint32_t power_management_ = 0;
    uint32_t upper_temperature_threshold_ = kWarningTemperature;
    uint32_t lower_temperature_threshold_ = 0;
    uint32_t error_recovery_ = 0;
    uint32_t write_atomicity_ = 0;
};

}  // namespace vdarray::nvme
