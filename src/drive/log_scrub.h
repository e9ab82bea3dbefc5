#pragma once

#include "drive/log_device.h"

namespace vdarray {

// Verifies the metadata and the live writes of an open device at a low rate, pass after pass. Never returns.
Task<> scrub_log_device(LogDevice& device);

}  // namespace vdarray
