// Decides when a router must query the socket of an NBD connection before it starts a piece of a mutation.
//
// A piece that starts after an undetected close is indistinguishable from one that started just before the close,
// unless another connection has accessed its range in between. So a result kOpen is reused until such an access.
#pragma once

#include "controller/data_path/routed_request.h"

namespace vdarray {

class CloseDetector {
public:
    // Bounds the work for a closed connection, as after a pause of the process. The order of writes does not depend on
    // it.
    static constexpr Duration kMaxResultAge = 50ms;

    void prefetch_region(const IoRequest& request) const;
    // Returns the state of the close monitor of `request`, for its next piece.
    CloseMonitor::State get_connection_state(const RoutedRequest& request, Instant now) const;
    // Call for each piece that the shard's owner receives. A piece with a close monitor requires that
    // get_connection_state has just returned kOpen.
    void record_access(const IoRequest& piece_request, const CloseMonitor* close_monitor);
    // Call after an event that can have observed any range.
    void invalidate_results() { min_access_count_ = ++access_count_; }

private:
    static constexpr unsigned kIndexBitCount = 10;

    // The last access to the regions that share an index.
    struct Access {
        uint64_t number = 0;
        // The connection that was open after every access by another one. Only compared.
        const CloseMonitor* open_connection = nullptr;
    };

    static size_t get_index(VolumeId volume, uint64_t region);
    bool has_access_since(const RoutedRequest& request, uint64_t access_count) const;

    uint64_t access_count_ = 0;
    uint64_t min_access_count_ = 0;  // Of a reusable result.
    std::array<Access, size_t{1} << kIndexBitCount> last_accesses_;
};

}  // namespace vdarray
