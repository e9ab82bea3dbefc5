// Releases, and the feature versions that they support. See docs/upgrades.md and docs/formats/changes.md.
#pragma once

#include <string>

#include "common/status.h"
#include "common/types.h"

namespace vdarray {

// Identifies a set of stored and wire formats. An array uses only those of its own feature version.
using FeatureVersion = uint16_t;
constexpr FeatureVersion kUnknownFeatureVersion = 0;
constexpr FeatureVersion kFirstFeatureVersion = 1;
constexpr FeatureVersion kSecondFeatureVersion = 2;

struct Release {
    std::string version;  // Such as 0.6.0. Empty if unknown.
    FeatureVersion min_feature_version = kUnknownFeatureVersion;
    FeatureVersion max_feature_version = kUnknownFeatureVersion;

    VDARRAY_TAGGED_FIELDS(version, min_feature_version, max_feature_version)
};

// That of this program. Code that has a Runtime uses Runtime::release.
const Release& get_program_release();

// Gives kFailedPrecondition, as "CAUSE; ADVICE", unless `release` supports `feature_version` or that is unknown.
Status check_feature_version(std::string_view process_name, const Release& release, FeatureVersion feature_version);

}  // namespace vdarray
