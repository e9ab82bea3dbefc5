#pragma once

#include "common/release.h"
#include "format/message_type.h"

namespace vdarray {

// To a drive's log port. A drive of `array_id` raises its feature version, and replies once that is durable.
struct ExchangeFeatureVersion {
    static constexpr MessageType kType = MessageType::kExchangeFeatureVersion;
    struct Reply {
        FeatureVersion stored_version = kUnknownFeatureVersion;  // Unknown for a blank drive.

        VDARRAY_TAGGED_FIELDS(stored_version)
    };

    ArrayId array_id = 0;
    FeatureVersion feature_version = kUnknownFeatureVersion;

    VDARRAY_TAGGED_FIELDS(array_id, feature_version)
};

}  // namespace vdarray
