#pragma once

#include "common/metrics.h"

namespace vdarray {

// The settings of the bucket that the last PUT response revealed, for the keys ARRAY/`directory`/...
struct BucketSettingGauges {
    BucketSettingGauges(Metrics& metrics, const std::string& directory)
        : expiration(metrics.get_gauge("object_store_expiration_rule",
                                       "1 if a lifecycle rule will delete the last uploaded object.",
                                       {{"directory", directory}})),
          versioning(metrics.get_gauge("object_store_versioning", "1 if the last uploaded object got a version id.",
                                       {{"directory", directory}})) {}

    prometheus::Gauge& expiration;
    prometheus::Gauge& versioning;
};

}  // namespace vdarray
