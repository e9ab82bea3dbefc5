#pragma once

#include "store/run_merger.h"

namespace vdarray {

// Fails if `output` cannot replace `inputs` without losing a segment or a block. Uses only the footers.
Status validate_merge_output(const RunList& inputs, const MergeOutput& output);

}  // namespace vdarray
