#include "log/root_backup.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "format/object_keys.h"
#include "format/root_copy.h"
#include "io/retry.h"
#include "log/root_copies.h"

namespace vdarray {
namespace {

constexpr Duration kProbeInterval = 5s;
constexpr Duration kCheckTimeout = 20s;
constexpr Duration kMaxCopyRetryDelay = 500ms;  // Collection waits for the copy, and in a full pool so does flush.
constexpr uint64_t kProbesPerVerification = 6;
// A running fork has listed the copies twice by then.
constexpr uint64_t kProbesPerForeignCopy = 2 * kProbesPerVerification;

// Roots with equal results need only one copy.
Bytes encode_content(Root root) {
    root.revision = root.oldest_uncopied_change_ms = 0;
    root.reported_checkpoint.reset();
    root.local_checkpoint.reset();
    return encode(root);
}

}  // namespace

RootBackup::RootBackup(const Runtime& runtime, RootWriter& roots, Duration delay, RootVersion inherited_version)
    : runtime_(runtime),
      roots_(roots),
      delay_(delay),
      inherited_version_(std::move(inherited_version)),
      check_deadline_(runtime.executor.get_time() + kCheckTimeout),
      repair_count_(runtime.metrics.get_counter("root_copy_repairs_total",
                                                "Damaged or absent root copies that were uploaded again")),
      tasks_(runtime.executor) {
    tasks_.spawn(run_copies());
    tasks_.spawn(run_deletions());
    tasks_.spawn(run_verifications());
    tasks_.spawn(count_down_foreign_copy());
}

// Counts intervals, so that a pause of this process uses up only one.
Task<> RootBackup::count_down_foreign_copy() {
    while (true) {
        co_await sleep_for(kProbeInterval);
        if (probes_until_deletion_ > 0) --probes_until_deletion_;
    }
}

Task<> RootBackup::wait_until_copied() {
    const uint64_t revision = awaited_revision_ = roots_.get_root().revision;
    awaited_.notify_all();
    while (copied_revision_ < revision) co_await copied_.wait();
}

Task<> RootBackup::wait_until_no_foreign_copy() {
    for (Backoff backoff(runtime_.random); !(co_await list_copies()).ok();) co_await backoff.wait();
    while (runtime_.is_fork_running() || (is_copy_superseded_ && probes_until_deletion_ > 0))
        co_await sleep_for(kProbeInterval / 10);
}

Task<Result<Checkpoint>> RootBackup::read_copied_checkpoint() const {
    const Root& root = roots_.get_root();
    if (root.unconfirmed_restart) co_return absl::UnavailableError("the log devices can be old copies");
    Result<Root> copy = co_await read_newest_root_copy(runtime_, root.array_id, kNoHold, root.shard);
    CO_RETURN_IF_ERROR(copy.status());
    if (copy->epoch > roots_.get_root().epoch) co_return absl::AbortedError("the newest root copy has a later epoch");
    co_return std::move(copy->checkpoint);
}

void RootBackup::request_verification() {
    if (!is_check_pending()) check_deadline_ = runtime_.executor.get_time() + kCheckTimeout;
    ++request_count_;
    verification_requested_.notify_all();
}

Task<> RootBackup::run_copies() {
    while (roots_.get_root().unconfirmed_restart) co_await roots_.get_committed().wait();
    Backoff backoff(runtime_.random, 20ms, kMaxCopyRetryDelay);
    bool is_urgent = true;  // The bucket can have lost the previous owner's copy.
    while (true) {
        while (roots_.get_root().revision == copied_revision_) co_await roots_.get_committed().wait();
        if (encode_content(roots_.get_root()) == copied_content_) {
            copied_revision_ = roots_.get_root().revision;
            copied_.notify_all();
            continue;
        }
        if (awaited_revision_ <= copied_revision_ && !std::exchange(is_urgent, false))
            co_await awaited_.wait_for(delay_);
        Root root = roots_.get_root();
        root.oldest_uncopied_change_ms = 0;  // An array that is restored from the copy has no such change.
        root.local_checkpoint.reset();
        const std::string key = format_root_copy_key({root.array_id, kNoHold, root.shard, root.epoch, root.revision});
        const Buffer object = encode_root_copy(root);
        if (!(co_await runtime_.object_store.put_object(key, object)).ok()) {
            co_await backoff.wait();
            is_urgent = true;
            continue;
        }
        backoff.reset();
        copied_revision_ = root.revision;
        copied_content_ = encode_content(std::move(root));
        copied_key_ = key;
        copied_object_ = object;
        copied_.notify_all();
    }
}

Task<Result<std::vector<RootCopyKey>>> RootBackup::list_copies() {
    const Root& root = roots_.get_root();
    auto keys = co_await list_root_copies(runtime_, get_shard_roots_prefix(root.array_id, kNoHold, root.shard));
    CO_RETURN_IF_ERROR(keys.status());
    // A forced takeover can have started from an older root than the bucket's.
    if (!std::exchange(has_listed_, true)) {
        for (const RootCopyKey& key : *keys) {
            if (key.epoch < root.epoch) inherited_version_ = std::max(inherited_version_, {key.epoch, key.revision});
        }
    }
    std::string foreign_key;
    for (const RootCopyKey& key : *keys) {
        if (is_foreign_copy(key)) foreign_key = format_root_copy_key(key);
    }
    is_copy_superseded_ = !foreign_key.empty();
    if (std::exchange(last_foreign_key_, foreign_key) != foreign_key && is_copy_superseded_) {
        probes_until_deletion_ = kProbesPerForeignCopy;
        // Two running arrays answer each other's copies, even if the shard is idle. A deposed owner cannot commit one.
        copied_content_.clear();
        std::ignore = roots_.update([](Root& /*root*/) {});
    }
    co_return keys;
}

// No predecessor has committed a root after the inherited one.
bool RootBackup::is_foreign_copy(const RootCopyKey& key) const {
    return key.epoch != roots_.get_root().epoch && RootVersion(key.epoch, key.revision) > inherited_version_ &&
           is_rule_enabled(Rule::kReportForeignRootCopy);
}

// Listing also finds the copies of earlier owners, and those whose PUT was applied without a reply.
Task<> RootBackup::run_deletions() {
    constexpr Duration kDeletionInterval = 1s;
    std::string cleaned_key;
    while (true) {
        while (copied_key_ == cleaned_key) co_await copied_.wait();
        co_await sleep_for(kDeletionInterval);
        const std::string newest_key = copied_key_;
        const Result<std::vector<RootCopyKey>> keys = co_await list_copies();
        if (!keys.ok()) continue;
        // If the bucket has lost the newest copy, an older one is the shard's only restore point.
        if (keys->empty() || format_root_copy_key(keys->back()) < newest_key) {
            request_verification();
            continue;
        }
        std::vector<Future<Status>> deletions;
        for (const RootCopyKey& key : *keys) {
            const std::string name = format_root_copy_key(key);
            if (name < newest_key && !is_foreign_copy(key))
                deletions.push_back(runtime_.object_store.delete_object(name));
        }
        if (std::ranges::all_of(co_await await_all(std::move(deletions)), &Status::ok)) cleaned_key = newest_key;
    }
}

// The catalog and an idle shard can keep one copy for months.
Task<> RootBackup::run_verifications() {
    Backoff backoff(runtime_.random);
    for (uint64_t probe_count = 1;; ++probe_count) {
        if (!is_verification_pending()) co_await verification_requested_.wait_for(kProbeInterval);
        const uint64_t request_count = request_count_;
        bool is_valid = copied_key_.empty();
        if (!is_valid && !is_verification_pending() && !is_copy_superseded_ &&
            probe_count % kProbesPerVerification != 0) {
            is_valid = (co_await runtime_.object_store.get_object(copied_key_, ByteRange{0, 1})).ok();
        }
        if (!is_valid) is_valid = (co_await verify_copy(copied_key_, copied_object_)).ok();
        if (is_valid) {
            completed_request_count_ = request_count;
            backoff.reset();
        } else if (is_verification_pending()) {
            co_await backoff.wait();
        }
    }
}

Task<Status> RootBackup::verify_copy(std::string key, Buffer expected_object) {
    ObjectStore& object_store = runtime_.object_store;
    const Result<Buffer> object = co_await object_store.get_object(key, std::nullopt);
    if (!object.ok() && !absl::IsNotFound(object.status())) co_return object.status();
    const Result<std::vector<RootCopyKey>> keys = co_await list_copies();
    if (object.ok() && std::ranges::equal(*object, expected_object)) {
        absent_key_.reset();
        co_return Status();
    }
    // This owner or its successor can have replaced the copy.
    if (!keys.ok() || (!keys->empty() && format_root_copy_key(keys->back()) > key)) co_return keys.status();
    absent_key_ = key;
    CO_RETURN_IF_ERROR(co_await object_store.put_object(key, std::move(expected_object)));
    absent_key_.reset();
    repair_count_.Increment();
    spdlog::warn("repaired root copy {}, which was {}", key, object.ok() ? "damaged" : "absent");
    co_return Status();
}

}  // namespace vdarray
