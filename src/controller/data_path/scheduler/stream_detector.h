// Finds the sequential streams among a worker's requests, so that a database's log, its backup and its other requests
// are separate flows on one connection. A wrong result affects only the order in which concurrent requests start.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "controller/volume_service.h"

namespace vdarray {

class StreamDetector {
public:
    using Stream = RequestStream;

    // Also records where `request` ends.
    Stream classify_request(const IoRequest& request);

private:
    static constexpr size_t kCandidateCount = 8192;

    // The range of a request. Each volume and direction has its own positions.
    struct Extent {
        uint64_t get_start() const { return end - length; }
        bool is_rewritten_by(const Extent& next) const;

        uint64_t end = 0;
        uint32_t length = 0;
        bool is_write = false;
        uint8_t score = 0;  // Rises with each continuation, and falls with each collision or request out of order.
        // These two are only for candidates.
        bool is_page_rewrite = false;      // It ends where the write before it did.
        uint8_t rewritten_page_count = 0;  // Of the adjacent pages that end with this one, or just before it.
    };
    struct TrackedStream {
        bool is_near_head(const Extent& extent) const;
        // These return false, and change nothing, if `extent` is not of this stream.
        bool try_to_continue(Extent extent);
        bool try_to_add_out_of_order(Extent extent);

        Extent head;
        uint64_t start_position = 0;  // A circular log returns here.
        Stream stream;
        std::array<Extent, 4> out_of_order_extents;  // The newest first.
    };
    using TrackedStreams = std::array<TrackedStream, 4>;

    Extent& get_candidate(uint64_t position);
    Stream add_candidate(uint64_t key, Extent extent);
    void track_stream(uint64_t key, const TrackedStream& stream);

    // The recent requests that continued no stream, direct-mapped by their end.
    std::vector<Extent> candidates_ = std::vector<Extent>(kCandidateCount);
    absl::flat_hash_map<uint64_t, TrackedStreams> streams_;  // By volume and direction.
};

}  // namespace vdarray
