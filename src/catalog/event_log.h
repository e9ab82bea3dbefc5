// The newest part of the event and audit log, as the catalog stores it. See docs/formats/events.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/types.h"

namespace vdarray {

// Of Catalog::event_log. A nearly full catalog has a lower limit: see catalog/catalog_size.h.
constexpr size_t kMaxEventLogSize = 160 * kKiB;

// The first two record requests to the admin API.
enum class EventKind : uint8_t {
    kChange,
    kRefusal,
    kFailure,
    kRecovery,
    kTakeover,
    kStall,
    kRefill,
    kAttachment,
    kExpiry
};

struct ArrayEvent {
    uint64_t id = 0;            // Random. A later version of the event has the same one.
    uint64_t time_ms = 0;       // Unix time.
    uint64_t last_time_ms = 0;  // Of the last of `count` refusals.
    uint64_t count = 1;
    EventKind kind = EventKind::kChange;
    ControllerIndex controller = 0;  // The one that recorded it.
    std::string user;                // The name of the request's token. Empty without a valid one.
    std::string address;             // The source of the request.
    std::string description;
    std::string result;  // Of the request. Empty until a change has ended.

    VDARRAY_FIELDS(id, time_ms, last_time_ms, count, kind, controller, user, address, description, result)
};

// What the last event about one subject, such as a drive, has reported.
struct ReportedState {
    std::string value;
    uint64_t start_time_ms = 0;

    VDARRAY_FIELDS(value, start_time_ms)
};

struct EventLog {
    uint64_t archived_batch_count = 0;  // The batches with a lower number are in the bucket.
    ArrayId source_id = 0;              // After a restore, the array whose batches have yet to be copied, or 0.
    std::vector<std::vector<ArrayEvent>> sealed_batches;  // The next batches. They are immutable, and await upload.
    std::vector<ArrayEvent> unsealed_events;
    std::map<std::string, ReportedState> states;  // By subject. A subject in its normal state has no entry.

    VDARRAY_TAGGED_FIELDS(archived_batch_count, source_id, sealed_batches, unsealed_events, states)
};

}  // namespace vdarray
