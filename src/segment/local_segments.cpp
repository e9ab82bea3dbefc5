#include "segment/local_segments.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <map>

#include "io/retry.h"
#include "segment/strip_rebuild.h"

namespace vdarray {
namespace {

constexpr Duration kConnectTimeout = 100ms;
constexpr Duration kConnectCheckInterval = 2ms;
constexpr Duration kQueryTimeout = 500ms;
constexpr Duration kTransferTimeout = 5s;
constexpr Duration kHedgeSlack = 100ms;
constexpr Duration kOfferTimeout = 200ms;  // A slower drive gets no further offer until it has answered.
// Each attempt reads a strip from a local disk, so during an outage a thread makes only one in this time.
constexpr Duration kOutageAttemptInterval = 50ms;
constexpr size_t kMaxDirectUploadCount = 4;  // Each can hold a whole segment in memory.
// The strip then leaves memory, so that an object that always fails delays no other.
constexpr int kMaxDirectAttemptCount = 8;

}  // namespace

LocalSegments::LocalSegments(const Runtime& runtime, const Config& config, UploadProgress& progress)
    : runtime_(runtime),
      config_(config),
      progress_(progress),
      store_latencies_(runtime.executor, kMaxDriveCount),
      upload_latencies_(runtime.executor, kMaxDriveCount),
      outage_attempt_throttle_(kOutageAttemptInterval) {}

Task<> LocalSegments::connect_drives(const SegmentKeys& keys) {
    const size_t drive_count =
        std::max(config_.drives.size(), runtime_.directory != nullptr ? runtime_.directory->get_drive_count() : 0);
    const std::array link_sets{&store_links_, &query_links_, &read_links_};
    for (const StripKey& key : keys) {
        if (key.drive >= drive_count || store_links_[key.drive]) continue;
        for (DriveLinks* links : link_sets)
            (*links)[key.drive] = std::make_unique<DriveLink>(runtime_, config_, key.drive, TrafficClass::kBulk);
        connect_deadline_ = runtime_.executor.get_time() + kConnectTimeout;
    }
    const auto is_connecting = [&](const StripKey& key) {
        return std::ranges::any_of(link_sets, [&](const DriveLinks* links) {
            return (*links)[key.drive] && !(*links)[key.drive]->is_connected();
        });
    };
    while (runtime_.executor.get_time() < connect_deadline_ && std::ranges::any_of(keys, is_connecting))
        co_await sleep_for(kConnectCheckInterval);
}

template <typename Request>
Task<std::optional<Buffer>> LocalSegments::call_drive(DriveLink* link, Request request, Buffer attachment,
                                                      uint64_t transfer_size, Promise<bool> outcome) {
    if (link == nullptr || link->get_state() == DriveLink::State::kUnavailable) co_return std::nullopt;
    std::optional<Buffer> result;
    DriveCall call(*link, request, std::move(attachment), transfer_size, [&](std::optional<Buffer> reply) {
        result = std::move(reply);
        outcome.set_value(true);
    });
    co_await outcome.get_future();
    call.mark_overdue();
    co_return result;
}

template <typename Request>
Task<std::optional<Buffer>> LocalSegments::call_drive(DriveLink* link, Request request, Buffer attachment,
                                                      uint64_t transfer_size, Duration timeout) {
    const Promise<bool> outcome;
    Timer timer(runtime_.executor);
    timer.start(timeout, [outcome] { outcome.set_value(false); });
    co_return co_await call_drive(link, std::move(request), std::move(attachment), transfer_size, outcome);
}

Task<bool> LocalSegments::store_strips(const SegmentKeys& keys, const SegmentData::Strips& strips, bool may_be_stored) {
    co_await connect_drives(keys);
    DriveGroupDeadline deadline(runtime_.executor, store_latencies_, keys[0].drive, keys.size());
    std::vector<Task<bool>> writes;
    writes.reserve(keys.size());
    for (size_t index = 0; index < keys.size(); ++index)
        writes.push_back(store_strip(keys[index], strips[index], may_be_stored, deadline));
    const std::vector<bool> results = co_await await_all(std::move(writes));
    co_return std::cmp_greater_equal(std::ranges::count(results, true), keys[0].segment.get_data_strip_count());
}

Task<bool> LocalSegments::store_strip(StripKey key, Buffer strip, bool may_be_stored, DriveGroupDeadline& deadline) {
    const Promise<bool> query_outcome;
    const Promise<bool> store_outcome;
    deadline.add_outcome(query_outcome);
    deadline.add_outcome(store_outcome);
    bool is_stored = false;
    bool must_send = !may_be_stored;
    if (may_be_stored) {
        const QueryStrips query{{key}};
        const std::optional<Buffer> body =
            co_await call_drive(store_links_[key.drive].get(), query, {}, 0, query_outcome);
        is_stored = body && decode<QueryStrips::Reply>(*body).value_or(QueryStrips::Reply()).sizes ==
                                std::vector{static_cast<uint32_t>(strip.size())};
        must_send = body && !is_stored;
    } else if (store_links_[key.drive] && store_links_[key.drive]->get_state() == DriveLink::State::kSlow) {
        store_outcome.set_value(false);  // The drive gets its strip, but delays no flush.
    }
    if (must_send)
        is_stored =
            (co_await call_drive(store_links_[key.drive].get(), StoreStrip{key}, strip, strip.size(), store_outcome))
                .has_value();
    store_latencies_.record_latency(key.drive, deadline.get_elapsed_time());
    deadline.record_completion();
    co_return is_stored;
}

Task<> LocalSegments::send_offer(StripKey key, Buffer strip) {
    const SegmentKeys keys{key};
    co_await connect_drives(keys);
    if (store_links_[key.drive] && store_links_[key.drive]->has_recovered())
        co_await call_drive(store_links_[key.drive].get(), StoreStrip{key}, strip, strip.size(), kOfferTimeout);
}

Task<std::vector<LocalSegments::StripPresence>> LocalSegments::query_strips_on(const DriveLinks& links,
                                                                               std::vector<SegmentKeys> segments) {
    std::vector<StripPresence> presences(segments.size());
    std::map<size_t, std::pair<QueryStrips, std::vector<StripPresence*>>> queries;
    for (size_t index = 0; index < segments.size(); ++index) {
        if (!links[segments[index].front().drive] || !links[segments[index].back().drive] || index == 0)
            co_await connect_drives(segments[index]);
        for (const StripKey& key : segments[index]) {
            queries[key.drive].first.keys.push_back(key);
            queries[key.drive].second.push_back(&presences[index]);
        }
    }
    std::vector<Task<>> calls;
    for (const auto& [drive, query] : queries) {
        const auto add_reply = [&query](const std::optional<Buffer>& body) {
            if (!body) return;
            const Result<QueryStrips::Reply> reply = decode<QueryStrips::Reply>(*body);
            if (!reply.ok() || reply->sizes.size() != query.second.size()) return;
            for (size_t index = 0; index < reply->sizes.size(); ++index) {
                StripPresence& presence = *query.second[index];
                (reply->sizes[index] > 0 ? presence.stored_strips : presence.absent_strips)
                    .set(get_strip_index(query.first.keys[index]));
                // A power cut can truncate a strip.
                presence.strip_size = std::max(presence.strip_size, reply->sizes[index]);
            }
        };
        calls.push_back(forward_result(call_drive(links[drive].get(), query.first, {}, 0, kQueryTimeout), add_reply));
    }
    co_await await_all(std::move(calls));
    co_return presences;
}

Task<Result<Buffer>> LocalSegments::read_strip(StripKey key, uint32_t size) {
    std::optional<Buffer> strip =
        co_await call_drive(read_links_[key.drive].get(), ReadStrip{key, {{0, size}}}, {}, size, kTransferTimeout);
    if (!strip) co_return absl::UnavailableError("the drive did not deliver the strip");
    if (!is_valid_strip(*strip, key)) co_return absl::DataLossError("the local copy is absent or damaged");
    co_return *std::move(strip);
}

// A drive can answer queries and deliver no strip, so other drives are read too once a read takes twice as long as the
// completed ones.
Task<std::vector<IndexedStrip>> LocalSegments::read_siblings(std::deque<StripKey> keys, uint32_t size,
                                                             size_t needed_count, size_t& lost_count) {
    const Instant start_time = runtime_.executor.get_time();
    std::vector<IndexedStrip> siblings;
    size_t pending_count = 0;
    size_t late_count = 0;
    Condition read_finished;
    Timer hedge_timer(runtime_.executor);
    const auto finish_read = [&](const StripKey& key, Result<Buffer> strip) {
        late_count = std::min(late_count, --pending_count);
        lost_count += absl::IsDataLoss(strip.status());
        read_finished.notify_all();
        if (!strip.ok() || siblings.size() == needed_count) return;
        siblings.push_back({get_strip_index(key), *std::move(strip)});
        hedge_timer.start(runtime_.executor.get_time() - start_time + kHedgeSlack, [&] {
            late_count = pending_count;
            read_finished.notify_all();
        });
    };
    TaskScope reads(runtime_.executor);
    while (siblings.size() < needed_count && (pending_count > 0 || !keys.empty())) {
        if (keys.empty() || siblings.size() + pending_count - late_count >= needed_count) {
            co_await read_finished.wait();
            continue;
        }
        ++pending_count;
        reads.spawn(forward_result(read_strip(keys.front(), size), std::bind_front(finish_read, keys.front())));
        keys.pop_front();
    }
    co_return siblings;
}

Task<Result<Buffer>> LocalSegments::recover_strip(StripKey key) {
    const SegmentKeys keys = get_segment_keys(key);
    const StripPresence presence = (co_await query_strips(std::vector<SegmentKeys>(1, keys))).front();
    const size_t own_index = get_strip_index(key);
    size_t lost_count = presence.get_absent_count();
    if (presence.stored_strips[own_index]) {
        Result<Buffer> strip = co_await read_strip(key, presence.strip_size);
        if (strip.ok()) co_return strip;
        lost_count += absl::IsDataLoss(strip.status());
    }
    const size_t data_strip_count = key.segment.get_data_strip_count();
    std::deque<StripKey> stored_keys;
    for (size_t index = 0; index < keys.size(); ++index) {
        if (index != own_index && presence.stored_strips[index]) stored_keys.push_back(keys[index]);
    }
    std::vector<IndexedStrip> siblings =
        co_await read_siblings(std::move(stored_keys), presence.strip_size, data_strip_count, lost_count);
    if (siblings.size() == data_strip_count) co_return rebuild_strip(key, siblings);
    co_return make_error(lost_count > kParityStripCount ? StatusCode::kDataLoss : StatusCode::kUnavailable,
                         "only {} of the {} other strips that a rebuild needs are readable", siblings.size(),
                         data_strip_count);
}

Task<bool> LocalSegments::repair_segment(SegmentKeys keys) {
    // A strip that is still queued for its drive needs no repair.
    const StripPresence presence = (co_await query_strips_on(store_links_, std::vector<SegmentKeys>(1, keys))).front();
    bool is_stored = false;
    for (size_t index = 0; index < keys.size(); ++index) {
        if (!presence.absent_strips[index]) continue;
        const Result<Buffer> strip = co_await recover_strip(keys[index]);
        if (!strip.ok()) break;
        if (co_await call_drive(store_links_[keys[index].drive].get(), StoreStrip{keys[index]}, *strip, strip->size(),
                                kTransferTimeout))
            is_stored = true;
    }
    co_return is_stored;
}

Task<bool> LocalSegments::upload_segment(SegmentKeys keys, Duration timeout) {
    co_await connect_drives(keys);
    DriveGroupDeadline deadline(runtime_.executor, upload_latencies_, keys[0].drive, keys.size());
    const Promise<bool> outcome;
    std::vector<Task<>> uploads;
    uploads.reserve(keys.size());
    for (const StripKey& key : keys) uploads.push_back(upload_strip(key, deadline, timeout, outcome));
    TaskScope scope(runtime_.executor);
    scope.spawn(forward_result(await_all(std::move(uploads)), [outcome](auto /*units*/) { outcome.set_value(true); }));
    co_return co_await outcome.get_future();
}

Task<> LocalSegments::upload_strip(StripKey key, DriveGroupDeadline& deadline, Duration timeout,
                                   Promise<bool> segment_outcome) {
    const UploadProgress::Upload upload(progress_);
    const Promise<bool> drive_outcome;
    deadline.add_outcome(drive_outcome);
    co_await await_either(upload_from_drive(key, drive_outcome),
                          upload_from_controller(key, drive_outcome.get_future(), timeout, segment_outcome));
    upload.record_success();
    upload_latencies_.record_latency(key.drive, deadline.get_elapsed_time());
    deadline.record_completion();
}

Task<> LocalSegments::upload_from_drive(StripKey key, Promise<bool> outcome) {
    for (Backoff backoff(runtime_.random);; co_await progress_.wait_for_recovery(backoff.get_next_delay())) {
        while (progress_.is_stalled() && !outage_attempt_throttle_.try_acquire(runtime_.executor.get_time()))
            co_await progress_.wait_for_recovery(kOutageAttemptInterval);
        if (co_await call_drive(query_links_[key.drive].get(), UploadStrip{key}, {}, 0, Promise<bool>())) co_return;
        outcome.set_value(false);
    }
}

Task<> LocalSegments::upload_from_controller(StripKey key, Future<bool> drive_outcome, Duration timeout,
                                             Promise<bool> segment_outcome) {
    co_await drive_outcome;
    std::optional<Instant> deadline;
    for (Backoff backoff(runtime_.random, 100ms);; co_await backoff.wait()) {
        bool is_recovered = false;
        const Status status = co_await recover_and_upload_strip(key, is_recovered);
        if (status.ok()) co_return;
        const Instant now = runtime_.executor.get_time();
        if (warning_throttle_.try_acquire(now))
            spdlog::warn("retrying upload of object {}: {}", format_object_key(key), get_message(status));
        if (is_recovered) {
            deadline.reset();
        } else if (!deadline) {
            deadline = now + timeout;
        } else if (absl::IsDataLoss(status) || now >= *deadline) {
            segment_outcome.set_value(false);
        }
    }
}

Task<Status> LocalSegments::recover_and_upload_strip(StripKey key, bool& is_recovered) {
    while (direct_upload_count_ == kMaxDirectUploadCount) co_await direct_upload_finished_.wait();
    ++direct_upload_count_;
    const absl::Cleanup finish_upload = [this] {
        --direct_upload_count_;
        direct_upload_finished_.notify_all();
    };
    const Result<Buffer> strip = co_await recover_strip(key);
    CO_RETURN_IF_ERROR(strip.status());
    is_recovered = true;
    Backoff backoff(runtime_.random);
    for (int attempt_count = 1;; ++attempt_count) {
        const Status status = co_await runtime_.object_store.put_object(format_object_key(key), *strip);
        if (status.ok() || attempt_count == kMaxDirectAttemptCount) co_return status;
        co_await backoff.wait();
    }
}

}  // namespace vdarray
