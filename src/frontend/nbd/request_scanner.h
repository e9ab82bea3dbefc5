// Finds NBD_CMD_DISC in input that a connection has not consumed. It follows the request headers, because a payload can
// contain any bytes.
#pragma once

#include "frontend/nbd/protocol.h"
#include "io/network.h"

namespace vdarray::nbd {

// The concatenation of `parts` starts with the last `skip_size` bytes of a payload.
inline bool contains_disconnect_request(size_t skip_size, std::initializer_list<ByteSpan> parts) {
    std::array<uint8_t, sizeof(Request)> header_bytes{};
    size_t filled_size = 0;
    for (ByteSpan bytes : parts) {
        while (!bytes.empty()) {
            const size_t skipped_size = std::min(skip_size, bytes.size());
            bytes = bytes.subspan(skipped_size);
            skip_size -= skipped_size;
            if (!fill_from_stream(bytes, header_bytes, filled_size)) break;
            filled_size = 0;
            const auto header = load_object<Request>(header_bytes);
            if (header.magic != kRequestMagic) return false;
            if (header.command == Command::kDisconnect) return true;
            if (header.command == Command::kWrite) skip_size = header.length;
        }
    }
    return false;
}

}  // namespace vdarray::nbd
