#pragma once

#include <absl/strings/match.h>

#include "common/status.h"

namespace vdarray {

// True if an ObjectStore failed because the service asks for fewer requests. The text of the S3 client's error
// identifies that, because only the code and the text of a Status pass through wrappers and between nodes.
inline bool is_throttled(const Status& status) {
    const auto has_text = [&](const char* text) { return absl::StrContains(status.message(), text); };
    return absl::IsUnavailable(status) &&
           (has_text("HTTP 503 ") || has_text("HTTP 429 ") || has_text("ThrottlingException") || has_text("SlowDown"));
}

}  // namespace vdarray
