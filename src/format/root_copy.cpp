#include "format/root_copy.h"

#include "format/mirrored_object.h"

namespace vdarray {

Buffer encode_root_copy(const Root& root) { return encode_mirrored_object(encode(root)); }

Result<Root> decode_root_copy(const std::string& key, ByteSpan bytes) {
    return decode_mirrored_object<Root>(key, bytes);
}

}  // namespace vdarray
