// Resolves the name that `volume export` was given.
#pragma once

#include "catalog/catalog.h"

namespace vdarray {

struct ExportedVolume {
    Volume volume;            // Or the description of a snapshot.
    bool is_deleted = false;  // The volume was deleted, and not yet purged.
};

// Removes the @SNAPSHOT suffix of `name`, if it has one.
std::string get_volume_name(const std::string& name);
// `name` is VOLUME or VOLUME@SNAPSHOT. Without `volume_id`, an existing volume hides the deleted ones of its name, and
// several deleted ones are an error.
Result<ExportedVolume> find_exported_volume(const Catalog& catalog, const std::string& name,
                                            std::optional<VolumeId> volume_id);
// True if `later` is a later version of `catalog`, in which `name` stands for another volume or snapshot, or in only
// one of the two for any.
bool has_name_changed(const Catalog& catalog, const Catalog& later, const std::string& name,
                      std::optional<VolumeId> volume_id);

}  // namespace vdarray
