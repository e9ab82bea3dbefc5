// Searches the event log from the newest event backward, one page at a time.
#pragma once

#include <set>

#include "admin/events/event_archive.h"

namespace vdarray {

struct EventQuery {
    size_t min_count = 100;  // The page ends with the batch that brings it to this many events.
    uint64_t start_time_ms = 0;
    std::set<EventKind> kinds;     // Empty: all.
    std::string user;              // Empty: all.
    std::optional<uint64_t> page;  // The next_page of the previous result.
};

struct EventPage {
    std::vector<ArrayEvent> events;  // Newest first.
    std::optional<uint64_t> next_page;
    std::vector<std::string> errors;  // Why events can be missing.
};

// `pending_events` are newer than `catalog`, which may be null.
Task<EventPage> search_events(EventArchive& archive, CatalogSnapshot catalog, std::vector<ArrayEvent> pending_events,
                              EventQuery query);

}  // namespace vdarray
