#include "admin/events/event_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace vdarray {
namespace {

constexpr size_t kMaxChangeSize = 8 * kKiB;
constexpr size_t kMaxRefusedRequestSize = 160;
constexpr size_t kMaxResultSize = 200;

// Omits the advice, which follows the first semicolon.
std::string format_result(std::string_view outcome, const Status& error) {
    const std::string_view message = get_message(error);
    return sanitize_event_text(fmt::format("{}: {}", outcome, message.substr(0, message.find("; "))), kMaxResultSize);
}

}  // namespace

std::string_view get_name(EventKind kind) {
    const auto index = static_cast<size_t>(kind);
    return index < kEventKindNames.size() ? kEventKindNames[index] : "unknown";
}

std::string sanitize_event_text(std::string_view text, size_t max_size) {
    std::string result;
    for (; !text.empty() && result.size() < max_size; text.remove_prefix(1)) {
        if (absl::ascii_isprint(text.front())) {
            result += text.front();
        } else {
            result += fmt::format("\\x{:02x}", static_cast<uint8_t>(text.front()));
        }
    }
    return text.empty() ? result : fmt::format("{}... ({} more bytes)", result, text.size());
}

ArrayEvent make_change_event(const AuditedRequest& request) {
    return {.user = request.user,
            .address = request.address,
            .description = sanitize_event_text(request.description, kMaxChangeSize)};
}

std::string format_change_result(const Status& status, std::string_view summary) {
    if (!status.ok()) return format_result("unknown", status);
    return summary.empty() ? "ok" : sanitize_event_text(fmt::format("ok: {}", summary), kMaxResultSize);
}

ArrayEvent make_refusal_event(const AuditedRequest& request, const Status& reason) {
    return {.kind = EventKind::kRefusal,
            .user = request.user,
            .address = request.address,
            .description = sanitize_event_text(request.description, kMaxRefusedRequestSize),
            .result = format_result("refused", reason)};
}

void log_event(const ArrayEvent& event) {
    if (event.address.empty()) return spdlog::info("event: {}", event.description);
    spdlog::info("audit: {} from {}: {}: {}", event.user.empty() ? "unauthenticated" : event.user, event.address,
                 event.description, event.result.empty() ? "started" : event.result);
}

}  // namespace vdarray
