// The event and audit log of one controller, as the threads of the admin port use it.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/events/attachment_reporter.h"
#include "admin/events/event_detector.h"
#include "admin/http_server.h"

namespace vdarray {

// Constructed before the control thread runs, and never destroyed while it does.
class EventService final : public AuditLog {
public:
    EventService(const Config& config, ControllerIndex index, BlockingController& controller);

    Result<Json> run_change(const AuditedRequest& request, bool is_recovery,
                            const std::function<Result<Json>()>& make_change) override;
    void record_refusal(const AuditedRequest& request, const Status& reason) override;

    // GET /v1/events
    Result<Json> list_events(const ApiRequest& request);

private:
    Task<> run_detection();
    void record_refusal(const AuditedRequest& request, const Status& reason, uint64_t change_id);
    Json describe_event(const ArrayEvent& event, bool is_stored) const;

    const Config& config_;
    BlockingController& controller_;
    const Runtime& runtime_;
    prometheus::Counter& refusal_count_;
    EventArchive archive_;
    EventRecorder recorder_;
    EventDetector detector_;
    AttachmentReporter attachments_;
    TaskScope tasks_;
};

}  // namespace vdarray
