#include "controller/control_plane/restart_verifier.h"

#include "common/mutation.h"
#include "controller/control_plane/topology_discovery.h"
#include "io/retry.h"
#include "log/root_copies.h"

namespace vdarray {
namespace {

constexpr Duration kGuardPollInterval = 10ms;
constexpr Duration kMaxRetryDelay = 1s;
// A takeover that is forced because of silent drives still gives the bucket this long to answer.
constexpr Duration kForcedBucketTimeout = 3s;
// Longer than the interval at which a controller stores its progress on the drives.
constexpr Duration kPeerEvidenceDelay = 1500ms;
constexpr Duration kForkListingInterval = 5s;
// ForkDetector needs less, unless its requests fail.
constexpr Duration kBeaconWatchTimeout = 7s;
constexpr size_t kMaxLostLogCount = kDriveGroupSize - kFenceQuorum;
// Within this time after a catalog root, a running array has copied a later one to the bucket.
constexpr std::chrono::milliseconds kForkDetectionPeriod = 35s;

std::vector<ShardId> list_group_shards(const Topology& topology, size_t drive_group) {
    std::vector<ShardId> shards;
    for (size_t shard = 0; shard < topology.logs.size(); ++shard) {
        if (topology.get_log_drive_group(shard) == drive_group) shards.push_back(shard);
    }
    if (drive_group == kCatalogDriveGroup) shards.push_back(kCatalogShard);
    return shards;
}

// Returns the evidence that each device of the group has stored at a refusal, unless a takeover has followed.
std::vector<LogProgress> list_refused_devices(size_t drive_group, const std::map<ShardId, FenceReports>& shards,
                                              const StoredLogProgress& stored) {
    std::vector<LogProgress> refusals;
    for (const auto& [drive, reply] : stored) {
        if (drive / kDriveGroupSize != drive_group) continue;
        for (const auto& [entry_group, source, progress] : reply.entries) {
            if (entry_group != drive_group || source != LogProgressEntry::kRefusalSource ||
                !shards.contains(progress.shard))
                continue;
            const std::optional<FenceReport>& report = shards.at(progress.shard)[drive % kDriveGroupSize];
            if (report && report->reply.root && report->reply.root->epoch <= progress.epoch)
                refusals.push_back(progress);
        }
    }
    return refusals;
}

// The slots whose device lacks writes of its member in `root`.
SlotMask find_reverted_devices(size_t drive_group, const Root& root, const LogWatermarks& devices,
                               const StoredLogProgress& stored) {
    SlotMask slots = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const auto own_reply = stored.find(drive_group * kDriveGroupSize + slot);
        const std::optional<LogHistory> history = own_reply == stored.end() ? std::nullopt : own_reply->second.history;
        for (const auto& [drive, reply] : stored) {
            if (drive / kDriveGroupSize == drive_group &&
                is_device_reverted(root.members[slot], devices[slot], history, reply))
                slots |= get_slot_bit(slot);
        }
    }
    return slots;
}

// True if a drive sees two controller processes that have never been in a view, and so have no evidence.
bool are_both_controllers_new(const DriveGroup& drives) {
    const auto is_new = [](const auto& observed) { return observed && observed->presence.last_view == Epoch{}; };
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(drives.get_responding_slots(), slot) &&
            std::ranges::all_of(drives.get_report(slot).controllers, is_new))
            return true;
    }
    return false;
}

RestartVerdict make_pending_verdict(size_t drive_group) {
    return {make_error(StatusCode::kUnavailable, "drive group {} has restarted, and its log devices are being checked",
                       drive_group)};
}

}  // namespace

RestartVerifier::RestartVerifier(const Options& options)
    : options_(options),
      progress_(options.runtime.executor, options.config, options.drives, options.workers, options.catalog,
                options.peer) {}

void RestartVerifier::force_until(Instant deadline) {
    force_deadline_ = deadline;
    for (auto& [drive_group, check] : checks_) {
        check.is_loss_accepted |= check.verdict.outage.cause == OutageCause::kOutdatedLogs;
    }
    input_changed_.notify_all();
}

