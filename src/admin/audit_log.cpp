#include "admin/audit_log.h"

#include <mutex>

#include "admin/events/event_text.h"
#include "admin/events/refusal_limiter.h"

namespace vdarray {
namespace {

class LocalAuditLog final : public AuditLog {
public:
    Result<Json> run_change(const AuditedRequest& request, bool /*is_recovery*/,
                            const std::function<Result<Json>()>& make_change) override {
        Result<Json> result = make_change();
        if (result.ok()) {
            ArrayEvent event = make_change_event(request);
            event.result = format_change_result(result.status());
            log_event(event);
        } else {
            record_refusal(request, result.status());
        }
        return result;
    }

    void record_refusal(const AuditedRequest& request, const Status& reason) override {
        ArrayEvent event = make_refusal_event(request, reason);
        event.time_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
        const std::scoped_lock lock(mutex_);
        event = refusals_.count_refusal(event);
        if (event.count == 1) log_event(event);
    }

private:
    std::mutex mutex_;
    RefusalLimiter refusals_;
};

}  // namespace

std::shared_ptr<AuditLog> make_local_audit_log() { return std::make_shared<LocalAuditLog>(); }

}  // namespace vdarray
