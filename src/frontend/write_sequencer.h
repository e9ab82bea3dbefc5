// Keeps the overlapping writes of one connection in arrival order.
//
// The owner can refuse a write with IoStatus::kNeedsProof and admit the next one. So a write is not submitted until
// each earlier one that it overlaps has its final result.
#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "controller/volume_service.h"

namespace vdarray {

// `tag` and `detail` belong to the protocol.
struct ClientRequest {
    IoRequest io;
    uint64_t tag = 0;
    uint16_t detail = 0;
};

class WriteSequencer {
public:
    // Returns true if `request` may be submitted now. Otherwise takes it, for a later finish_request to return.
    bool try_start_request(ClientRequest& request);
    // Returns the requests that may be submitted now.
    std::vector<ClientRequest> finish_request(const IoRequest& request);

private:
    using RequestList = std::list<ClientRequest>;

    // The deferred writes before `position` arrived before `write`.
    bool try_open_range(const IoRequest& write, RequestList::iterator position);

    absl::btree_map<std::pair<VolumeId, uint64_t>, uint64_t>
        start_offsets_;  // Of open writes, by volume and end offset.
    RequestList deferred_writes_;
};

}  // namespace vdarray
