// The host side of a volume, independent of the protocol.
#pragma once

#include <memory>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "io/future.h"

namespace vdarray {

enum class BlockOperation : uint8_t { kRead, kWrite, kZero };

struct BlockRequest {
    BlockOperation operation = BlockOperation::kRead;
    uint64_t offset = 0;
    uint32_t length = 0;
    Buffer data;  // For kWrite.
};

// The data of a read, and an empty buffer otherwise. kUnavailable means that the connection failed, so that the request
// may take effect later or never. Any other error is a reply of the server.
using BlockResult = Result<Buffer>;

// Destruction closes the connection and discards pending callbacks without calling them.
class BlockClient {
public:
    virtual ~BlockClient() = default;

    // Has no timeout. `on_complete` runs later from the executor. It may submit requests, but must not destroy this
    // client.
    virtual void submit(BlockRequest request, Callback<BlockResult> on_complete) = 0;
    // Once false, it stays false and every request gives kUnavailable.
    virtual bool is_connected() const = 0;
    // Closes the connection. Pending requests complete with kUnavailable.
    virtual void disconnect() = 0;

    Future<BlockResult> execute(BlockRequest request) {
        const Promise<BlockResult> promise;
        submit(std::move(request), [promise](BlockResult result) { promise.set_value(std::move(result)); });
        return promise.get_future();
    }
};

using BlockClientResult = Result<std::unique_ptr<BlockClient>>;
using VolumeClients = std::vector<std::unique_ptr<BlockClient>>;  // Independent clients of one volume.

}  // namespace vdarray