void RestartVerifier::skip_bucket_until(Instant deadline) {
    bucket_skip_deadline_ = deadline;
    input_changed_.notify_all();
}

void RestartVerifier::accept_copies_until(Instant deadline) {
    copy_acceptance_deadline_ = deadline;
    // The originals can have advanced since a comparison ended.
    std::erase_if(checks_, [](const auto& entry) {
        const Check& check = entry.second;
        return check.has_refused_copies && !check.is_loss_accepted && check.verdict.status.ok();
    });
    verdict_changed_.notify_all();
}

bool RestartVerifier::is_forced(const Check& check) const {
    return check.verdict.is_forced || options_.runtime.executor.get_time() < force_deadline_;
}

Task<Result<GetLogProgress::Reply>> RestartVerifier::serve(GetLogProgress request) {
    Result<GetLogProgress::Reply> reply = co_await progress_.serve(request);
    CO_RETURN_IF_ERROR(reply.status());
    reply->has_refused_logs = !refusal_.empty();
    for (const auto& [drive_group, check] : checks_) {
        if (check.is_loss_accepted) std::ranges::copy(check.query.drives, std::back_inserter(reply->accepted_drives));
    }
    co_return reply;
}

Task<RestartVerdict> RestartVerifier::check_restart(RestartQuery query) {
    Executor& executor = options_.runtime.executor;
    const auto is_checked = [&] {
        const auto entry = checks_.find(query.drive_group);
        return entry != checks_.end() && entry->second.query.includes_drives_of(query);
    };
    if (!is_checked()) {
        // Forced takeovers of several shards can have fenced different subsets of the drives.
        RestartQuery group_query =
            make_restart_query(options_.drives.get_drive_group(query.drive_group), query.array_id, query.shard);
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (!query.drives[slot].is_vacant()) group_query.drives[slot] = query.drives[slot];
        }
        checks_.erase(query.drive_group);
        Check& check = checks_.try_emplace(query.drive_group, executor, group_query).first->second;
        check.verdict = make_pending_verdict(query.drive_group);
        restart_listing(check);
        check.comparison_task.spawn(run_comparisons(check));
    }
    const Instant deadline = executor.get_time() + options_.config.array.failure_timeout;
    while (is_checked()) {
        Check& check = checks_.at(query.drive_group);
        RestartVerdict verdict = check.verdict;
        if (!refusal_.empty()) verdict = {absl::DataLossError(refusal_), {OutageCause::kStaleLogs}};
        check.are_copies_accepted |= executor.get_time() < copy_acceptance_deadline_;
        verdict.may_lack_changes |= query.copied_slots != 0;
        if (query.copied_slots != 0 && !check.are_copies_accepted) {
            check.has_refused_copies = true;
            refuse_copies(query, verdict);
        }
        verdict.highest_epoch = check.highest_epochs[query.shard];
        if (verdict.status.ok() || executor.get_time() >= deadline) co_return verdict;
        co_await verdict_changed_.wait_for(deadline - executor.get_time());
    }
    co_return make_pending_verdict(query.drive_group);
}

void RestartVerifier::restart_listing(Check& check) {
    check.is_listing_verified = check.is_listing_exclusive = false;
    check.listing_task.cancel_all();
    check.listing_task.spawn(list_copies(check));
}

