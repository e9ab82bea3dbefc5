#include "segment/segment_writer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "io/retry.h"

namespace vdarray {
namespace {

constexpr int kFailureCountForOutage = 3;  // Single failures are normal for an object store.
// In an outage, the other uploads wait in order. If all were retried, they would share the link when it ends, and no
// segment would be complete until nearly all are.
constexpr size_t kMaxOutageUploadCount = kWideSegmentWidth;
// A drive waits for a hung deletion until object_store.request_timeout, while its segments count as stored.
constexpr Duration kDeletionRepeatInterval = 3s;
constexpr int kMaxDeletionRepetitionCount = 4;
constexpr Duration kReconnectionCheckInterval = 2s;

// Returns once a drive that was bypassed has reconnected and stored `strip`. An owner without the bucket needs that to
// finish the flush after which it admits the drive, and so lets its peer acquire the shard.
Task<> delegate_after_reconnection(DriveLink& link, StripKey key, Buffer strip) {
    const Executor& executor = co_await GetExecutor{};
    while (true) {
        co_await sleep_for(kReconnectionCheckInterval);
        // The first requests to a drive that has just started can fail. Later ones would add to a bucket outage.
        const Instant deadline = link.get_reconnection_time() + 3 * kReconnectionCheckInterval;
        if (!link.has_recovered() || executor.get_time() > deadline) continue;
        const Promise<bool> outcome;
        DriveCall call(link, WriteStrip{key}, strip, strip.size(),
                       [outcome](std::optional<Buffer> reply) { outcome.set_value(reply.has_value()); });
        if (co_await outcome.get_future()) co_return;
    }
}

}  // namespace

SegmentWriter::SegmentWriter(const Runtime& runtime, const Config& config)
    : runtime_(runtime),
      peak_latencies_(runtime.executor, kMaxDriveCount),
      upload_progress_(runtime.executor),
      local_segments_(runtime, config, upload_progress_),
      written_bytes_(
          runtime.metrics.get_counter("segment_written_bytes_total", "Bytes of strips written, with parity")),
      direct_upload_count_(runtime.metrics.get_counter("segment_direct_uploads_total",
                                                       "Strips that the controller uploaded in place of their drive")),
      retry_count_(runtime.metrics.get_counter("segment_object_retries_total",
                                               "Failed uploads and deletions that the controller retried")) {}

SegmentData::Strips SegmentWriter::finish_strips(const SegmentKeys& keys, SegmentData data) {
    SegmentData::Strips strips = std::move(data).finish_strips(keys);
    written_bytes_.Increment(strips[0].size() * strips.size());
    return strips;
}

Task<> SegmentWriter::write_segment(SegmentKeys keys, SegmentData data) {
    co_await write_strips(keys, finish_strips(keys, std::move(data)));
}

Task<bool> SegmentWriter::write_or_store_segment(SegmentKeys keys, SegmentData data) {
    const SegmentData::Strips strips = finish_strips(keys, std::move(data));
    if (upload_progress_.is_stalled() && co_await local_segments_.store_strips(keys, strips, /*may_be_stored=*/false))
        co_return false;
    bool is_uploaded = false;
    co_await await_either(forward_result(write_strips(keys, strips), [&](Unit) { is_uploaded = true; }),
                          store_strips_after_stall(keys, strips));
    co_return is_uploaded;
}

Task<> SegmentWriter::store_strips_after_stall(const SegmentKeys& keys, const SegmentData::Strips& strips) {
    for (Backoff backoff(runtime_.random, 100ms);; co_await backoff.wait()) {
        co_await upload_progress_.wait_until_stalled();
        if (co_await local_segments_.store_strips(keys, strips, /*may_be_stored=*/true)) co_return;
    }
}

Task<> SegmentWriter::write_strips(SegmentKeys keys, SegmentData::Strips strips) {
    DriveGroupDeadline deadline(runtime_.executor, peak_latencies_, keys[0].drive, keys.size());
    std::vector<Task<>> writes;
    writes.reserve(keys.size());
    for (size_t index = 0; index < keys.size(); ++index) {
        writes.push_back(write_strip(keys[index], std::move(strips[index]), deadline));
    }
    co_await await_all(std::move(writes));
}

Task<> SegmentWriter::write_strip(StripKey key, Buffer strip, DriveGroupDeadline& deadline) {
    const UploadProgress::Upload upload(upload_progress_);
    if (!co_await delegate_request(key.drive, WriteStrip{key}, strip, deadline)) {
        direct_upload_count_.Increment();
        // The drive may be late only because of the bucket, which its refill would need.
        local_segments_.offer_strip(key, strip);
        if (is_rule_enabled(Rule::kUploadAllStripsBeforeRoot))
            co_await await_either(change_object(key, strip, nullptr),
                                  delegate_after_reconnection(*links_[key.drive], key, strip));
    }
    upload.record_success();
    deadline.record_completion();
}

Task<> SegmentWriter::delete_drive_group_strips(std::vector<StripKey> keys, Deletion& deletion) {
    ASSERT_INVARIANT(!keys.empty() && keys.size() <= SegmentStorage::kDeletionBatchSize * kDriveGroupSize,
                     "strip_count={}", keys.size());
    std::array<DeleteStrips, kDriveGroupSize> requests;
    for (const StripKey& key : keys) requests[key.drive % kDriveGroupSize].keys.push_back(key);
    DriveGroupDeadline deadline(runtime_.executor, peak_latencies_, keys[0].drive, kDriveGroupSize);
    std::vector<Task<>> deletions;
    deletions.reserve(kDriveGroupSize);
    for (DeleteStrips& request : requests) deletions.push_back(delete_strips(std::move(request), deadline, deletion));
    co_await await_all(std::move(deletions));
}

Task<> SegmentWriter::delete_strips(DeleteStrips request, DriveGroupDeadline& deadline, Deletion& deletion) {
    const size_t drive = request.keys.front().drive;
    const Promise<bool> outcome;
    {
        TaskScope attempts(runtime_.executor);
        attempts.spawn(forward_result(delegate_request(drive, request, {}, deadline),
                                      [outcome](bool is_deleted) { outcome.set_value(is_deleted); }));
        attempts.spawn(repeat_deletion(request, deletion, outcome));
        if (co_await outcome.get_future()) co_return deadline.record_completion();
    }
    std::vector<Task<>> deletions;
    deletions.reserve(request.keys.size());
    for (const StripKey& key : request.keys) deletions.push_back(change_object(key, {}, &deletion));
    co_await await_all(std::move(deletions));
    deadline.record_completion();
}

// The drive cannot repeat its own requests, because it does not know Runtime::get_bucket_generation().
Task<> SegmentWriter::repeat_deletion(const DeleteStrips& request, const Deletion& deletion, Promise<bool> outcome) {
    const Instant start_time = runtime_.executor.get_time();
    for (int count = 1; count <= kMaxDeletionRepetitionCount; ++count) {
        co_await sleep_for(
            std::max<Duration>(0ns, start_time + count * kDeletionRepeatInterval - runtime_.executor.get_time()));
        if (deletion.bucket_generation != runtime_.get_bucket_generation()) break;
        std::vector<Future<Status>> requests;
        requests.reserve(request.keys.size());
        for (const StripKey& key : request.keys)
            requests.push_back(runtime_.object_store.delete_object(format_object_key(key)));
        const auto statuses = co_await await_with_timeout(await_all(std::move(requests)), kDeletionRepeatInterval);
        if (statuses && std::ranges::all_of(*statuses, &Status::ok)) co_return outcome.set_value(true);
    }
}

template <typename Request>
Task<bool> SegmentWriter::delegate_request(size_t drive, Request request, Buffer attachment,
                                           DriveGroupDeadline& deadline) {
    DriveLink& link = *links_[drive];
    if (!link.has_recovered()) co_return false;
    const Promise<bool> outcome;
    deadline.add_outcome(outcome);
    DriveCall call(link, request, attachment, attachment.size(),
                   [&](std::optional<Buffer> reply) { outcome.set_value(reply.has_value()); });
    const bool is_successful = co_await outcome.get_future();
    call.mark_overdue();
    peak_latencies_.record_latency(drive, deadline.get_elapsed_time());
    co_return is_successful;
}

Task<> SegmentWriter::change_object(StripKey key, Buffer strip, Deletion* deletion) {
    const std::string name = format_object_key(key);
    ObjectStore& object_store = runtime_.object_store;
    int failure_count = 0;
    bool is_denied = false;
    bool is_outage_upload = false;
    const absl::Cleanup finish_outage_upload = [&] {
        if (!is_outage_upload) return;
        --outage_upload_count_;
        outage_upload_finished_.notify_all();
    };
    for (Backoff backoff(runtime_.random);; co_await outage_ended_.wait_for(backoff.get_next_delay())) {
        if (deletion != nullptr && (is_denied || failure_count == deletion->max_attempt_count ||
                                    deletion->bucket_generation != runtime_.get_bucket_generation())) {
            deletion->remaining_segments.insert(key.segment);
            co_return;
        }
        // Deletions never wait for uploads, which in a full bucket wait for them.
        if (failure_count == kFailureCountForOutage && !strip.empty()) {
            while (outage_upload_count_ == kMaxOutageUploadCount) co_await outage_upload_finished_.wait();
            ++outage_upload_count_;
            is_outage_upload = true;
        }
        const Status status =
            strip.empty() ? co_await object_store.delete_object(name) : co_await object_store.put_object(name, strip);
        if (status.ok() && failure_count >= kFailureCountForOutage) outage_ended_.notify_all();
        if (status.ok()) co_return;
        retry_count_.Increment();
        is_denied = deletion != nullptr && absl::IsPermissionDenied(status);
        if ((++failure_count >= kFailureCountForOutage || is_denied) &&
            warning_throttle_.try_acquire(runtime_.executor.get_time())) {
            spdlog::warn("retrying {} of object {}: {}", strip.empty() ? "deletion" : "upload", name,
                         get_message(status));
        }
    }
}

}  // namespace vdarray
