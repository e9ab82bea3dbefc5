#pragma once

#include "drive/strip_repair.h"
#include "drive/transfer_pacer.h"
#include "io/retry.h"
#include "io/runtime.h"

namespace vdarray {

// Runs StripRepair on the index's suspect and missing strips in turn, concurrently and paced.
// Missing and deferred strips share one cyclic pass in key order, so a strip that always fails gets one attempt per
// pass.
class RepairScheduler {
public:
    RepairScheduler(const Runtime& runtime, StripIndex& index, const LocalStrips& local_strips, StripRepair& repair,
                    TransferPacer& pacer, StripMetrics& metrics);

    // Never returns. Start it once the index includes the local files.
    Task<> run();
    // Queues the lost strips at increasing intervals, as other drives or an operator can supply objects. Never returns.
    Task<> retry_lost_strips();

private:
    std::optional<StripEntry> select_strip();
    Task<> repair_strip(StripEntry strip);
    void handle_failure(const StripKey& key, const Status& error);

    const Clock& clock_;
    StripIndex& index_;
    const LocalStrips& local_strips_;
    StripRepair& repair_;
    TransferPacer& pacer_;
    StripMetrics& metrics_;
    StripKey suspect_cursor_;
    StripKey pass_cursor_;
    bool has_selected_suspect_ = false;
    size_t concurrency_limit_;  // Halved by a failure and raised by a success, so an outage sees few requests.
    uint64_t active_bytes_ = 0;
    Backoff backoff_;
    Instant resume_time_;
    Throttle warning_throttle_;
    TaskScope repairs_;
};

}  // namespace vdarray