// The absence of a later root proves nothing until the bucket is known to be the array's.
Task<> RestartVerifier::list_copies(Check& check) {
    const std::string prefix = get_roots_prefix(check.query.array_id, kNoHold);
    Backoff backoff(options_.runtime.random, 20ms, kMaxRetryDelay);
    while (!check.is_listing_verified) {
        const bool was_only_array = options_.fork_detector.is_only_array();
        const bool was_verified = options_.bucket_guard.check_access().ok();
        const Result<std::vector<RootCopyKey>> keys = co_await list_root_copies_with_hedging(options_.runtime, prefix);
        check.listing_error = keys.status();
        if (!keys.ok()) {
            co_await backoff.wait();
            continue;
        }
        check.newest_copies.clear();
        for (const RootCopyKey& key : *keys) check.newest_copies[key.shard] = key;
        check.is_listing_verified = was_verified && options_.bucket_guard.check_access().ok();
        check.is_listing_exclusive = was_only_array;
        input_changed_.notify_all();
        // The next root copy of another array refuses this one.
        for (Duration elapsed{}; !options_.bucket_guard.check_access().ok(); elapsed += kGuardPollInterval) {
            if (!was_only_array && (options_.fork_detector.is_only_array() || elapsed >= kForkListingInterval)) break;
            co_await sleep_for(kGuardPollInterval);
        }
    }
}

Task<> RestartVerifier::run_comparisons(Check& check) {
    Backoff backoff(options_.runtime.random, options_.config.array.heartbeat_interval, kMaxRetryDelay);
    bool has_waited_for_original = false;
    while (refusal_.empty()) {
        Future<> input_change = input_changed_.wait();
        const Findings findings = co_await compare_group(check);
        check.verdict = make_verdict(check, findings);
        if (check.verdict.status.ok() && !is_forced(check) && findings.fork_detection_delay > 0s &&
            !std::exchange(has_waited_for_original, true)) {
            check.verdict = {make_error(
                StatusCode::kUnavailable,
                "the drives have new addresses and may be a fork; waiting {} s for a sign of the original array",
                findings.fork_detection_delay / 1s + 1)};
            co_await sleep_for(findings.fork_detection_delay);
            check.newest_copies.clear();
            restart_listing(check);
            continue;
        }
        verdict_changed_.notify_all();
        if (check.verdict.status.ok() && !check.verdict.is_forced) break;
        co_await await_with_timeout(std::move(input_change), backoff.get_next_delay());
    }
}

// A new fork is still current, and its disks can have the original's ids. On the original's network, its drives need
// other addresses.
Duration RestartVerifier::compute_fork_detection_delay(const Topology& topology, const Root& catalog_root) const {
    size_t moved_count = 0;
    for (size_t drive = 0; drive < kDriveGroupSize; ++drive) {
        const NodeIdentity* process = options_.drives.find_process(drive);
        moved_count += process != nullptr && process->address != format_node_address(topology.drives[drive]);
    }
    // The mutation needs a fork that is accepted.
    if (moved_count < kWriteQuorum || !is_rule_enabled(Rule::kReportForeignRootCopy)) return 0s;
    const uint64_t now_ms = options_.runtime.executor.get_unix_time_ms();
    const std::chrono::milliseconds age(now_ms - std::min(now_ms, catalog_root.catalog_change_time_ms));
    return kForkDetectionPeriod - std::min(age, kForkDetectionPeriod);
}

// No evidence shows that a copy is current, or that its original has stopped for good.
void RestartVerifier::refuse_copies(const RestartQuery& query, RestartVerdict& verdict) const {
    const DriveGroup& drives = options_.drives.get_drive_group(query.drive_group);
    std::string message = fmt::format("the log devices of {} are copies", drives.get_drive_names(query.copied_slots));
    if (!verdict.status.ok()) message += fmt::format("; {}", get_message(verdict.status));
    ShardOutage& outage = verdict.outage;
    outage.needs_copied_logs = true;
    outage.can_force_takeover |= verdict.status.ok();
    if (outage.cause != OutageCause::kStaleLogs && outage.cause != OutageCause::kOutdatedLogs)
        outage.cause = OutageCause::kCopiedLogs;
    verdict.status = absl::DataLossError(message);
}

