// Catalog edits of labels.
#pragma once

#include <optional>

#include "catalog/catalog.h"

namespace vdarray {

constexpr size_t kMaxLabelCount = 32;  // Of one object.

// An absent value removes the label.
using LabelChanges = std::map<std::string, std::optional<std::string>>;

// The caller checks the size of the catalog.
Status change_labels(Labels& labels, const LabelChanges& changes);
// True if `changes` would leave `labels` unchanged.
bool has_labels(const Labels& labels, const LabelChanges& changes);
// Labels every member of the active or pending snapshot with `generation`.
Status change_snapshot_labels(Catalog& catalog, Generation generation, const LabelChanges& changes);

}  // namespace vdarray
