// Propagates the highest feature version that this controller or a drive knows: first to the drives, then to the
// catalog, which enables its formats. By then no controller of an older release can reach a fence quorum.
//
// `array upgrade finalize` only raises the version in the NodeDirectory. Once one drive has stored it, either
// controller completes the finalization, whatever fails. See journal/rolling-upgrades.md.
#pragma once

#include "io/async.h"
#include "io/runtime.h"

namespace vdarray {

class CatalogService;
class DriveWatcher;

Task<> run_feature_version_service(Runtime runtime, DriveWatcher& drives, CatalogService& catalog);

}  // namespace vdarray