RestartVerdict RestartVerifier::make_verdict(const Check& check, const Findings& findings) const {
    const size_t drive_group = check.query.drive_group;
    if (!findings.is_complete && check.verdict.is_forced) return check.verdict;
    if (!findings.catalog_error.ok()) return {findings.catalog_error};
    if (!findings.is_complete) return make_pending_verdict(drive_group);
    const bool is_acceptable = findings.missing_data.empty() || check.is_loss_accepted;
    const Duration elapsed = options_.runtime.executor.get_time() - check.start_time;
    const bool can_force = elapsed >= kForcedBucketTimeout && !findings.has_peer_refused;
    const ArrayActivity other_activity = options_.fork_detector.get_other_activity();
    if (other_activity == ArrayActivity::kRunning && !check.verdict.is_forced) {
        return {absl::UnavailableError(
            "another set of nodes with this array's id is writing to the bucket; stop the fork")};
    }
    if (is_acceptable && !findings.have_other_groups_answered && !is_forced(check)) {
        return {make_error(StatusCode::kUnavailable,
                           "drive group {} has restarted, and waits for {} drives of other drive groups to show that "
                           "its log devices are current",
                           drive_group, kMaxLostLogCount + 1),
                {.cause = OutageCause::kSilentDriveGroups, .can_force_takeover = can_force}};
    }
    if (findings.has_bucket_answered && is_acceptable)
        return {.may_lack_changes = check.is_loss_accepted || is_forced(check)};
    if (findings.has_bucket_answered) {
        return {make_error(StatusCode::kDataLoss, "the log devices of drive group {} are old copies, which lack {}",
                           drive_group, findings.missing_data),
                {.cause = OutageCause::kOutdatedLogs, .can_force_takeover = true}};
    }
    const bool skips_bucket = is_forced(check) || options_.runtime.executor.get_time() < bucket_skip_deadline_;
    if (can_force && is_acceptable && skips_bucket) return {.is_forced = true, .may_lack_changes = true};
    if (!check.is_listing_exclusive && !check.newest_copies.empty() && elapsed < kBeaconWatchTimeout)
        return make_pending_verdict(drive_group);
    const Status error = check.listing_error.ok() ? options_.bucket_guard.check_access() : check.listing_error;
    std::string message = fmt::format(
        "drive group {} has restarted, and waits for the bucket to show that its log devices are current", drive_group);
    if (!error.ok()) message += fmt::format(": {}", get_message(error));
    if (!findings.missing_data.empty()) message += "; they are old copies, which lack " + findings.missing_data;
    return {absl::UnavailableError(message),
            {.cause = findings.missing_data.empty() ? OutageCause::kUnverifiedLogs : OutageCause::kOutdatedLogs,
             .can_force_takeover = can_force}};
}

// The evidence is collected before the drives are read, so an owner that is serving cannot be ahead of their replies.
Task<RestartVerifier::Findings> RestartVerifier::compare_group(Check& check) {
    const RestartQuery& query = check.query;
    const std::map<ShardId, RootCopyKey> copies = check.newest_copies;
    const bool is_listing_exclusive = check.is_listing_exclusive;
    Findings findings{.has_bucket_answered = check.is_listing_verified};
    const std::set<LogProgress> evidence = co_await collect_controller_progress(check, findings);
    const ExchangeLogProgress request{query.array_id};
    const StoredLogProgress stored = co_await progress_.exchange_with_drives(request);
    const Result<CatalogSnapshot> catalog = co_await read_catalog(query);
    if (!catalog.ok()) co_return Findings{.is_complete = false, .catalog_error = catalog.status()};
    const Topology& topology = (*catalog)->topology;
    connect_unlisted_drives(topology);
    findings.have_other_groups_answered = have_other_groups_answered(query, topology, stored);
    const bool is_location_known =
        std::ranges::count((*catalog)->bucket_locations, get_bucket_location(options_.config)) > 0;
    // The verification needs a PUT, which a full bucket refuses.
    findings.has_bucket_answered |= is_listing_exclusive && copies.contains(kCatalogShard) && is_location_known &&
                                    options_.bucket_guard.get_identity() != BucketIdentity::kMismatched;
    GroupReports shards =
        co_await query_shards(query.drive_group, query.array_id, list_group_shards(topology, query.drive_group));
    for (auto& [shard, reports] : shards) {
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (reports[slot] && reports[slot]->member != query.drives[slot]) reports[slot].reset();
        }
        if (copies.contains(shard)) co_await compare_with_copy(check, copies.at(shard), reports, findings);
    }
    // After a forced takeover, only the bucket's evidence counts.
    findings.have_other_groups_answered |= std::ranges::all_of(shards, [](const auto& entry) {
        const Root* root = find_highest_root(entry.second);
        return root != nullptr && is_restart_forced(*root);
    });
    co_await compare_with_evidence(check, shards, evidence, stored, findings);
    co_await compare_other_groups(check, copies, topology, findings);
    const Root* catalog_root = shards.contains(kCatalogShard) ? find_highest_root(shards.at(kCatalogShard)) : nullptr;
    if (catalog_root != nullptr && is_location_known)
        findings.fork_detection_delay = compute_fork_detection_delay(topology, *catalog_root);
    co_return findings;
}

