// An array that has replaced another one has its data keys, and keeps them across its own rotations.
#pragma once

#include "restore/restore_point.h"

namespace vdarray {

// Gives `point` the data keys of a replacement of `array` that `file_keys` unwrap. A replacement can have other keys
// under the same numbers, so they must decrypt blocks of `point`. Returns false if no replacement has such keys.
Task<Result<bool>> load_replacement_keys(Runtime runtime, const ArraySummary& array, const SelectedState& selected,
                                         const KeyList& file_keys, RestorePoint& point);

}  // namespace vdarray
