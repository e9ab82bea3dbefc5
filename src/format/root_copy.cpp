#include "format/root_copy.h"

#include <algorithm>

#include "format/checked_object.h"

namespace vdarray {

Buffer encode_root_copy(const Root& root) {
    const Buffer half = encode_checked_object(root);
    Buffer object = Buffer::allocate(2 * half.size());
    std::ranges::copy(half, std::ranges::copy(half, object.begin()).out);
    return object;
}

Result<Root> decode_root_copy(const std::string& key, ByteSpan bytes) {
    const size_t half_size = bytes.size() / 2;
    const Result<Root> first = decode_checked_object<Root>(key, bytes.first(half_size));
    return first.ok() ? first : decode_checked_object<Root>(key, bytes.subspan(half_size));
}

}  // namespace vdarray
