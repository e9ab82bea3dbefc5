#include "drive/fence_reply_limit.h"

#include "format/record.h"
#include "rpc/channel.h"

namespace vdarray {

void limit_fence_reply(Fence::Reply& reply) {
    Bytes& headers = reply.lost_fragment_headers;
    if (headers.empty()) return;
    const size_t size = encode(reply).size();
    if (size <= Channel::kMaxBodySize) return;
    const size_t kept_size = headers.size() - std::min(headers.size(), size - Channel::kMaxBodySize);
    headers.resize(kept_size - kept_size % sizeof(RecordHeader));
}

}  // namespace vdarray