// Before it has the catalog, a controller reaches only the drive groups of its configuration file.
void RestartVerifier::connect_unlisted_drives(const Topology& topology) const {
    std::vector<DriveNodeConfig> drives = options_.runtime.directory->get_config()->drives;
    if (drives.size() >= topology.drives.size()) return;
    drives.insert(drives.end(), topology.drives.begin() + std::ssize(drives), topology.drives.end());
    options_.runtime.directory->set_drives(drives);
    options_.drives.set_drive_group_count(topology.get_drive_group_count());
}

// A blank drive has no evidence, but a drive group that has just been added has only blank ones.
bool RestartVerifier::have_other_groups_answered(const RestartQuery& query, const Topology& topology,
                                                 const StoredLogProgress& stored) const {
    const size_t drive_group_count = topology.get_drive_group_count();
    size_t reply_count = 0;
    size_t formatted_count = 0;
    for (const auto& [drive, reply] : stored) {
        const size_t group = drive / kDriveGroupSize;
        if (group == query.drive_group || group >= drive_group_count) continue;
        ++reply_count;
        formatted_count +=
            options_.drives.get_drive_group(group).get_report(drive % kDriveGroupSize).array_id == query.array_id;
    }
    return formatted_count > kMaxLostLogCount || reply_count >= (drive_group_count - 1) * kFenceQuorum;
}

// Two current devices can satisfy every sample of the progress, while most other records have too few fragments.
std::set<size_t> RestartVerifier::compare_with_watermarks(size_t drive_group, const GroupReports& shards,
                                                          const StoredLogProgress& stored, Findings& findings) const {
    const DriveGroup& drives = options_.drives.get_drive_group(drive_group);
    const LogWatermarks devices = get_watermarks(drives);
    SlotMask running_members = 0;
    SlotMask refused_slots = 0;
    for (const auto& [shard, reports] : shards) {
        const Root* root = find_highest_root(reports);
        if (root == nullptr || shard == kCatalogShard) continue;
        running_members |= drives.get_live_members(root->members);
        const SlotMask reverted_slots = find_reverted_devices(drive_group, *root, devices, stored);
        if (may_have_reverted_record(reports, *root, reverted_slots)) refused_slots |= reverted_slots;
    }
    if (refused_slots != 0) findings.missing_data = "the last writes of " + drives.get_drive_names(refused_slots);
    std::set<size_t> current_drives;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const size_t drive = drive_group * kDriveGroupSize + slot;
        findings.is_complete &= stored.contains(drive) || !has_slot(drives.get_responding_slots(), slot);
        if (refused_slots != 0 ? !has_slot(refused_slots, slot) : has_slot(running_members, slot))
            current_drives.insert(drive);
    }
    return current_drives;
}

