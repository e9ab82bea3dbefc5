#include "bucket/access_monitor.h"

#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "common/throttle.h"
#include "format/object_keys.h"
#include "io/retry.h"
#include "io/throttling.h"

namespace vdarray {
namespace {

constexpr Duration kProbeTimeout = 1300ms;
// Applies while other requests succeed, because a probe can wait behind them on a saturated link.
constexpr Duration kLoadedProbeTimeout = 4s;
// Applies while the bucket throttles a probe and serves other requests. A rate limit can reject 9 attempts in 10.
constexpr Duration kThrottledProbeTimeout = 20s;
// Several attempts fit in kProbeTimeout, so a single slow or failed request is no failure.
constexpr Duration kProbeRetryInterval = 400ms;
constexpr size_t kProbePayloadSize = 16 * kKiB;  // Above a jumbo frame.
constexpr uint64_t kChangesPerKeySuffix = 512;
constexpr int kMinStreakFailureCount = 3;
constexpr Duration kStreakLifetime = 3s;  // Above the longest delay of a Backoff.

bool is_failure(const Status& status) {
    return !status.ok() && !absl::IsNotFound(status) && !absl::IsOutOfRange(status);
}

}  // namespace

class AccessMonitor::ObservedStore final : public ObjectStore {
public:
    ObservedStore(AccessMonitor& monitor, const Runtime& runtime)
        : monitor_(monitor), store_(runtime.object_store), requests_(runtime.executor) {}

    Future<Status> put_object(std::string key, Buffer data) override {
        const bool is_small_upload = data.size() < kProbePayloadSize;
        return start_request(
            ObjectOperation::kPut, key, [&] { return store_.put_object(key, std::move(data)); }, is_small_upload);
    }
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override {
        return start_request(ObjectOperation::kGet, key, [&] { return store_.get_object(key, range); });
    }
    Future<Status> delete_object(std::string key) override {
        return start_request(ObjectOperation::kDelete, key, [&] { return store_.delete_object(key); });
    }
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override {
        return start_request(ObjectOperation::kList, prefix, [&] { return store_.list_objects(prefix, start_after); });
    }

private:
    // These limit the messages to the monitor's thread.
    struct Throttles {
        Throttle starts{kTickInterval};
        Throttle successes{kTickInterval};
    };

    bool is_on_monitor_thread() const { return &requests_.get_executor() == &monitor_.runtime_.executor; }

    template <typename Function, typename Value = AwaitedValue<std::invoke_result_t<Function>>>
    Future<Value> start_request(ObjectOperation operation, std::string_view key, Function send_request,
                                bool is_small_upload = false) {
        const Promise<Value> result;
        if (const Status error = is_on_monitor_thread() ? monitor_.get_fail_fast_error(operation) : Status();
            !error.ok()) {
            result.set_value(error);
        } else {
            requests_.spawn(observe_request({operation, std::string(get_key_directory(key))}, send_request(), result,
                                            is_small_upload));
        }
        return result.get_future();
    }

    template <typename Value>
    Task<> observe_request(RequestClass request_class, Future<Value> response, Promise<Value> result,
                           bool is_small_upload) {
        Executor& executor = requests_.get_executor();
        const Instant start_time = executor.get_time();
        Throttles& throttles = throttles_[request_class];
        if (throttles.starts.try_acquire(start_time)) {
            monitor_.runtime_.executor.post(
                [&monitor = monitor_, operation = request_class.first] { monitor.record_start(operation); });
        }
        TaskScope watchers(executor);
        if (is_on_monitor_thread()) watchers.spawn(fail_with_probe(request_class.first, result));
        Value value = co_await response;
        const Status status = extract_status(value);
        if (is_failure(status)) throttles.successes = Throttle(kTickInterval);
        if (is_failure(status) || throttles.successes.try_acquire(executor.get_time())) {
            monitor_.runtime_.executor.post([&monitor = monitor_, request_class, status, is_small_upload,
                                             latency = executor.get_time() - start_time] {
                monitor.record_result(request_class, status, latency, is_small_upload);
            });
        }
        result.set_value(std::move(value));
    }

    template <typename Value>
    Task<> fail_with_probe(ObjectOperation operation, Promise<Value> result) {
        while (monitor_.get_fail_fast_error(operation).ok()) co_await monitor_.ticked_.wait();
        result.set_value(monitor_.get_fail_fast_error(operation));
    }

