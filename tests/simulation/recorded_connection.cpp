#include "simulation/recorded_connection.h"

#include <spdlog/spdlog.h>

namespace vdarray {

constexpr std::array kOperationNames = {"read", "write", "zero"};

VolumeRecord::VolumeRecord(RunContext& run_context, StallMonitor& monitor, Volume catalog_entry)
    : context(run_context),
      stall_monitor(monitor),
      volume(std::move(catalog_entry)),
      history(context.simulation.get_scheduler(), volume.id, context.tunables.workload.is_compressible),
      fenced_history(context.simulation.get_scheduler(), ~uint64_t{volume.id}) {}

RecordedConnection::RecordedConnection(VolumeRecord& record, ControllerIndex controller,
                                       std::unique_ptr<BlockClient> client)
    : record_(record), controller_(controller), open_time_(record.context.get_time()), client_(std::move(client)) {}

Future<BlockResult> RecordedConnection::submit(BlockRequest request) {
    const bool is_write = request.operation != BlockOperation::kRead;
    History& history = is_write && fence_time_ ? record_.fenced_history : record_.history;
    const Submission submission{.id = history.begin_operation(request),
                                .operation = request.operation,
                                .start_time = record_.context.get_time(),
                                .is_fenced_write = is_write && fence_time_};
    spdlog::debug("{}: {} offset={} length={} on controller {}", describe(submission),
                  kOperationNames[static_cast<size_t>(request.operation)], request.offset, request.length, controller_);
    if (is_write && !fence_time_) unanswered_writes_.insert(submission.id);
    const Promise<BlockResult> promise;
    client_->submit(std::move(request), [this, submission, promise](BlockResult result) {
        record_result(submission, result);
        promise.set_value(std::move(result));
    });
    return promise.get_future();
}

void RecordedConnection::record_result(const Submission& submission, const BlockResult& result) {
    spdlog::debug("{}: {}", describe(submission), result.ok() ? "ok" : get_message(result.status()));
    if (!result.ok()) {
        // The volumes fit the array, so ENOSPC is an error too.
        if (absl::IsUnavailable(result.status()) || record_.is_being_deleted) return;
        record_.context.report_violation("I/O error",
                                         fmt::format("{}: {}", describe(submission), get_message(result.status())));
        return;
    }
    if (!submission.is_fenced_write) record_.history.complete_operation(submission.id, result->get_span());
    if (submission.operation == BlockOperation::kRead) {
        record_.last_read_start_time = std::max(record_.last_read_start_time, submission.start_time);
    } else {
        record_acknowledgment(submission);
    }
}

void RecordedConnection::record_acknowledgment(const Submission& submission) {
    unanswered_writes_.erase(submission.id);
    if (submission.operation == BlockOperation::kWrite) {
        record_.last_write_start_time = std::max(record_.last_write_start_time, submission.start_time);
    }
    record_.stall_monitor.check_acknowledgment(record_.volume.shard, submission.start_time);
    if (submission.is_fenced_write || are_acknowledgments_forbidden_) {
        record_.context.report_violation("fencing",
                                         fmt::format("controller {} acknowledged {}, although at {} ms {}", controller_,
                                                     describe(submission), *fence_time_ / 1ms, fence_reason_));
    }
}

std::string RecordedConnection::describe(const Submission& submission) const {
    return fmt::format("{} {}operation {}", record_.volume.name, submission.is_fenced_write ? "fenced " : "",
                       submission.id);
}

void RecordedConnection::mark_fenced(std::string_view reason) {
    if (fence_time_) return;
    fence_time_ = record_.context.get_time();
    fence_reason_ = reason;
}

void RecordedConnection::expire_writes() {
    for (const History::OperationId id : std::exchange(unanswered_writes_, {})) record_.history.expire_operation(id);
}

}  // namespace vdarray
