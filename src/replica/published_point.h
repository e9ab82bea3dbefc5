#pragma once

#include <memory>

#include "format/encryption_state.h"
#include "format/restore_point_manifest.h"

namespace vdarray {

// A restore point whose manifest has been uploaded.
struct PublishedPoint {
    RestorePointManifest manifest;
    // Unix time before which it has every acknowledged change. It advances for as long as the array has no later one.
    uint64_t complete_time_ms = 0;
    KeyId key_id = 0;  // Of its catalog, or of the previous version. 0 without encryption.
};

using PublishedPointPointer = std::shared_ptr<const PublishedPoint>;

}  // namespace vdarray
