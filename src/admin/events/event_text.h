// The texts of events.
#pragma once

#include <array>

#include "admin/audit_log.h"
#include "catalog/event_log.h"

namespace vdarray {

// By EventKind.
constexpr std::array<std::string_view, 9> kEventKindNames = {"change", "refusal", "failure",    "recovery", "takeover",
                                                             "stall",  "refill",  "attachment", "expiry"};

std::string_view get_name(EventKind kind);
// Escapes every byte that is not printable ASCII, so that a request cannot forge a line. A result that would exceed
// `max_size` is truncated, and then ends with the number of omitted bytes.
std::string sanitize_event_text(std::string_view text, size_t max_size);

ArrayEvent make_change_event(const AuditedRequest& request);
// `status` is not a refusal.
// `summary` is the field of that name in a successful reply, if it has one.
std::string format_change_result(const Status& status, std::string_view summary = {});
ArrayEvent make_refusal_event(const AuditedRequest& request, const Status& reason);
// Writes a line to the node's log.
void log_event(const ArrayEvent& event);

}  // namespace vdarray