    AccessMonitor& monitor_;
    ObjectStore& store_;
    std::map<RequestClass, Throttles> throttles_;
    TaskScope requests_;
};

AccessMonitor::AccessMonitor(const Runtime& runtime, size_t node_index, Duration idle_probe_interval)
    : runtime_(runtime), node_index_(node_index), idle_probe_interval_(idle_probe_interval), tasks_(runtime.executor) {
    for (const char* directory : {"probes", "strips", "roots", "holds"})
        setting_gauges_.emplace_back(runtime.metrics, directory);
    tasks_.spawn(run_ticks());
}

AccessMonitor::~AccessMonitor() = default;

Runtime AccessMonitor::observe_requests(const Runtime& runtime) {
    return runtime.replace_object_store(*stores_.emplace_back(std::make_unique<ObservedStore>(*this, runtime)));
}

Task<> AccessMonitor::run_ticks() {
    while (true) {
        co_await sleep_for(kTickInterval);
        tick_time_ += kTickInterval;
        for (const ObjectOperation operation : kObjectOperations) {
            Probe& probe = get_probe(operation);
            probe.is_failing |= is_overdue(probe);
            // Each unanswered probe occupies a connection, so in an outage only the first kind continues.
            const bool is_suspended = operation != ObjectOperation::kGet && get_probe(ObjectOperation::kGet).is_failing;
            if (array_id_ != 0 && !is_suspended && tick_time_ >= probe.next_attempt_time)
                tasks_.spawn(attempt_probe(operation));
        }
        std::erase_if(streaks_, [this](const auto& entry) { return tick_time_ > entry.second.expiry_time; });
        update_status();
        if (is_fail_fast_enabled_) ticked_.notify_all();
    }
}

bool AccessMonitor::is_overdue(const Probe& probe) const {
    if (!probe.pending_since || tick_time_ - *probe.pending_since < kProbeTimeout) return false;
    const auto is_recent = [this](std::optional<Duration> time) { return time && tick_time_ - *time < kProbeTimeout; };
    const bool has_recent_request = std::ranges::any_of(probes_, is_recent, &Probe::request_success_time);
    // A bucket that throttles some requests and serves others is accessible, and no other node would do better.
    const bool is_contended = is_throttled(probe.error) && (has_recent_request || is_recent(probe_success_time_));
    if (!is_contended && (!probe.error.ok() || !has_recent_request)) return true;
    const Duration timeout = is_contended ? kThrottledProbeTimeout : kLoadedProbeTimeout;
    return tick_time_ - *probe.pending_since >= timeout && !is_recent(probe.conclusive_success_time);
}

Task<> AccessMonitor::attempt_probe(ObjectOperation operation) {
    Probe& probe = get_probe(operation);
    const Duration start_time = tick_time_;
    probe.pending_since = probe.pending_since.value_or(start_time);
    probe.next_attempt_time = start_time + (probe.is_failing ? kProbeInterval : kProbeRetryInterval);
    // An empty or small PUT passes a path that drops large packets, so it says nothing about uploads that are waiting.
    const bool has_payload = operation == ObjectOperation::kPut && probe.request_start_time &&
                             start_time - *probe.request_start_time >= kProbeRetryInterval;
    const Status status =
        is_rule_enabled(Rule::kProbeBucketAccess) ? co_await send_probe(operation, has_payload) : Status();
    if (!is_failure(status)) {
        probe_success_time_ = tick_time_;
        if (has_payload || operation != ObjectOperation::kPut) probe.request_start_time.reset();
        const bool is_idle = operation != ObjectOperation::kGet && !probe.request_start_time;
        const Duration interval = is_idle ? idle_probe_interval_ : kProbeInterval;
        probe = {.next_attempt_time = tick_time_ + interval,
                 .request_success_time = probe.request_success_time,
                 .conclusive_success_time = probe.conclusive_success_time,
                 .request_start_time = probe.request_start_time,
                 .has_succeeded = true};
        co_return;
    }
    ++status_.error_count;
    if (!probe.pending_since || start_time < *probe.pending_since) co_return;  // A later attempt has succeeded.
    probe.error = status;
    if (!probe.is_failing) probe.next_attempt_time = tick_time_;
}

// The deleted key never exists, so that a tool that copies the bucket seldom sees a listed object disappear.
Task<Status> AccessMonitor::send_probe(ObjectOperation operation, bool has_payload) {
    ObjectStore& store = runtime_.object_store;
    if (operation == ObjectOperation::kPut || operation == ObjectOperation::kDelete) count_key_change();
    const std::string directory = get_probe(operation).denied_directory;
    const std::string prefix = directory.empty() ? get_probe_key(array_id_, node_index_)
                                                 : fmt::format("{}probe-{:04x}", directory, node_index_);
    const std::string key = prefix + key_suffix_;
    if (has_payload && directory.empty())
        co_return co_await store.put_object(prefix + "-payload" + key_suffix_,
                                            Buffer::allocate_zeroed(kProbePayloadSize));
    if (operation == ObjectOperation::kPut) {
        CO_RETURN_IF_ERROR(co_await store.put_object(key, {}));
        if (!directory.empty()) (co_await store.delete_object(key)).IgnoreError();
        co_return Status();
    }
    if (operation == ObjectOperation::kDelete) co_return co_await store.delete_object(prefix + "-absent" + key_suffix_);
    if (operation == ObjectOperation::kGet) co_return (co_await store.get_object(key, std::nullopt)).status();
    const Result<ObjectListing> listing = co_await store.list_objects(prefix, "");
    if (listing.ok() && directory.empty()) delete_outdated_probes(*listing);
    co_return listing.status();
}

// A versioned bucket can limit the versions of a key, and each PUT or DELETE adds one.
void AccessMonitor::count_key_change() {
    if (key_change_count_++ % kChangesPerKeySuffix == 0)
        key_suffix_ = fmt::format("-{:x}", runtime_.executor.get_unix_time_ms());
}

// Those of earlier processes wait for this one's second suffix. The next listing repeats a failed deletion.
void AccessMonitor::delete_outdated_probes(const ObjectListing& listing) {
    if (key_change_count_ <= kChangesPerKeySuffix) return;
    const std::string prefix = get_probe_key(array_id_, node_index_);
    for (const FileEntry& object : listing.objects) {
        absl::string_view suffix = absl::string_view(object.name).substr(prefix.size());
        absl::ConsumePrefix(&suffix, "-payload");
        const bool is_probe = suffix.empty() || suffix.find_last_not_of("0123456789abcdef") == 0;
        if (is_probe && suffix != key_suffix_) std::ignore = runtime_.object_store.delete_object(object.name);
    }
}

void AccessMonitor::record_start(ObjectOperation operation) {
    Probe& probe = get_probe(operation);
    probe.next_attempt_time = std::min(probe.next_attempt_time, tick_time_ + kProbeInterval);
    probe.request_start_time = probe.request_start_time.value_or(tick_time_);
}

void AccessMonitor::record_result(const RequestClass& request_class, const Status& status, Duration latency,
                                  bool is_small_upload) {
    if (!is_failure(status)) {
        Probe& probe = get_probe(request_class.first);
        probe.request_success_time = tick_time_;
        if (!is_small_upload) {
            probe.conclusive_success_time = tick_time_;
            probe.request_start_time.reset();
        }
        streaks_.erase(request_class);
        return;
    }
    ++status_.error_count;
    // Throttling depends on the bucket's load, not on this node. The probes detect it if nothing is served.
    if (is_throttled(status) || tick_time_ - latency <= last_probe_failure_time_) return;
    FailureStreak& streak = streaks_.try_emplace(request_class, FailureStreak{tick_time_ - latency}).first->second;
    streak.length = tick_time_ - streak.start_time;
    streak.expiry_time = tick_time_ + latency + kStreakLifetime;
    streak.error = status;
    ++streak.failure_count;
    // A node that has handed over its work makes no more such requests, so only a probe can show that the denial ended.
    const std::string directory = request_class.second + '/';
    if (streak.failure_count >= kMinStreakFailureCount && absl::IsPermissionDenied(status) &&
        (directory == get_roots_prefix(array_id_) || directory == get_strips_prefix(array_id_))) {
        get_probe(request_class.first).denied_directory = directory;
    }
}

Status AccessMonitor::get_fail_fast_error(ObjectOperation operation) {
    if (!is_fail_fast_enabled_) return {};
    for (const ObjectOperation probed : {operation, ObjectOperation::kGet}) {
        if (get_probe(probed).is_failing) return absl::UnavailableError(describe_probe_failure(probed));
    }
    return {};
}

std::string AccessMonitor::describe_probe_failure(ObjectOperation operation) {
    const Status& error = get_probe(operation).error;
    if (!error.ok()) return std::string(get_message(error));
    return fmt::format("{} requests get no response", get_name(operation));
}

void AccessMonitor::update_status() {
    const std::string previous_error = std::exchange(status_.error, "");
    const BucketAccess previous_access = std::exchange(status_.access, BucketAccess::kFull);
    const auto limit_access = [this](BucketAccess access, std::string_view error) {
        if (access < status_.access || status_.error.empty()) status_.error = error;
        status_.access = std::min(status_.access, access);
    };
    for (const ObjectOperation operation : kObjectOperations) {
        const Probe& probe = get_probe(operation);
        const bool is_essential = operation == ObjectOperation::kGet || operation == ObjectOperation::kPut;
        if (!probe.has_succeeded) limit_access(BucketAccess::kUntested, "");
        if (probe.is_failing)
            limit_access(is_essential ? BucketAccess::kLost : BucketAccess::kPartial,
                         describe_probe_failure(operation));
    }
    // A failing probe accounts for the streaks, which would otherwise outlast the fault.
    if (status_.access <= BucketAccess::kPartial) {
        streaks_.clear();
        last_probe_failure_time_ = tick_time_;
    }
    for (const auto& [request_class, streak] : streaks_) {
        if (streak.failure_count < kMinStreakFailureCount || streak.length < kProbeTimeout) continue;
        // An archived object is as unreadable for any other node.
        const bool is_object_fault =
            request_class.first == ObjectOperation::kGet && absl::IsFailedPrecondition(streak.error);
        limit_access(is_object_fault ? BucketAccess::kFull : BucketAccess::kRequestsFail, get_message(streak.error));
    }
    status_.has_expiration_rule =
        std::ranges::any_of(setting_gauges_, [](const auto& gauges) { return gauges.expiration.Value() > 0; });
    status_.has_versioning = setting_gauges_.front().versioning.Value() > 0;
    if (!status_.error.empty() && (previous_error.empty() || status_.access != previous_access)) {
        spdlog::error("object store requests fail: {}", status_.error);
    }
    if (status_.error.empty() && !previous_error.empty()) spdlog::info("object store requests no longer fail");
}

}  // namespace vdarray
