// The association through which each host last wrote to each volume of a shard, under the current epoch.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/volume_service.h"

namespace vdarray {

// A write from another association is admitted only with a token issued after it arrived, and only if no third
// association was admitted since. The frontend presents the token once the host has proved that the association is
// alive.
class WriterTable {
public:
    explicit WriterTable(Random& random) : random_(random), initial_token_(random.generate_id()) {}

    // Returns 0 if the write may be appended now, and otherwise the token that it must present.
    uint64_t admit_write(VolumeId volume, const WriterIdentity& writer) {
        if (writer.host == 0) return 0;
        const auto entry = entries_.find({volume, writer.host});
        if (entry != entries_.end() && entry->second.association == writer.association) return 0;
        const uint64_t token = entry == entries_.end() ? initial_token_ : entry->second.token;
        if (writer.proof_token != token) return token;
        if (entries_.size() >= kMaxEntryCount) {
            entries_.clear();
            initial_token_ = random_.generate_id();
        }
        entries_[{volume, writer.host}] = {writer.association, random_.generate_id()};
        return 0;
    }

private:
    static constexpr size_t kMaxEntryCount = 65536;

    struct Entry {
        uint64_t association = 0;
        uint64_t token = 0;
    };

    Random& random_;
    uint64_t initial_token_;  // For a host and volume without an entry.
    absl::flat_hash_map<std::pair<VolumeId, uint64_t>, Entry> entries_;
};

}  // namespace vdarray
