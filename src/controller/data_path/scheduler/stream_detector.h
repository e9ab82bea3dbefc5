// Finds the sequential streams among a worker's requests, so that a database's log, its backup and its other requests
// are separate flows on one connection. A wrong result affects only the order in which concurrent requests start.
#pragma once

#include "controller/volume_service.h"

namespace vdarray {

class StreamDetector {
public:
    using Stream = RequestStream;

    // Also records where `request` ends.
    Stream classify_request(const IoRequest& request);

private:
    static constexpr unsigned kIndexBitCount = 12;

    // The end of a recent request.
    struct Entry {
        uint64_t end_position = 0;
        uint16_t rewritable_size = 0;
        Stream stream;
        uint8_t score = 0;  // Rises with each continuation, and falls with each collision.
    };

    Entry& get_entry(uint64_t position);

    std::vector<Entry> entries_ = std::vector<Entry>(1U << kIndexBitCount);  // Direct-mapped.
};

}  // namespace vdarray
