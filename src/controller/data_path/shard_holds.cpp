#include "controller/data_path/shard_holds.h"

#include "common/mutation.h"
#include "io/retry.h"
#include "log/root_copies.h"
#include "store/manifest.h"
#include "store/volume_damage.h"

namespace vdarray {
namespace {

constexpr Duration kAuditCheckInterval = 100ms;
constexpr Duration kInitialFinalAuditInterval = 1s;  // Doubles up to kMinAuditInterval.
constexpr Duration kMinAuditInterval = 30s;
constexpr Duration kAuditIntervalPerSegment = 40ms;  // 80 minutes for a shard of 5 TB, like a drive's listing.
constexpr size_t kMaxReportedSegmentCount = 4;       // A drive that finds an object absent lists its whole prefix.
constexpr int kAuditsPerIntervalAfterFailure = 10;
constexpr size_t kConcurrentVerificationCount = 8;
constexpr size_t kMaxInvalidSegmentCount = 64;  // An attempt to take a hold then ends.

bool is_damage(const Status& status) { return absl::IsNotFound(status) || absl::IsDataLoss(status); }

Task<Result<std::vector<ListedSegment>>> list_manifest_segments(ChunkReader reader, Bytes encoded_state,
                                                                bool omits_lost_runs) {
    const Result<RunList> runs = co_await load_runs(reader, decode_manifest_state(encoded_state), omits_lost_runs);
    CO_RETURN_IF_ERROR(runs.status());
    std::vector<ListedSegment> segments;
    for (const RunMerger merger(reader, *runs); const SegmentUsage& segment : merger.get_segments()) {
        segments.push_back({segment.id, segment.stored_bytes / kDataStripCount + kStripTrailerSize});
    }
    std::ranges::sort(segments, {}, &ListedSegment::id);
    co_return segments;
}

// Gives true if a forced takeover or an earlier format version has left unreadable sectors in the block map.
Task<Result<bool>> scan_for_lost_sectors(ChunkReader reader, Bytes encoded_state,
                                         std::shared_ptr<const VersionTree> tree) {
    const Result<RunList> runs = co_await load_runs(reader, decode_manifest_state(encoded_state));
    CO_RETURN_IF_ERROR(runs.status());
    if (!may_have_lost_sectors(*runs)) co_return false;
    const Result<AffectedViews> datasets = co_await find_views_in_segments(reader, *runs, *tree, {});
    CO_RETURN_IF_ERROR(datasets.status());
    co_return !datasets->is_empty();
}

// A run's footer is written after all of its segments.
SegmentId get_max_segment_id(const ManifestState& state) {
    SegmentId max_id;
    for (const RunReference& run : state.runs) max_id = std::max(max_id, run.address.segment);
    return max_id;
}

bool contains_segment(std::span<const ListedSegment> listed, const ListedSegment& expected) {
    const auto segment = std::ranges::lower_bound(listed, expected.id, {}, &ListedSegment::id);
    return segment != listed.end() && segment->id == expected.id && segment->min_strip_size == expected.min_strip_size;
}

}  // namespace

ShardHolds::ShardHolds(const Options& options)
    : options_(options),
      unlisted_holds_({.runtime = options.runtime,
                       .address = options.address,
                       .shard_count = options.shard_count,
                       .is_listed =
                           [this](HoldId id) {
                               return (entries_.contains(id) && !entries_.at(id).may_collide) ||
                                      !is_rule_enabled(Rule::kSuccessorKeepsHolds);
                           },
                       .read_segments = std::bind_front(&ShardHolds::read_held_segments, this),
                       .on_segments_released = [this] { options_.store.request_orphan_sweep(); }}),
      audits_(options.runtime.executor) {
    if (!is_rule_enabled(Rule::kSuccessorKeepsHolds)) return;
    for (const HeldRoot& held_root : options_.log.get_root().held_roots) {
        Entry& entry = entries_.try_emplace(held_root.hold_id, options_.runtime.executor).first->second;
        entry.max_id = {held_root.epoch, UINT64_MAX};
        entry.tasks.spawn(load_hold(held_root, entry));
    }
}

void ShardHolds::apply_catalog(const Catalog& catalog) {
    version_tree_ = catalog.version_tree;
    has_volume_with_lost_map_ = std::any_of(
        catalog.volumes.begin(), catalog.volumes.lower_bound(options_.address.lineage.lost_map_volume_limit),
        [&](const auto& entry) {
            const Volume& volume = entry.second;
            return volume.shard == options_.address.shard && (!volume.is_deleting || catalog.is_kept_for_hold(volume));
        });
    // The root can name a hold that this worker's catalog does not have yet.
    const auto is_released = [&](const auto& entry) {
        return entry.first < catalog.next_hold_id && !catalog.holds.contains(entry.first);
    };
    for (const auto& entry : entries_) {
        if (is_released(entry)) options_.log.remove_held_root(entry.first);
    }
    if (std::erase_if(entries_, is_released) > 0) options_.store.request_orphan_sweep();
    for (const auto& [id, hold] : catalog.holds) {
        const bool is_pending = hold.state == HoldState::kPending;
        if (!entries_.contains(id) && (is_pending || is_rule_enabled(Rule::kSuccessorKeepsHolds))) {
            Entry& entry = entries_.try_emplace(id, options_.runtime.executor).first->second;
            entry.may_collide = is_pending;
            if (is_pending) entry.tasks.spawn(take_hold(id, entry));
            if (is_hold_taken(hold.state)) entry.tasks.spawn(recover_hold(id, entry));
        }
        if (entries_.contains(id)) entries_.at(id).is_active = is_hold_taken(hold.state);
    }
}

bool ShardHolds::is_segment_held(const SegmentId& segment) const {
    if (unlisted_holds_.is_segment_held(segment)) return true;
    return is_rule_enabled(Rule::kKeepHeldSegments) && std::ranges::any_of(entries_, [&](const auto& item) {
               const Entry& entry = item.second;
               return entry.segments ? std::ranges::binary_search(*entry.segments, segment, {}, &ListedSegment::id)
                                     : segment <= entry.max_id;
           });
}

ShardHoldStatus ShardHolds::get_status() const {
    ShardHoldStatus status{.unlisted_ids = unlisted_holds_.get_ids()};
    for (const HeldRoot& held_root : options_.log.get_root().held_roots) {
        status.taken_ids.push_back(held_root.hold_id);
        if (held_root.is_partial) status.partial_ids.push_back(held_root.hold_id);
    }
    for (const auto& [id, entry] : entries_) {
        if (entry.is_damaged) status.damaged_ids.push_back(id);
        if (entry.is_damaged || entry.is_audited) continue;
        status.unaudited_ids.push_back(id);
        if (!entry.has_all_roots.value_or(true)) status.waiting_ids.push_back(id);
    }
    return status;
}

// A discarded clone, or the array before a revert to snapshots, can have used `id`. A restore reads the last key of
// each shard, so the two holds would be mixed. This hold's own catalog is uploaded only after this shard's root.
Task<bool> ShardHolds::is_hold_id_used(HoldId id) const {
    const std::string prefix = get_roots_prefix(options_.address.array_id, id);
    for (Backoff backoff(options_.runtime.random);; co_await backoff.wait()) {
        const Result<std::vector<RootCopyKey>> keys = co_await list_root_copies_with_hedging(options_.runtime, prefix);
        if (!keys.ok()) continue;
        co_return std::ranges::any_of(*keys, [this](const RootCopyKey& key) {
            return key.shard == kCatalogShard ||
                   (key.shard == options_.address.shard && key.epoch > options_.log.get_root().epoch);
        });
    }
}

// An earlier owner may have uploaded a root for this hold without recording it. That root has a lower key.
Task<> ShardHolds::take_hold(HoldId id, Entry& entry) {
    const uint64_t start_time_ms = options_.runtime.executor.get_unix_time_ms();
    co_await options_.log.flush();
    entry.may_collide = co_await is_hold_id_used(id);
    entry.is_damaged = entry.may_collide;  // The leader then gives the hold a new id.
    if (entry.is_damaged) co_return;
    // The drives upload only live strips, so each attempt chooses the current root.
    Root root;
    Result<bool> is_partial;
    ObjectCheck check{id};
    for (Backoff backoff(options_.runtime.random);; co_await backoff.wait()) {
        root = options_.log.get_root();
        root.checkpoint.restore_point_ms = std::max(root.checkpoint.restore_point_ms, start_time_ms);
        const Result<ManifestState> state = decode_manifest_state(root.checkpoint.state);
        entry.max_id = state.ok() ? get_max_segment_id(*state) : SegmentId{root.epoch, UINT64_MAX};
        is_partial = co_await check_strips(root, check);
        if (is_partial.ok() && !*is_partial) is_partial = co_await has_lost_sectors(root.checkpoint.state);
        if (is_partial.ok() && (co_await write_root_copy(options_.runtime, root, id)).ok()) break;
        entry.max_id.reset();
        options_.store.request_orphan_sweep();
    }
    const HeldRoot held_root{id, root.epoch, root.revision, *is_partial};
    co_await options_.log.add_held_root(held_root);
    co_await load_hold(held_root, entry);
}

Task<Result<bool>> ShardHolds::check_strips(Root root, ObjectCheck& check) const {
    const ShardRedundancy redundancy = options_.store.get_status().redundancy;
    // Collection soon releases a lost segment that no volume uses.
    const bool has_lost_data =
        !redundancy.is_scanning_map && (redundancy.may_affect_all_volumes || !redundancy.unreadable_volumes.empty());
    Result<std::vector<ListedSegment>> segments = co_await read_segments(root.checkpoint.state);
    bool is_partial = has_lost_data && is_damage(segments.status());
    if (is_partial) segments = co_await read_segments(root.checkpoint.state, /*omits_lost_runs=*/true);
    CO_RETURN_IF_ERROR(segments.status());
    const Result<std::vector<ListedSegment>> whole_segments = co_await list_whole_segments();
    CO_RETURN_IF_ERROR(whole_segments.status());
    check.unread_ids.clear();
    std::vector<SegmentId> unlisted_ids;
    for (const ListedSegment& segment : *segments) {
        const bool is_lost =
            redundancy.incomplete_segments && std::ranges::binary_search(*redundancy.incomplete_segments, segment.id);
        const bool is_unlisted = !is_lost && !contains_segment(*whole_segments, segment);
        if (is_unlisted) unlisted_ids.push_back(segment.id);
        if (is_unlisted || (is_lost && !has_lost_data)) check.invalid_ids.push_back(segment.id);
        if (!is_lost && !check.valid_ids.contains(segment.id)) check.unread_ids.push_back(segment.id);
        is_partial |= is_lost;
    }
    if (check.invalid_ids.empty() && !check.unread_ids.empty()) {
        co_await run_verifications(check);
        // An object can have vanished during the hours since its download.
        if (check.invalid_ids.empty()) co_return co_await check_strips(std::move(root), check);
    }
    if (check.invalid_ids.empty()) co_return is_partial || has_volume_with_lost_map_;
    report_segments(std::exchange(check.invalid_ids, {}));
    // A drive that is down ignores the report, and only a verification rebuilds its objects.
    check.unread_ids = std::move(unlisted_ids);
    co_await run_verifications(check);
    check.invalid_ids.clear();
    co_return absl::NotFoundError("the bucket lacks a valid strip");
}

Task<> ShardHolds::run_verifications(ObjectCheck& check) const {
    std::vector<Task<>> verifications;
    while (verifications.size() < kConcurrentVerificationCount) verifications.push_back(verify_unread_segments(check));
    co_await await_all(std::move(verifications));
}

Task<> ShardHolds::verify_unread_segments(ObjectCheck& check) const {
    while (!check.unread_ids.empty() && check.invalid_ids.size() < kMaxInvalidSegmentCount) {
        const SegmentId id = check.unread_ids.back();
        check.unread_ids.pop_back();
        const Status status =
            co_await run_task_on(*options_.background_thread.tasks,
                                 [storage = options_.background_thread.storage, address = options_.address, id,
                                  hold_id = check.hold_id] { return storage->verify_objects(address, id, hold_id); });
        if (status.ok()) {
            check.valid_ids.insert(id);
        } else {
            check.invalid_ids.push_back(id);
        }
    }
}

void ShardHolds::report_segments(std::vector<SegmentId> segments) const {
    segments.resize(std::min(segments.size(), kMaxReportedSegmentCount));
    const BackgroundThread& thread = options_.background_thread;
    thread.tasks->get_executor().post([storage = thread.storage, address = options_.address, segments] {
        const auto links = storage->get_write_links();
        for (const SegmentId& segment : segments) {
            for (const StripKey& key : address.get_strip_keys(segment)) {
                if (key.drive < links.size()) links[key.drive]->report_strip(key);
            }
        }
    });
}

// A forced takeover on old log devices can start from a root that precedes the hold.
Task<> ShardHolds::recover_hold(HoldId id, Entry& entry) {
    entry.max_id = {Epoch{UINT64_MAX}, UINT64_MAX};
    Result<Root> root;
    for (Backoff backoff(options_.runtime.random);; co_await backoff.wait()) {
        root = co_await read_newest_root_copy(options_.runtime, options_.address.array_id, id, options_.address.shard);
        entry.is_damaged = is_damage(root.status());
        if (root.ok()) break;
    }
    const HeldRoot held_root{id, root->epoch, root->revision};
    co_await options_.log.add_held_root(held_root);
    co_await load_hold(held_root, entry);
}

Task<> ShardHolds::load_hold(HeldRoot held_root, Entry& entry) {
    for (Backoff backoff(options_.runtime.random);; co_await backoff.wait()) {
        auto [max_id, segments] = co_await read_held_segments(held_root);
        if (max_id < entry.max_id) {
            entry.max_id = max_id;
            options_.store.request_orphan_sweep();
        }
        entry.is_damaged = is_damage(segments.status());
        if (!segments.ok()) continue;
        entry.segments = *std::move(segments);
        break;
    }
    options_.store.request_orphan_sweep();
    entry.held_root = held_root;
    is_audit_requested_ |= entry.is_active;
    if (audits_.get_task_count() == 0) audits_.spawn(run_audits());
    if (!entry.is_active) co_await request_final_audit(entry);
}

// The last shard can take a pending hold hours after this one. The leader waits for an audit that starts afterwards.
Task<> ShardHolds::request_final_audit(Entry& entry) {
    const std::string prefix = get_roots_prefix(options_.address.array_id, entry.held_root.hold_id);
    for (Backoff backoff(options_.runtime.random); !entry.is_active; co_await backoff.wait()) {
        const Result<std::vector<RootCopyKey>> keys = co_await list_root_copies(options_.runtime, prefix);
        if (!keys.ok()) continue;
        std::set<ShardId> shards;
        for (const RootCopyKey& key : *keys) shards.insert(key.shard);
        shards.erase(kCatalogShard);
        entry.has_all_roots = shards.size() >= options_.shard_count;
        if (*entry.has_all_roots) break;
    }
    // An audit can fail, and the activation can be delayed for any time after one that succeeds.
    Duration delay = kInitialFinalAuditInterval;
    do {
        is_audit_requested_ = true;
        co_await sleep_for(delay);
        delay = std::min(2 * delay, kMinAuditInterval);
    } while (!entry.is_active);
}

// The drives know only live segments, so no other check would notice the loss of a held one.
Task<> ShardHolds::run_audits() {
    const Executor& executor = options_.runtime.executor;
    const RootBackup& backup = options_.log.get_backup();
    while (!entries_.empty()) {
        const uint64_t request_count = backup.get_verification_request_count();
        is_audit_requested_ = false;
        bool has_failed = !(co_await audit_holds()).ok();
        Duration interval = kMinAuditInterval;
        for (const auto& [id, entry] : entries_) {
            if (entry.segments)
                interval = std::max<Duration>(interval, kAuditIntervalPerSegment * entry.segments->size());
            has_failed |= entry.is_damaged;
        }
        const Instant deadline = executor.get_time() + interval / (has_failed ? kAuditsPerIntervalAfterFailure : 1);
        do {
            co_await sleep_for(kAuditCheckInterval);
        } while (executor.get_time() < deadline && !is_audit_requested_ &&
                 backup.get_verification_request_count() == request_count);
    }
}

Task<Status> ShardHolds::audit_holds() {
    std::vector<HeldRoot> held_roots;
    std::set<HoldId> complete_ids;  // Every shard has uploaded its root before this audit.
    for (const auto& [id, entry] : entries_) {
        if (entry.segments) held_roots.push_back(entry.held_root);
        if (entry.is_active || entry.has_all_roots.value_or(false)) complete_ids.insert(id);
    }
    const Result<std::vector<ListedSegment>> whole_segments = co_await list_whole_segments();
    CO_RETURN_IF_ERROR(whole_segments.status());
    Status first_error;  // An unreadable root of one hold does not prevent the audit of the others.
    for (const HeldRoot& held_root : held_roots) {
        const Status status = co_await check_held_roots(held_root);
        if (!status.ok() && !is_damage(status)) {
            first_error.Update(status);
            continue;
        }
        const auto entry = entries_.find(held_root.hold_id);
        if (entry == entries_.end()) continue;
        const bool lacks_strips = !std::ranges::all_of(*entry->second.segments, [&](const ListedSegment& segment) {
            return contains_segment(*whole_segments, segment);
        });
        entry->second.is_audited |= complete_ids.contains(held_root.hold_id);
        entry->second.is_damaged = !status.ok() || (lacks_strips && is_rule_enabled(Rule::kAuditHeldSegments));
    }
    co_return first_error;
}

// The owner of shard 0 also checks the hold's catalog, which exists once the hold is active.
Task<Status> ShardHolds::check_held_roots(HeldRoot held_root) const {
    const Result<Root> root = co_await read_held_root(held_root);
    CO_RETURN_IF_ERROR(root.status());
    const auto entry = entries_.find(held_root.hold_id);
    if (options_.address.shard != 0 || entry == entries_.end() || !entry->second.is_active) co_return Status();
    co_return (
        co_await read_newest_root_copy(options_.runtime, options_.address.array_id, held_root.hold_id, kCatalogShard))
        .status();
}

Task<Result<Root>> ShardHolds::read_held_root(const HeldRoot& held_root) const {
    const ShardAddress& address = options_.address;
    return read_root_copy(options_.runtime,
                          {address.array_id, held_root.hold_id, address.shard, held_root.epoch, held_root.revision});
}

Task<HeldSegments> ShardHolds::read_held_segments(HeldRoot held_root) const {
    const Result<Root> root = co_await read_held_root(held_root);
    const Result<ManifestState> state = root.ok() ? decode_manifest_state(root->checkpoint.state) : root.status();
    if (!state.ok()) co_return HeldSegments{{held_root.epoch, UINT64_MAX}, state.status()};
    co_return HeldSegments{get_max_segment_id(*state), co_await read_segments(root->checkpoint.state)};
}

Task<Result<std::vector<ListedSegment>>> ShardHolds::read_segments(Bytes manifest_state, bool omits_lost_runs) const {
    const ChunkReader reader{*options_.background_thread.storage, options_.address};
    co_return co_await run_task_on(*options_.background_thread.tasks,
                                   [=] { return list_manifest_segments(reader, manifest_state, omits_lost_runs); });
}

Task<Result<bool>> ShardHolds::has_lost_sectors(Bytes manifest_state) const {
    const ChunkReader reader{*options_.background_thread.storage, options_.address};
    co_return co_await run_task_on(*options_.background_thread.tasks, [=, tree = version_tree_] {
        return scan_for_lost_sectors(reader, manifest_state, tree);
    });
}

Task<Result<std::vector<ListedSegment>>> ShardHolds::list_whole_segments() const {
    co_return co_await run_task_on(*options_.background_thread.tasks,
                                   [storage = options_.background_thread.storage, address = options_.address] {
                                       return storage->list_segments(address, /*min_strip_count=*/kDriveGroupSize);
                                   });
}

}  // namespace vdarray
