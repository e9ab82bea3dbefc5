// Keeps the overlapping writes of one connection in arrival order.
//
// The owner can refuse a write with IoStatus::kNeedsProof and admit the next one. So a write that overlaps an
// unfinished one is submitted on the condition that the owner has refused none since before those were submitted. If
// that condition is unknown or fails, the write waits for their final results.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>

#include "controller/data_path/traffic_meter.h"
#include "controller/volume_service.h"

namespace vdarray {

// `tag` and `detail` belong to the protocol.
struct ClientRequest {
    IoRequest io;
    uint64_t tag = 0;
    uint16_t detail = 0;
    uint64_t submission_number = 0;  // Set by WriteSequencer. 0: not submitted.
    // It is never submitted conditionally, and is ordered even without a WriterIdentity.
    bool must_await_overlaps = false;
    RequestMeasurement measurement;  // Finished when the request succeeds.
};

class WriteSequencer {
public:
    // Returns true if `request` may be submitted now. Otherwise keeps it, for a later finish_request to return.
    bool try_start_request(ClientRequest& request);
    // Returns true if the refused `write` needs a proof. Otherwise keeps it, for a later finish_request to return.
    bool handle_refusal(ClientRequest& write);
    // Returns the requests that may be submitted now.
    std::vector<ClientRequest> finish_request(const ClientRequest& request, uint64_t refusal_version);

private:
    using RequestList = std::list<ClientRequest>;

    // An unfinished write is either open, and overlaps no earlier one, or deferred.
    struct VolumeWrites {
        void set_refusal_version(uint64_t version);
        void record_submission(ClientRequest& write);
        bool is_condition_known() const { return refusal_version != 0 && outdated_count == 0; }
        bool try_submit_conditionally(RequestList::iterator write);
        // The deferred writes before `position` arrived before `write`.
        bool try_open_range(const IoRequest& write, RequestList::iterator position);
        std::vector<ClientRequest> open_deferred_writes();
        void submit_deferred_writes(std::vector<ClientRequest>& started_writes);

        absl::btree_map<uint64_t, uint64_t> start_offsets;  // Of the open writes, by end offset.
        RequestList deferred_writes;
        absl::flat_hash_map<uint64_t, RequestList::iterator> submitted_deferred_writes;  // By submission number.
        size_t unsubmitted_count = 0;                                                    // All of these are deferred.
        size_t submitted_count = 0;  // Includes the writes that await a proof.
        uint64_t last_submission_number = 0;
        uint64_t refusal_version = 0;  // 0: unknown.
        // The submitted writes up to this number predate `refusal_version`.
        uint64_t last_outdated_number = 0;
        size_t outdated_count = 0;
    };

    std::map<VolumeId, VolumeWrites> volumes_;
};

}  // namespace vdarray
