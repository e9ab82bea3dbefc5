#pragma once

#include "bucket/replica_requests.h"
#include "drive/strip_repair.h"
#include "drive/transfer_pacer.h"
#include "format/replica_messages.h"
#include "io/semaphore.h"

namespace vdarray {

// Executes ReplicateStrip, within the refill rate. No other work of the drive ever waits for the replica.
class StripReplicator {
public:
    StripReplicator(const Runtime& runtime, StripIndex& index, LocalStrips& local_strips, StripRepair& repair,
                    TransferPacer& pacer);

    Task<Status> replicate_strip(StripKey key);

private:
    // Tries the local disk, the first bucket, the source of a restore, and the segment's other objects.
    Task<Result<Buffer>> read_strip(StripKey key);
    Task<Result<Buffer>> read_local_strip(StripKey key);

    const Runtime runtime_;
    StripIndex& index_;
    LocalStrips& local_strips_;
    StripRepair& repair_;
    TransferPacer& pacer_;
    std::optional<RequestPolicy> replica_;
    Semaphore transfers_{ReplicateStrip::kMaxRequestCount};
    prometheus::Counter& uploaded_bytes_;
};

}  // namespace vdarray