Task<> RestartVerifier::compare_with_evidence(Check& check, const GroupReports& shards, std::set<LogProgress> evidence,
                                              const StoredLogProgress& stored, Findings& findings) {
    const RestartQuery& query = check.query;
    for (const auto& [drive, reply] : stored) {
        for (const LogProgressEntry& entry : reply.entries) evidence.insert(entry.progress);
    }
    std::set<size_t> current_drives = compare_with_watermarks(query.drive_group, shards, stored, findings);
    std::optional<LogProgress> missing_progress;
    for (const LogProgress& progress : evidence) {
        if (!shards.contains(progress.shard)) continue;
        check.highest_epochs[progress.shard] = std::max(check.highest_epochs[progress.shard], progress.epoch);
        const LogComparison comparison = compare_with_progress(shards.at(progress.shard), progress, is_forced(check));
        findings.is_complete &= comparison != LogComparison::kUnknown;
        if (comparison == LogComparison::kOld) missing_progress = progress;
    }
    // The evidence is a sample, which a few current devices can satisfy while the rest still lack other records.
    const std::vector<LogProgress> refusals = list_refused_devices(query.drive_group, shards, stored);
    const bool is_refusal_stored = refusals.size() > kMaxLostLogCount;
    if (is_refusal_stored) missing_progress = refusals.front();
    if (missing_progress) {
        findings.missing_data = fmt::format("root {} of epoch {} or record {} of shard {}", missing_progress->revision,
                                            missing_progress->epoch.get_counter(), missing_progress->commit_sequence,
                                            missing_progress->shard);
        if (is_refusal_stored) co_return;
        // Of 3 current devices, which would prolong the refusal, at least one was sent the missing root or record.
        const std::optional<size_t> holder = find_only_holder(shards.at(missing_progress->shard), *missing_progress);
        if (holder && current_drives.empty()) current_drives.insert(query.drive_group * kDriveGroupSize + *holder);
        ExchangeLogProgress request{.array_id = query.array_id, .must_be_durable = true};
        request.entries.push_back(
            {static_cast<uint8_t>(query.drive_group), LogProgressEntry::kRefusalSource, *missing_progress});
        co_await progress_.exchange_with_drives(std::move(request), current_drives);
    }
}

// A connected peer is awaited. Any other gets time to reconnect, or to store a sample of its progress on the drives.
Task<std::set<LogProgress>> RestartVerifier::collect_controller_progress(Check& check, Findings& findings) {
    const ArrayId array_id = check.query.array_id;
    std::vector<Task<Result<GetLogProgress::Reply>>> calls;
    calls.push_back(progress_.serve({array_id}));
    calls.push_back(options_.peer.call(GetLogProgress{array_id}));
    const auto replies = co_await await_all(std::move(calls));
    const Duration elapsed = options_.runtime.executor.get_time() - check.start_time;
    // The verdict on any other drive group follows that on the catalog's, where the peer has stored its sample.
    if (check.query.drive_group == kCatalogDriveGroup &&
        !are_both_controllers_new(options_.drives.get_catalog_drive_group()))
        findings.is_complete &= replies.back().ok() || elapsed >= kPeerEvidenceDelay;
    std::set<LogProgress> evidence;
    for (const Result<GetLogProgress::Reply>& reply : replies) {
        if (!reply.ok()) continue;
        evidence.insert(reply->shards.begin(), reply->shards.end());
        findings.has_peer_refused |= reply->has_refused_logs;
        check.is_loss_accepted |= std::ranges::all_of(check.query.drives, [&](const Member& drive) {
            return std::ranges::count(reply->accepted_drives, drive) > 0;
        });
    }
    co_return evidence;
}

