// The association through which each host last wrote to each volume of a shard, under the current epoch.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "controller/volume_service.h"

namespace vdarray {

// A write from another association is admitted only with a token issued after it arrived, and only if no write of that
// host to the volume was admitted since. The router presents the token once the host has proved that the association
// is alive. The host can abandon the association right after that, so every later write invalidates the token.
//
// An association whose token was invalidated gets a reservation, which refuses the host's other associations during its
// next proof. Only progress depends on the reservation and its timeout.
class WriterTable {
public:
    explicit WriterTable(Random& random);

    // Returns 0 if the write may be appended now, and otherwise the token that it must present.
    uint64_t admit_write(VolumeId volume, const WriterIdentity& writer, const Clock& clock);

private:
    // An association that was refused, and has not been admitted since.
    struct Contender {
        uint64_t association = 0;
        uint64_t min_token = 0;  // Lower tokens start no reservation, so that one proof starts at most one.
        Duration reservation_timeout{};
        Instant reservation_deadline;
        bool has_lost_to_other_proof = false;
    };
    struct Entry {
        uint64_t token = 0;  // Incremented by each admitted write.
        std::optional<uint64_t> association;
        uint64_t proof_id = 0;              // With which `association` was first admitted.
        std::vector<Contender> contenders;  // Oldest first. A reservation does not refuse older ones.
    };

    void invalidate_other_client_ids(VolumeId volume, const WriterIdentity& writer);
    static void record_refusal(Entry& entry, const WriterIdentity& writer, Instant now);

    Random& random_;
    uint64_t initial_token_;  // Of a new entry.
    absl::flat_hash_map<std::pair<VolumeId, uint64_t>, Entry> entries_;
    // The values of WriterIdentity::host that have written or received a token, by volume and exclusive host.
    absl::flat_hash_map<std::pair<VolumeId, uint64_t>, absl::flat_hash_set<uint64_t>> client_ids_;
};

}  // namespace vdarray
