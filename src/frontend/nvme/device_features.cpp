#include "frontend/nvme/device_features.h"

namespace vdarray::nvme {
namespace {

constexpr uint32_t kPowerStateMask = 0x1f;
constexpr uint32_t kEnableUnwrittenBlockError = 1 << 16;
constexpr uint32_t kAllSensors = 0xf;
constexpr uint32_t kAllReservationNotifications = 0xe;

}  // namespace

FeatureResult DeviceFeatures::execute_command(Feature feature, uint32_t argument, bool is_setting) {
    const auto access_value = [&](uint32_t& value, uint32_t defined_bits) {
        if (is_setting) value = argument & defined_bits;
        return FeatureResult{.value = is_setting ? 0 : value};
    };
    switch (feature) {
        case Feature::kArbitration:
            return access_value(arbitration_, 0xffffff07);
        case Feature::kPowerManagement:
            if (is_setting && (argument & kPowerStateMask) != 0) break;
            return access_value(power_management_, 0xff);
        case Feature::kTemperatureThreshold: {
            const uint32_t sensor = argument >> 16 & 0xf;
            const uint32_t threshold_type = argument >> 20 & 3;
            if ((sensor != 0 && (sensor != kAllSensors || !is_setting)) || threshold_type > 1) break;
            return access_value(threshold_type == 0 ? upper_temperature_threshold_ : lower_temperature_threshold_,
                                0xffff);
        }
        case Feature::kErrorRecovery:
            if (is_setting && (argument & kEnableUnwrittenBlockError) != 0) break;
            return access_value(error_recovery_, 0xffff);
        case Feature::kWriteAtomicity:
            return access_value(write_atomicity_, 1);
        // A fabric has no interrupts, but SPDK's compliance test reads these two on every transport.
        case Feature::kInterruptCoalescing:
        case Feature::kInterruptVector:
            if (is_setting) return {CommandStatus::kFeatureNotChangeable};
            return {.value = feature == Feature::kInterruptVector ? argument & 0xffff : 0};
        // No notification is sent, and reservations always persist.
        case Feature::kReservationNotificationMask:
        case Feature::kReservationPersistence: {
            const uint32_t value = feature == Feature::kReservationPersistence ? 1 : kAllReservationNotifications;
            if (is_setting && (argument & value) != value) return {CommandStatus::kFeatureNotChangeable};
            return {.value = is_setting ? 0 : value};
        }
        default:
            break;
    }
    return {CommandStatus::kInvalidField};
}

bool DeviceFeatures::is_temperature_beyond_threshold() const {
    return kCompositeTemperature >= upper_temperature_threshold_ ||
           kCompositeTemperature <= lower_temperature_threshold_;
}

}  // namespace vdarray::nvme
