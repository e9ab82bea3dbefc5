// The object that holds a copy of a root. See docs/formats/roots.md.
#pragma once

#include "common/buffer.h"
#include "format/root.h"

namespace vdarray {

Buffer encode_root_copy(const Root& root);
// Succeeds if either half of the object is valid. `key` is for error messages.
Result<Root> decode_root_copy(const std::string& key, ByteSpan bytes);

}  // namespace vdarray
