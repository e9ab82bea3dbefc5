#include "common/release.h"

#include <algorithm>

namespace vdarray {
namespace {

// A release that changes a format raises this by one. See docs/formats/changes.md.
constexpr FeatureVersion kMaxFeatureVersion = 2;
constexpr FeatureVersion kMinFeatureVersion = std::max<FeatureVersion>(kMaxFeatureVersion - 1, kFirstFeatureVersion);

}  // namespace

const Release& get_program_release() {
    static const Release release{VDARRAY_VERSION, kMinFeatureVersion, kMaxFeatureVersion};
    return release;
}

Status check_feature_version(std::string_view process_name, const Release& release, FeatureVersion feature_version) {
    if (feature_version > release.max_feature_version) {
        return make_error(StatusCode::kFailedPrecondition,
                          "{0} runs vdarray {1}, which supports feature versions up to {2}, and the array has been "
                          "finalized at feature version {3}; run {0} with a newer release that supports feature "
                          "version {3}, because a finalized upgrade cannot be reversed",
                          process_name, release.version, release.max_feature_version, feature_version);
    }
    if (feature_version == kUnknownFeatureVersion || feature_version >= release.min_feature_version) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "{0} runs vdarray {1}, which needs feature version {2} or later, and the array has feature "
                      "version {3}; run {0} with a release that supports feature versions {3} and {4}, and finish that "
                      "upgrade with `vdarray array upgrade finalize` first",
                      process_name, release.version, release.min_feature_version, feature_version, feature_version + 1);
}

}  // namespace vdarray
