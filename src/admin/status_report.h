// The API's representation of the array. assets/openapi.yaml defines the fields.
#pragma once

#include "admin/json.h"
#include "catalog/catalog.h"
#include "common/config.h"
#include "controller/array_status.h"

namespace vdarray {

// The view of the controller `reporter`. `catalog` is empty if it has never been read.
Json describe_status(const Config& config, ControllerIndex reporter, const ArrayStatus& status, const Catalog& catalog);
// As Linux shows it in /sys/block/*/wwid. `id` is that of a volume or a granted snapshot.
std::string format_wwid(const Catalog& catalog, VolumeId id);
Json describe_volume(const Config& config, const ArrayStatus& status, const Catalog& catalog, const Volume& volume);
Json describe_host(const Config& config, const Catalog& catalog, const std::string& name);

bool is_volume_attached(const ArrayStatus& status, VolumeId volume);

}  // namespace vdarray
