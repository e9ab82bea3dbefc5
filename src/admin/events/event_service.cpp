#include "admin/events/event_service.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "admin/events/event_query.h"
#include "admin/events/event_text.h"
#include "common/unix_time.h"
#include "controller/control_plane/event_exchange.h"
#include "controller/control_plane/traffic_collector.h"

namespace vdarray {
namespace {

constexpr uint64_t kMaxPageEventCount = 10'000;

CatalogAccess make_catalog_access(ControllerNode& node) {
    return {[&node] { return node.get_cached_catalog(); },
            [&node](CatalogUpdate update) { return node.update_catalog(std::move(update)); }};
}

Result<EventQuery> parse_event_query(const ApiRequest& request, uint64_t time_ms) {
    RETURN_IF_ERROR(request.check_parameter_names({"count", "seconds", "kind", "user", "page"}));
    EventQuery query{.user = request.get_parameter("user")};
    std::optional<uint64_t> count;
    std::optional<uint64_t> seconds;
    RETURN_IF_ERROR(request.read_positive_parameter("count", kMaxPageEventCount, count));
    RETURN_IF_ERROR(request.read_positive_parameter("seconds", UINT64_MAX, seconds));
    RETURN_IF_ERROR(request.read_positive_parameter("page", UINT64_MAX, query.page));
    query.min_count = count.value_or(query.min_count);
    if (seconds) query.start_time_ms = time_ms - 1000 * std::min(*seconds, time_ms / 1000);
    const std::vector<std::string> kinds = absl::StrSplit(request.get_parameter("kind"), ',', absl::SkipEmpty());
    for (const std::string& kind : kinds) {
        const auto* name = std::ranges::find(kEventKindNames, kind);
        if (name == kEventKindNames.end()) {
            return make_error(StatusCode::kInvalidArgument, "unknown event kind {:?}; use {}", kind,
                              fmt::join(kEventKindNames, ", "));
        }
        query.kinds.insert(static_cast<EventKind>(name - kEventKindNames.begin()));
    }
    return query;
}

}  // namespace

EventService::EventService(const Config& config, ControllerIndex index, BlockingController& controller)
    : config_(config),
      controller_(controller),
      runtime_(controller.get_node().get_runtime()),
      refusal_count_(runtime_.metrics.get_counter("admin_denied_requests_total",
                                                  "Admin requests with a wrong token or an insufficient role.")),
      archive_(runtime_, make_catalog_access(controller.get_node())),
      recorder_(runtime_, index, make_catalog_access(controller.get_node()), archive_),
      detector_(index, recorder_),
      tasks_(runtime_.executor) {
    recorder_.record_event(
        {.kind = EventKind::kRecovery,
         .description = fmt::format("{} has started vdarray {}", config.controllers[index].name, VDARRAY_VERSION)});
    controller.get_node().get_event_exchange().set_event_source([this] { return recorder_.list_pending_events(); });
    controller.get_node().get_traffic().set_attachment_observer(
        std::bind_front(&AttachmentReporter::add_attachment, &attachments_));
    controller.get_node().get_traffic().set_refusal_observer([this](const HostRefusal& refusal) {
        const AuditedRequest request{.address = refusal.address, .description = refusal.description};
        tasks_.spawn(recorder_.record_refusal(make_refusal_event(request, absl::UnauthenticatedError(refusal.reason))));
    });
    tasks_.spawn(run_detection());
}

Task<> EventService::run_detection() {
    while (true) {
        co_await sleep_for(EventDetector::kPollInterval);
        const ArrayStatus status = co_await controller_.get_node().get_status();
        const uint64_t time_ms = runtime_.executor.get_unix_time_ms();
        detector_.add_status(status, time_ms);
        if (!status.catalog) continue;
        for (std::string& description : attachments_.take_descriptions(*status.catalog, time_ms))
            recorder_.record_event({.kind = EventKind::kAttachment, .description = std::move(description)});
    }
}

Result<Json> EventService::run_change(const AuditedRequest& request, bool is_recovery,
                                      const std::function<Result<Json>()>& make_change) {
    const ArrayEvent event = make_change_event(request);
    Result<ArrayEvent> change = controller_.call([&](auto&) { return recorder_.start_change(event, is_recovery); });
    if (!change.ok()) {
        record_refusal(request, change.status());
        return change.status();
    }
    Result<Json> result = make_change();
    if (is_refusal(result.status())) {
        record_refusal(request, result.status(), change->id);
    } else {
        change->result = format_change_result(result.status(),
                                              result.ok() && result->is_object() ? result->value("summary", "") : "");
        controller_.call([&](auto&) { return recorder_.finish_change(*change); });
    }
    return result;
}

void EventService::record_refusal(const AuditedRequest& request, const Status& reason) {
    record_refusal(request, reason, 0);
}

void EventService::record_refusal(const AuditedRequest& request, const Status& reason, uint64_t change_id) {
    if (absl::IsUnauthenticated(reason) || absl::IsPermissionDenied(reason)) refusal_count_.Increment();
    const ArrayEvent event = make_refusal_event(request, reason);
    controller_.call([&](auto&) { return recorder_.record_refusal(event, change_id); });
}

Json EventService::describe_event(const ArrayEvent& event, bool is_stored) const {
    const auto describe_text = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
    const bool is_unfinished = event.kind == EventKind::kChange && event.result.empty();
    return {{"id", fmt::format("{:016x}", event.id)},
            {"time", format_unix_time(event.time_ms)},
            {"kind", get_name(event.kind)},
            {"user", describe_text(event.user)},
            {"address", describe_text(event.address)},
            {"description", event.description},
            {"result", describe_text(is_unfinished ? "unknown: running or interrupted" : event.result)},
            {"count", event.count},
            {"last_time", format_unix_time(event.last_time_ms)},
            {"controller", config_.controllers[event.controller % kControllerCount].name},
            {"is_stored", is_stored}};
}

Result<Json> EventService::list_events(const ApiRequest& request) {
    const Result<EventQuery> query = parse_event_query(request, runtime_.executor.get_unix_time_ms());
    RETURN_IF_ERROR(query.status());
    // In this order, an event that the other controller stores meanwhile is in the catalog.
    std::vector<ArrayEvent> pending_events =
        controller_.call([](ControllerNode& node) { return node.get_event_exchange().fetch_peer_events(); });
    controller_.get_recent_catalog();
    std::set<uint64_t> pending_ids;
    const EventPage page = controller_.call([&](ControllerNode& node) {
        std::ranges::move(recorder_.list_pending_events(), std::back_inserter(pending_events));
        for (const ArrayEvent& event : pending_events) pending_ids.insert(event.id);
        return search_events(archive_, node.get_cached_catalog(), pending_events, *query);
    });
    Json events = Json::array();
    for (const ArrayEvent& event : page.events)
        events.push_back(describe_event(event, !pending_ids.contains(event.id)));
    return Json{{"events", std::move(events)},
                {"next_page", page.next_page ? Json(*page.next_page) : Json()},
                {"errors", page.errors}};
}

}  // namespace vdarray
