// Supplies the data that is written to one volume, and checks the data that is read.
#pragma once

#include <absl/container/inlined_vector.h>

#include "bench/block_client.h"
#include "bench/sector_pattern.h"
#include "bench/workload.h"

namespace vdarray {

// One transmission of a request for whole, consecutive slots of a VolumeLayout.
struct Attempt {
    uint64_t slot = 0;  // The first.
    BlockRequest request;
    // Private to the verifier.
    uint32_t id = 0;
    absl::InlinedVector<WriteTag, 4> oldest_valid_tags;  // Of a read, by slot.
};

// A slot must be written before it is read. Wrong data gives kDataLoss.
class DataVerifier {
public:
    virtual ~DataVerifier() = default;

    // A hint that an attempt for `slot` will begin soon.
    virtual void prefetch_slot(uint64_t /*slot*/) const {}
    // Sets attempt.request.data for a write. The other calls do not use it.
    virtual void begin_attempt(Attempt& attempt) = 0;
    virtual Status complete_attempt(const Attempt& attempt, ByteSpan read_data) = 0;
    // The attempt was not answered, and can no longer take effect.
    virtual void expire_attempt(const Attempt& attempt) = 0;
    virtual Status finish_checks() const = 0;
};

constexpr uint64_t kVerifierBytesPerSlot = 16;

// Uses kVerifierBytesPerSlot and checks each read at once. Of a chain of writes to a slot that overlap in time, it
// accepts any as the last. It is thread-safe.
std::unique_ptr<DataVerifier> make_version_verifier(const Workload& workload, uint64_t slot_count, uint64_t seed);
// Records every request, and checks the whole history exactly in finish_checks.
std::unique_ptr<DataVerifier> make_history_verifier(const Workload& workload, const Clock& clock, uint64_t seed);

}  // namespace vdarray
