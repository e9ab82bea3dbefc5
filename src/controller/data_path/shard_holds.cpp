#include "controller/data_path/shard_holds.h"

#include "catalog/lost_map.h"
#include "catalog/volume_edits.h"
#include "common/mutation.h"
#include "io/object_listing.h"
#include "io/retry.h"
#include "log/root_copies.h"
#include "store/manifest.h"
#include "store/volume_damage.h"

namespace vdarray {
namespace {

constexpr Duration kAuditCheckInterval = 100ms;
constexpr Duration kUnlistedHoldCheckInterval = 5s;
constexpr size_t kMaxReportedSegmentCount = 4;  // A drive that finds an object absent lists its whole prefix.
constexpr int kAuditsPerIntervalAfterFailure = 10;
constexpr size_t kConcurrentVerificationCount = 8;
constexpr size_t kMaxInvalidSegmentCount = 64;  // An attempt to take a hold then ends.
// The drives repair only live strips, so a hold needs a later root after this many checks have found damage.
constexpr int kMaxDamagedCheckCount = 6;

// Gives true if a forced takeover or an earlier format version has left unreadable sectors in the block map.
Task<Result<bool>> scan_for_lost_sectors(ChunkReader reader, Bytes encoded_state,
                                         std::shared_ptr<const VersionTree> tree) {
    const Result<RunList> runs = co_await load_runs(reader, decode_manifest_state(encoded_state));
    CO_RETURN_IF_ERROR(runs.status());
    if (!may_have_lost_sectors(*runs)) co_return false;
    const Result<AffectedDatasets> datasets = co_await find_datasets_in_segments(reader, *runs, *tree, {});
    CO_RETURN_IF_ERROR(datasets.status());
    co_return !datasets->is_empty();
}

StoredRootKey make_root_key(const ShardAddress& address, const HeldRoot& held_root,
                            const std::optional<RestorePointKey>& manifest_key) {
    if (manifest_key) return *manifest_key;
    return RootCopyKey{address.array_id, held_root.hold_id, address.shard, held_root.epoch, held_root.revision};
}

bool contains_all_segments(std::span<const ListedSegment> listed, std::span<const ListedSegment> expected) {
    return std::ranges::all_of(expected, std::bind_front(is_segment_listed, listed));
}

}  // namespace

ShardHolds::ShardHolds(const Options& options)
    : options_(options),
      runtime_(options.reader.runtime),
      address_(options.reader.address),
      background_thread_(options.reader.background_thread),
      unlisted_holds_({.reader = options.reader,
                       .log = options.log,
                       .list_keys = [this] { return list_held_roots(); },
                       .is_known =
                           [this](const StoredRootKey& key) {
                               return entries_.contains(get_hold_id(key)) ||
                                      !is_rule_enabled(Rule::kSuccessorKeepsHolds);
                           },
                       .on_segments_released = [this] { options_.store.request_orphan_sweep(); },
                       .check_interval = kUnlistedHoldCheckInterval}),
      audits_(runtime_.executor) {
    if (!is_rule_enabled(Rule::kSuccessorKeepsHolds)) return;
    for (const HeldRoot& held_root : options_.log.get_root().held_roots)
        entries_.try_emplace(held_root.hold_id, runtime_.executor).first->second.max_id = {held_root.epoch, UINT64_MAX};
}

// An owner starts with a catalog that is at least as new as that of its predecessor.
void ShardHolds::apply_catalog(const Catalog& catalog) {
    version_tree_ = catalog.version_tree;
    can_drives_verify_objects_ = catalog.feature_version >= kSecondFeatureVersion;
    has_volume_with_lost_map_ = std::ranges::any_of(list_volume_entries(catalog), [&](const Volume* entry) {
        const Volume& volume = *entry;
        return volume.shard == address_.shard && !volume.is_snapshot() &&
               (!volume.is_deleting || catalog.is_kept_for_hold(volume)) &&
               has_lost_map(*version_tree_, volume, address_.lineage.lost_map_volume_limit);
    });
    const auto is_released = [&](const auto& entry) { return !catalog.holds.contains(entry.first); };
    for (const auto& entry : entries_) {
        if (is_released(entry)) options_.log.remove_held_root(entry.first);
    }
    if (std::erase_if(entries_, is_released) > 0) options_.store.request_orphan_sweep();
    for (const auto& [id, hold] : catalog.holds) {
        const bool is_pending = hold.state == HoldState::kPending;
        if (!entries_.contains(id) && !is_pending && !is_rule_enabled(Rule::kSuccessorKeepsHolds)) continue;
        Entry& entry = entries_.try_emplace(id, runtime_.executor).first->second;
        entry.is_pending = is_pending;
        entry.is_verification_cancelled = hold.is_verification_cancelled;
        if (!std::exchange(entry.is_active, is_hold_taken(hold.state)) && entry.is_active)
            activate_hold(id, hold, entry);
    }
}

bool ShardHolds::is_segment_held(const SegmentId& segment) const {
    if (unlisted_holds_.contains_segment(segment)) return true;
    return is_rule_enabled(Rule::kKeepHeldSegments) && std::ranges::any_of(entries_, [&](const auto& item) {
               const Entry& entry = item.second;
               return entry.segments ? std::ranges::binary_search(*entry.segments, segment, {}, &ListedSegment::id)
                                     : segment <= entry.max_id;
           });
}

ShardHoldStatus ShardHolds::get_status() const {
    ShardHoldStatus status;
    std::ranges::transform(unlisted_holds_.get_keys(), std::back_inserter(status.unlisted_ids), get_hold_id);
    for (const auto& [id, entry] : entries_) {
        if (entry.taken_id) status.taken_ids.push_back(id);
        if (entry.is_damaged) status.damaged_ids.push_back(id);
        if (!entry.is_damaged && !entry.is_audited) status.unaudited_ids.push_back(id);
    }
    return status;
}

Task<Result<bool>> ShardHolds::take_hold(HoldId id, RestorePointId restore_point_id, Root root) {
    Entry& entry = entries_.at(id);
    if (entry.max_id) options_.store.request_orphan_sweep();
    entry.max_id = get_max_segment_id(root);
    entry.segments.reset();
    entry.taken_id.reset();
    entry.is_audited = false;
    entry.check = {id, std::move(entry.check.valid_ids)};
    Result<bool> is_partial;
    int damaged_check_count = 0;
    for (Backoff backoff(runtime_.random);; co_await backoff.wait()) {
        is_partial = co_await check_strips(root, entry.check);
        if (is_partial.ok() && !*is_partial) is_partial = co_await has_lost_sectors(root.checkpoint.state);
        if (is_object_damage(is_partial.status()) && ++damaged_check_count == kMaxDamagedCheckCount)
            co_return is_partial;
        if (!is_partial.ok()) continue;
        Result<std::vector<ListedSegment>> segments = co_await options_.reader.read_segments(root.checkpoint.state);
        if (segments.ok()) entry.segments = *std::move(segments);
        if (entry.segments || *is_partial) break;
    }
    co_await options_.log.add_held_root({id, root.epoch, root.revision, *is_partial});
    entry.taken_id = restore_point_id;
    options_.store.request_orphan_sweep();
    co_return is_partial;
}

// The last shard can take a hold hours after this one.
Task<bool> ShardHolds::audit_pending_hold(HoldId id) {
    Entry& entry = entries_.at(id);
    for (Backoff backoff(runtime_.random);; co_await backoff.wait()) {
        const Result<std::vector<ListedSegment>> whole_segments = co_await options_.reader.list_whole_segments();
        if (!whole_segments.ok()) continue;
        entry.is_audited = contains_all_segments(*whole_segments, entry.check.expected_segments);
        co_return entry.is_audited;
    }
}

Task<Result<bool>> ShardHolds::check_strips(Root root, ObjectCheck& check) const {
    const ShardRedundancy redundancy = options_.store.get_status().redundancy;
    // Collection soon releases a lost segment that no volume uses.
    const bool has_lost_data =
        !redundancy.is_scanning_map && (redundancy.may_affect_all_volumes || !redundancy.unreadable_volumes.empty() ||
                                        !redundancy.unreadable_snapshots.empty());
    Result<std::vector<ListedSegment>> segments = co_await options_.reader.read_segments(root.checkpoint.state);
    bool is_partial = has_lost_data && is_object_damage(segments.status());
    if (is_partial) segments = co_await options_.reader.read_segments(root.checkpoint.state, /*omits_lost_runs=*/true);
    CO_RETURN_IF_ERROR(segments.status());
    const Result<std::vector<ListedSegment>> whole_segments = co_await options_.reader.list_whole_segments();
    CO_RETURN_IF_ERROR(whole_segments.status());
    check.unread_ids.clear();
    check.expected_segments.clear();
    std::vector<SegmentId> unlisted_ids;
    for (const ListedSegment& segment : *segments) {
        const bool is_lost =
            redundancy.incomplete_segments && std::ranges::binary_search(*redundancy.incomplete_segments, segment.id);
        const bool is_unlisted = !is_lost && !is_segment_listed(*whole_segments, segment);
        if (is_unlisted) unlisted_ids.push_back(segment.id);
        if (is_unlisted || (is_lost && !has_lost_data)) check.invalid_ids.push_back(segment.id);
        if (!is_lost && !check.valid_ids.contains(segment.id)) check.unread_ids.push_back(segment.id);
        if (!is_lost) check.expected_segments.push_back(segment);
        is_partial |= is_lost;
    }
    if (check.invalid_ids.empty() && !check.unread_ids.empty() && !is_verification_cancelled(check.hold_id)) {
        co_await run_verifications(check, /*is_cancellable=*/true);
        // An object can have vanished during the hours since its download.
        if (check.invalid_ids.empty()) co_return co_await check_strips(std::move(root), check);
    }
    if (check.invalid_ids.empty()) co_return is_partial || has_volume_with_lost_map_;
    report_segments(std::exchange(check.invalid_ids, {}));
    // A drive that is down ignores the report, and only a verification rebuilds its objects.
    check.unread_ids = std::move(unlisted_ids);
    co_await run_verifications(check, /*is_cancellable=*/false);
    check.invalid_ids.clear();
    co_return absl::NotFoundError("the bucket lacks a valid strip");
}

Task<> ShardHolds::run_verifications(ObjectCheck& check, bool is_cancellable) const {
    std::vector<Task<>> verifications;
    while (verifications.size() < kConcurrentVerificationCount)
        verifications.push_back(verify_unread_segments(check, is_cancellable));
    co_await await_all(std::move(verifications));
}

Task<> ShardHolds::verify_unread_segments(ObjectCheck& check, bool is_cancellable) const {
    while (!check.unread_ids.empty() && check.invalid_ids.size() < kMaxInvalidSegmentCount) {
        if (is_cancellable && is_verification_cancelled(check.hold_id)) co_return;
        const SegmentId id = check.unread_ids.back();
        check.unread_ids.pop_back();
        const auto verify_objects = [storage = background_thread_.storage, address = address_, id,
                                     hold_id = check.hold_id, uses_drives = can_drives_verify_objects_] {
            return storage->verify_objects(address, id, hold_id, uses_drives);
        };
        const Status status = co_await run_task_on(*background_thread_.tasks, verify_objects);
        if (status.ok()) {
            check.valid_ids.insert(id);
        } else {
            check.invalid_ids.push_back(id);
        }
    }
}

void ShardHolds::report_segments(std::vector<SegmentId> segments) const {
    segments.resize(std::min(segments.size(), kMaxReportedSegmentCount));
    const BackgroundThread& thread = background_thread_;
    thread.tasks->get_executor().post([storage = thread.storage, address = address_, segments] {
        const auto links = storage->get_write_links();
        for (const SegmentId& segment : segments) {
            for (const StripKey& key : address.get_strip_keys(segment)) {
                if (key.drive < links.size()) links[key.drive]->report_strip(key);
            }
        }
    });
}

void ShardHolds::activate_hold(HoldId id, const Hold& hold, Entry& entry) {
    entry.check = {};
    if (hold.manifest_key && entry.taken_id == hold.manifest_key->id && entry.segments)
        return start_audits(*hold.manifest_key, entry);
    entry.segments.reset();
    entry.is_audited = false;
    const std::vector<HeldRoot>& held_roots = options_.log.get_root().held_roots;
    const auto held_root = std::ranges::find(held_roots, id, &HeldRoot::hold_id);
    if (held_root == held_roots.end()) return entry.tasks.spawn(recover_hold(id, hold.manifest_key, entry));
    entry.tasks.spawn(load_hold(make_root_key(address_, *held_root, hold.manifest_key), entry));
}

// A forced takeover on old log devices can start from a root that precedes the hold.
Task<> ShardHolds::recover_hold(HoldId id, std::optional<RestorePointKey> manifest_key, Entry& entry) {
    entry.max_id = {Epoch{UINT64_MAX}, UINT64_MAX};
    Result<Root> root;
    for (Backoff backoff(runtime_.random);; co_await backoff.wait()) {
        if (manifest_key) {
            root = co_await options_.reader.read_root(*manifest_key);
        } else {
            root = co_await read_newest_root_copy(runtime_, address_.array_id, id, address_.shard);
        }
        entry.is_damaged = is_object_damage(root.status());
        if (root.ok()) break;
    }
    const HeldRoot held_root{id, root->epoch, root->revision};
    co_await options_.log.add_held_root(held_root);
    co_await load_hold(make_root_key(address_, held_root, manifest_key), entry);
}

Task<> ShardHolds::load_hold(StoredRootKey key, Entry& entry) {
    for (Backoff backoff(runtime_.random);; co_await backoff.wait()) {
        auto [max_id, segments] = co_await options_.reader.read_root_segments(key);
        if (max_id < entry.max_id) {
            entry.max_id = max_id;
            options_.store.request_orphan_sweep();
        }
        entry.is_damaged = is_object_damage(segments.status());
        if (!segments.ok()) continue;
        entry.segments = *std::move(segments);
        break;
    }
    options_.store.request_orphan_sweep();
    start_audits(key, entry);
}

void ShardHolds::start_audits(const StoredRootKey& key, Entry& entry) {
    entry.root_key = key;
    is_audit_requested_ = true;
    if (audits_.get_task_count() == 0) audits_.spawn(run_audits());
}

// The drives know only live segments, so no other check would notice the loss of a held one.
Task<> ShardHolds::run_audits() {
    const Executor& executor = runtime_.executor;
    const RootBackup& backup = options_.log.get_backup();
    while (!entries_.empty()) {
        const uint64_t request_count = backup.get_verification_request_count();
        is_audit_requested_ = false;
        bool has_failed = !(co_await audit_holds()).ok();
        size_t segment_count = 0;
        for (const auto& [id, entry] : entries_) {
            if (entry.segments) segment_count = std::max(segment_count, entry.segments->size());
            has_failed |= entry.is_damaged;
        }
        const Duration interval = get_audit_interval(segment_count);
        const Instant deadline = executor.get_time() + interval / (has_failed ? kAuditsPerIntervalAfterFailure : 1);
        do {
            co_await sleep_for(kAuditCheckInterval);
        } while (executor.get_time() < deadline && !is_audit_requested_ &&
                 backup.get_verification_request_count() == request_count);
    }
}

Task<Status> ShardHolds::audit_holds() {
    std::vector<StoredRootKey> keys;
    for (const auto& [id, entry] : entries_) {
        if (entry.root_key) keys.push_back(*entry.root_key);
    }
    const Result<std::vector<ListedSegment>> whole_segments = co_await options_.reader.list_whole_segments();
    CO_RETURN_IF_ERROR(whole_segments.status());
    Status first_error;  // An unreadable root of one hold does not prevent the audit of the others.
    for (const StoredRootKey& key : keys) {
        const Status status = co_await check_held_roots(key);
        if (!status.ok() && !is_object_damage(status)) {
            first_error.Update(status);
            continue;
        }
        const auto entry = entries_.find(get_hold_id(key));
        if (entry == entries_.end()) continue;
        const bool lacks_strips = !contains_all_segments(*whole_segments, *entry->second.segments);
        entry->second.is_audited = true;
        entry->second.is_damaged = !status.ok() || (lacks_strips && is_rule_enabled(Rule::kAuditHeldSegments));
    }
    co_return first_error;
}

// The owner of shard 0 also checks the catalog of a hold that consists of root copies.
Task<Status> ShardHolds::check_held_roots(StoredRootKey key) const {
    const Result<Root> root = co_await options_.reader.read_root(key);
    if (!root.ok() || address_.shard != 0 || !std::holds_alternative<RootCopyKey>(key)) co_return root.status();
    co_return (co_await read_newest_root_copy(runtime_, address_.array_id, get_hold_id(key), kCatalogShard)).status();
}

Task<Result<std::vector<StoredRootKey>>> ShardHolds::list_held_roots() const {
    const auto objects =
        co_await list_all_objects(runtime_.object_store, runtime_.random, get_holds_prefix(address_.array_id));
    CO_RETURN_IF_ERROR(objects.status());
    std::vector<StoredRootKey> keys;
    std::vector<RootCopyKey> copy_keys;
    for (const FileEntry& object : *objects) {
        if (const auto key = parse_restore_point_key(object.name)) keys.emplace_back(*key);
        if (const auto key = parse_root_copy_key(object.name)) copy_keys.push_back(*key);
    }
    const std::vector<HoldId> complete_ids = list_complete_holds(copy_keys, options_.shard_count);
    for (const RootCopyKey& key : copy_keys) {
        if (key.shard == address_.shard && std::ranges::binary_search(complete_ids, key.hold_id))
            keys.emplace_back(key);
    }
    co_return keys;
}

Task<Result<bool>> ShardHolds::has_lost_sectors(Bytes manifest_state) const {
    const ChunkReader reader{*background_thread_.storage, address_};
    co_return co_await run_task_on(*background_thread_.tasks, [=, tree = version_tree_] {
        return scan_for_lost_sectors(reader, manifest_state, tree);
    });
}

}  // namespace vdarray