// The catalog has no owner before the verdict on its own drive group.
Task<Result<CatalogSnapshot>> RestartVerifier::read_catalog(const RestartQuery& query) const {
    if (query.drive_group != kCatalogDriveGroup) co_return co_await options_.catalog.read();
    const std::vector<ShardId> shards{kCatalogShard};
    const GroupReports reports = co_await query_shards(kCatalogDriveGroup, query.array_id, shards);
    const Root* root = find_highest_root(reports.at(kCatalogShard));
    if (root == nullptr || count_reports(reports.at(kCatalogShard)) < kFenceQuorum)
        co_return absl::UnavailableError("too few drives returned the catalog");
    Result<Catalog> catalog = decode_catalog(root->checkpoint.state);
    CO_RETURN_IF_ERROR(catalog.status());
    if (catalog->topology.drives.empty()) {
        Root restarted_root = *root;
        restarted_root.members = query.drives;
        const Result<Topology> topology = co_await discover_topology(
            options_.config, options_.drives.get_catalog_drive_group(), restarted_root, catalog->shard_count);
        CO_RETURN_IF_ERROR(topology.status());
        catalog->topology = *topology;
    }
    co_return std::make_shared<const Catalog>(*std::move(catalog));
}

// A reply that is overdue is absent from the result, and the next round asks again.
Task<RestartVerifier::GroupReports> RestartVerifier::query_shards(size_t drive_group, ArrayId array_id,
                                                                  std::vector<ShardId> shards) const {
    DriveGroup& drives = options_.drives.get_drive_group(drive_group);
    GroupReports reports;
    std::vector<Task<>> calls;
    for (const ShardId shard : shards) {
        FenceReports& shard_reports = reports[shard];
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (!has_slot(drives.get_slots_of_array(array_id), slot)) continue;
            const auto store_report = [&report = shard_reports[slot],
                                       member = drives.get_report(slot).member](auto response) {
                if (!response.ok()) return;
                report = {member, {.root = std::move(response->body.root), .held = std::move(response->body.held)}};
            };
            calls.push_back(forward_result(drives.call(slot, QueryShard{shard, /*lists_records=*/true}), store_report));
        }
    }
    co_await await_with_timeout(await_all(std::move(calls)), 2 * options_.config.array.failure_timeout);
    co_return reports;
}

Task<> RestartVerifier::compare_with_copy(Check& check, RootCopyKey key, const FenceReports& reports,
                                          Findings& findings) {
    check.highest_epochs[key.shard] = std::max(check.highest_epochs[key.shard], key.epoch);
    const LogComparison comparison = compare_with_root_copy(reports, key, is_forced(check));
    findings.is_complete &= comparison != LogComparison::kUnknown;
    if (comparison != LogComparison::kOld || !refusal_.empty()) co_return;
    const Result<Root> copy = co_await read_root_copy(options_.runtime, key);
    const Root* root = find_highest_root(reports);
    const std::string description = "the root in " + format_root_copy_key(key);
    if (!copy.ok() && !absl::IsDataLoss(copy.status())) {
        findings.is_complete = false;
        restart_listing(check);
    } else if (!copy.ok() || root == nullptr || has_newer_data(*copy, *root)) {
        refusal_ = "the bucket holds newer data than the log devices, which lack " + description;
        refused_array_id_ = key.array_id;
    } else if (!is_restart_forced(*root)) {
        findings.missing_data = description;
    }
}

// Drive groups can be reverted together, and the bucket may show it for only one of them. If the others started, their
// root copies would outdate their current devices.
Task<> RestartVerifier::compare_other_groups(Check& check, std::map<ShardId, RootCopyKey> copies,
                                             const Topology& topology, Findings& findings) {
    std::vector<Task<GroupReports>> queries;
    for (size_t group = 0; group < options_.drives.get_drive_group_count() && !copies.empty(); ++group) {
        if (group == check.query.drive_group) continue;
        queries.push_back(query_shards(group, check.query.array_id, list_group_shards(topology, group)));
    }
    for (const GroupReports& shards : co_await await_all(std::move(queries))) {
        for (const auto& [shard, reports] : shards) {
            if (!copies.contains(shard) || count_roots(reports) < kDriveGroupSize) continue;
            Findings other_findings;
            co_await compare_with_copy(check, copies.at(shard), reports, other_findings);
            findings.is_complete &= other_findings.is_complete;
        }
    }
}

}  // namespace vdarray
