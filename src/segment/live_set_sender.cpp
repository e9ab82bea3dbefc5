#include "segment/live_set_sender.h"

#include "segment/local_segments.h"

namespace vdarray {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kReplyTimeout = 2s;

}  // namespace

void LiveSetSender::update_set(std::span<const LiveSetChange> changes, SegmentId segment_floor, bool is_partial) {
    is_partial_ = is_partial;
    for (const auto& [segment, strip_size] : changes) {
        if (strip_size == 0) {
            segments_.erase(segment);
        } else {
            segments_[segment] = strip_size;
        }
        for (const StripKey& key : options_.shard.get_strip_keys(segment)) {
            if (key.drive >= streams_.size() || !streams_[key.drive].is_open) continue;
            streams_[key.drive].unsent_changes[segment] = strip_size;
        }
    }
    if (std::exchange(segment_floor_, segment_floor) != segment_floor || !changes.empty()) changed_.notify_all();
    while (streams_.size() < options_.storage.get_write_links().size()) {
        streams_.emplace_back();
        tasks_.spawn(run_stream(streams_.size() - 1));
    }
}

Task<> LiveSetSender::run_stream(size_t drive) {
    Stream& stream = streams_[drive];
    while (true) {
        const bool was_open = stream.is_open;
        std::optional<UpdateLiveSet::Reply> reply = co_await send_changes(drive);
        if (reply && (!stream.reply || stream.reply->audit_number != reply->audit_number)) ++disturbance_count_;
        if (reply) report_siblings(drive, *reply);
        if (reply && !reply->unrefilled_segments.empty() && repairs_.get_task_count() == 0)
            repairs_.spawn(repair_segments(reply->unrefilled_segments));
        stream.reply = std::move(reply);
        if (stream.reply) {
            if (stream.unsent_changes.empty()) co_await changed_.wait_for(kReportInterval);
            continue;
        }
        stream = {.id = stream.id + 1};
        if (!was_open) co_await sleep_for(kRetryInterval);
    }
}

// A rebuild fails for lack of valid objects, whose drives may not know of the damage.
void LiveSetSender::report_siblings(size_t drive, const UpdateLiveSet::Reply& reply) {
    const std::optional<UpdateLiveSet::Reply>& previous = streams_[drive].reply;
    for (const SegmentId& segment : reply.lost_segments) {
        if (previous && std::ranges::binary_search(previous->lost_segments, segment)) continue;
        for (const StripKey& key : options_.shard.get_strip_keys(segment)) {
            if (key.drive != drive && key.drive < streams_.size()) get_link(key.drive).report_strip(key);
        }
    }
}

// Drives have no connections to each other, and refill only from the bucket.
Task<> LiveSetSender::repair_segments(std::vector<SegmentId> segments) {
    constexpr int kMaxFailureCount = 4;
    for (int failure_count = 0; const SegmentId& segment : segments) {
        if (!segments_.contains(segment)) continue;
        if (!co_await options_.storage.get_local_segments().repair_segment(options_.shard.get_strip_keys(segment)) &&
            ++failure_count == kMaxFailureCount)
            co_return;
    }
}

std::vector<LiveSetChange> LiveSetSender::take_changes(size_t drive) {
    Stream& stream = streams_[drive];
    std::vector<LiveSetChange> changes;
    for (const auto& [segment, strip_size] : stream.is_open ? stream.unsent_changes : segments_) {
        if (options_.shard.has_strip_on_drive(segment, drive)) changes.push_back({segment, strip_size});
    }
    stream.is_open = true;
    stream.unsent_changes.clear();
    return changes;
}

Task<std::optional<UpdateLiveSet::Reply>> LiveSetSender::send_changes(size_t drive) {
    if (get_link(drive).get_state() == DriveLink::State::kUnavailable) co_return std::nullopt;
    Stream& stream = streams_[drive];
    const std::vector<LiveSetChange> changes = take_changes(drive);
    const SegmentId segment_floor = segment_floor_;
    UpdateLiveSet request{.array_id = options_.shard.array_id,
                          .lineage = options_.shard.lineage,
                          .shard_count = options_.shard_count,
                          .shard = options_.shard.shard,
                          .epoch = options_.epoch,
                          .stream_id = stream.id,
                          .is_partial = is_partial_};
    for (std::span remaining(changes);;) {
        const std::span page = remaining.first(std::min(remaining.size(), UpdateLiveSet::kMaxChangeCount));
        remaining = remaining.subspan(page.size());
        request.message_index = stream.next_message_index++;
        request.changes.assign(page.begin(), page.end());
        if (remaining.empty()) request.segment_floor = segment_floor;
        std::optional<UpdateLiveSet::Reply> reply = co_await call_drive(drive, request);
        if (!reply || remaining.empty()) co_return reply;
    }
}

Task<std::optional<UpdateLiveSet::Reply>> LiveSetSender::call_drive(size_t drive, const UpdateLiveSet& request) {
    DriveLink& link = get_link(drive);
    if (link.get_state() == DriveLink::State::kUnavailable) co_return std::nullopt;
    const Promise<std::optional<Buffer>> outcome;
    DriveCall call(link, request, {}, 0, [&](std::optional<Buffer> body) { outcome.set_value(std::move(body)); });
    Timer timer(options_.executor);
    timer.start(kReplyTimeout, [&] { call.mark_overdue(); });
    const std::optional<Buffer> body = co_await outcome.get_future();
    if (!body) co_return std::nullopt;
    Result<UpdateLiveSet::Reply> reply = decode<UpdateLiveSet::Reply>(*body);
    co_return reply.ok() ? std::optional(*std::move(reply)) : std::nullopt;
}

LiveSetReport LiveSetSender::get_report() const {
    LiveSetReport report;
    std::map<SegmentId, size_t> lost_counts;
    std::map<size_t, size_t> silent_counts;  // By drive group.
    for (size_t drive = 0; drive < streams_.size(); ++drive) {
        const std::optional<UpdateLiveSet::Reply>& reply = streams_[drive].reply;
        if (!reply) {
            report.unsynchronized_drives.push_back(drive);
            ++silent_counts[drive / kDriveGroupSize];
            continue;
        }
        report.has_missing_copies |= reply->has_missing_copies;
        const bool is_truncated = reply->lost_segments.size() >= UpdateLiveSet::Reply::kMaxLostSegmentCount;
        report.is_truncated |= is_truncated;
        for (const SegmentId& segment : reply->lost_segments) {
            report.lost_strip_count += is_truncated || segments_.contains(segment);
            if (segments_.contains(segment)) ++lost_counts[segment];
        }
    }
    // A lost strip shows that the segment's objects do not suffice, so the strips of silent drives count as
    // unavailable.
    for (const auto& [segment, lost_count] : lost_counts) {
        report.incomplete_segments.push_back(segment);
        size_t unavailable_count = lost_count;
        for (const size_t drive_group : options_.shard.get_drive_groups(segment))
            unavailable_count += silent_counts[drive_group];
        if (unavailable_count > kParityStripCount) report.unreadable_segments.insert(segment);
    }
    return report;
}

}  // namespace vdarray
