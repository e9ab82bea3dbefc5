// Selects the state of one array that a restore or a verification uses. See docs/recovery.md.
#pragma once

#include "restore/array_summary.h"

namespace vdarray {

// `copies` has the array's summary for each bucket. Returns those that should have the selected state, or none if the
// array lacks the hold or timeline of `selection`. Gives kFailedPrecondition if `selection` is ambiguous.
Result<std::vector<ArraySummary>> select_state(std::span<const ArraySummary> copies, const ArraySelection& selection);
// Extends SelectedState::later_catalogs of `array` from its copies in `others`, which select_state was not given.
void add_later_catalogs(ArraySummary& array, std::span<const ArraySummary> others);

}  // namespace vdarray
