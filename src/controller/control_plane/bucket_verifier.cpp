#include "controller/control_plane/bucket_verifier.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "segment/beacon_keys.h"

namespace vdarray {
namespace {

constexpr Duration kRoundInterval = 2s;
constexpr Duration kMaxUnverifiedRoundInterval = 500ms;
constexpr Duration kForeignBeaconLifetime = 30s;
constexpr Duration kMinRoundInterval = 5ms;
constexpr Duration kConnectionCheckInterval = 100ms;
constexpr Duration kMinStragglerTimeout = 1s;
constexpr Duration kMinDecidedStragglerTimeout = 100ms;

}  // namespace

BucketVerifier::BucketVerifier(const Runtime& runtime, const Config& config, ControllerIndex index, BucketGuard& guard,
                               DriveWatcher& drives, CatalogService& catalog, ForkDetector& fork_detector)
    : runtime_(runtime),
      location_(get_bucket_location(config)),
      heartbeat_interval_(config.array.heartbeat_interval),
      index_(index),
      guard_(guard),
      drives_(drives),
      catalog_(catalog),
      fork_detector_(fork_detector),
      catalog_updates_(runtime.executor),
      confirmations_(runtime.executor),
      cleanups_(runtime.executor),
      tasks_(runtime.executor) {
    tasks_.spawn(run_rounds());
}

BucketVerifier::Connections BucketVerifier::get_connections() const {
    Connections connections;
    for (size_t drive = 0; drive < drives_.get_drive_group_count() * kDriveGroupSize; ++drive) {
        const DriveGroup& drive_group = drives_.get_drive_group(drive / kDriveGroupSize);
        const size_t slot = drive % kDriveGroupSize;
        if (!has_slot(drive_group.get_responding_slots(), slot) || drive_group.get_report(slot).array_id == 0) continue;
        connections[drive] = drive_group.get_connection_number(slot);
    }
    return connections;
}

// All nodes of a survey start at the same generation, so they find the same beacon if they reach the same bucket.
ReadBucketBeacon BucketVerifier::make_read_request(ArrayId array_id) const {
    return {array_id, index_, written_beacon_.value_or(BucketBeacon()).get_generation()};
}

Task<> BucketVerifier::run_rounds() {
    Duration retry_interval = kMinRoundInterval;
    bool has_written_beacon = false;
    while (true) {
        const Connections connections = get_connections();
        const CatalogSnapshot catalog = catalog_.get_snapshot();
        const ArrayId array_id = catalog ? catalog->array_id : drives_.get_last_survey().array_id;
        const bool was_only_array = fork_detector_.is_only_array();
        const View previous_beacon = written_beacon_;
        const bool is_settled = array_id != 0 && co_await run_round(array_id);
        // The first beacon after a failure lets the next round verify nodes.
        if (!std::exchange(has_written_beacon, written_beacon_ != previous_beacon) &&
            written_beacon_ != previous_beacon) {
            retry_interval = kMinRoundInterval;
        }
        Duration remaining = is_settled ? kRoundInterval : retry_interval;
        const bool is_verified = guard_.get_identity() == BucketIdentity::kVerified;
        retry_interval = std::min(2 * retry_interval, is_verified ? kRoundInterval : kMaxUnverifiedRoundInterval);
        for (; remaining > 0ns && get_connections() == connections && was_only_array == fork_detector_.is_only_array();
             remaining -= kConnectionCheckInterval) {
            co_await sleep_for(std::min(remaining, kConnectionCheckInterval));
            if (catalog_updates_.get_task_count() == 0) catalog_updates_.spawn(store_location());
        }
        if (is_settled || get_connections() != connections) retry_interval = kMinRoundInterval;
    }
}

Task<bool> BucketVerifier::run_round(ArrayId array_id) {
    confirmations_.cancel_all();
    // Otherwise a controller that cannot read its beacon would keep its peer from deleting.
    if (runtime_.executor.get_time() >= foreign_beacon_expiry_time_) drives_.set_fork_detected(false);
    co_await update_known_locations(array_id);
    const Survey survey = co_await take_survey(make_read_request(array_id));
    if (!survey.has_quorum) co_return false;
    const bool is_current = survey.array_view && survey.array_view == written_beacon_;
    if (survey.array_view.value_or(BucketBeacon()).serial_number < announced_serial_number_)
        guard_.advance_generation();
    if (survey.array_view) announce_beacon(array_id, *survey.array_view);
    const bool are_drives_verified = send_verdicts(survey, is_current);
    if (!survey.own_reply) co_return false;
    co_await detect_foreign_beacon(array_id, survey.own_reply->beacon);

    Result<bool> is_acceptable = survey.own_reply->beacon == survey.array_view;
    if (*is_acceptable && !is_current && !survey.own_reply->is_verified) {
        is_acceptable = co_await can_be_array_bucket(array_id, survey.array_view.has_value());
    }
    if (!is_acceptable.ok()) co_return false;
    if (!*is_acceptable) {
        reject_own_view(survey);
        co_return false;
    }
    if (!fork_detector_.is_only_array() || fork_detector_.has_copied_catalog()) co_return false;
    // The drives start their audits when they read a new history. Until they report that, the array must not be
    // healthy.
    const bool is_verified = is_current && !needs_new_history_;
    if (is_verified && guard_.get_identity() == BucketIdentity::kMismatched)
        co_await sleep_for(2 * heartbeat_interval_);
    if (is_verified) guard_.set_verdict(true);
    if (is_verified && written_beacon_->get_generation() != cleaned_generation_ && cleanups_.get_task_count() == 0) {
        cleanups_.spawn(
            forward_result(delete_outdated_beacons(runtime_.object_store, array_id, index_, *written_beacon_),
                           [this, generation = written_beacon_->get_generation()](const Status& status) {
                               if (status.ok()) cleaned_generation_ = generation;
                           }));
    }
    co_await write_next_beacon(array_id, survey.array_view);
    co_return is_verified&& are_drives_verified;
}

Task<BucketVerifier::Survey> BucketVerifier::take_survey(ReadBucketBeacon request) {
    Survey survey{.connections = get_connections()};
    const Instant start_time = runtime_.executor.get_time();
    size_t open_count = survey.connections.size() + 1;
    const Promise<> quorum;
    const Promise<> completion;
    const auto finish_request = [&] {
        if (--open_count == 0) completion.set_value();
        if (survey.drive_replies.size() >= kWriteQuorum) quorum.set_value();
    };
    TaskScope requests(runtime_.executor);
    requests.spawn(forward_result(read_bucket_beacon(runtime_, request), [&](const Result<View>& view) {
        if (!view.ok()) guard_.set_beacon_error(view.status());
        if (view.ok()) survey.own_reply = {*view, guard_.get_identity() == BucketIdentity::kVerified};
        finish_request();
        quorum.set_value();  // Also after an error, because the calls to the drives have no timeout.
    }));
    for (const auto& [drive, connection] : survey.connections) {
        DriveGroup& drive_group = drives_.get_drive_group(drive / kDriveGroupSize);
        requests.spawn(
            forward_result(drive_group.call(drive % kDriveGroupSize, request), [&, drive](const auto& response) {
                if (response.ok()) survey.drive_replies[drive] = response->body;
                finish_request();
            }));
    }
    co_await quorum.get_future();
    const Duration elapsed = runtime_.executor.get_time() - start_time;
    const Duration short_timeout = std::max(kMinDecidedStragglerTimeout, 2 * elapsed);
    co_await await_with_timeout(completion.get_future(), short_timeout);
    // A controller cannot flush until three surveys have verified it. Afterwards it also waits for slow drives.
    if (guard_.get_identity() != BucketIdentity::kUnverified || !is_view_decided(survey)) {
        co_await await_with_timeout(completion.get_future(), std::max(kMinStragglerTimeout - short_timeout, 0ns));
    }
    requests.cancel_all();
    elect_view(survey);
    co_return survey;
}

// One beacon can seem foreign because a drive that had recorded it has been replaced.
Task<> BucketVerifier::detect_foreign_beacon(ArrayId array_id, View beacon) {
    if (!beacon || !attempted_beacon_ || !is_rule_enabled(Rule::kReportForeignRootCopy)) co_return;
    bool is_foreign = false;
    if (beacon->serial_number > highest_serial_number_) {
        highest_serial_number_ = beacon->serial_number;
        is_foreign = co_await fork_detector_.is_foreign_beacon(array_id, index_, *beacon);
    }
    const Instant now = runtime_.executor.get_time();
    has_detected_fork_ = (has_detected_fork_ || is_foreign) && now < foreign_beacon_expiry_time_;
    if (is_foreign) foreign_beacon_expiry_time_ = now + kForeignBeaconLifetime;
    drives_.set_fork_detected(has_detected_fork_);
    guard_.set_fork_running(has_detected_fork_ ||
                            drives_.get_last_survey().peer.value_or(ControllerPresence{}).has_detected_fork);
}

// True if all replies agree, and the drives without a reply cannot outvote them in elect_view.
bool BucketVerifier::is_view_decided(const Survey& survey) const {
    if (!survey.own_reply || survey.drive_replies.size() < kWriteQuorum) return false;
    size_t verified_count = 0;
    size_t missing_verified_count = 0;
    for (const auto& [drive, connection] : survey.connections) {
        if (const auto reply = survey.drive_replies.find(drive); reply != survey.drive_replies.end()) {
            if (reply->second.beacon != survey.own_reply->beacon) return false;
            verified_count += reply->second.is_verified;
        } else if (drive / kDriveGroupSize <
                   drives_.get_drive_group_count()) {  // The count can shrink during a survey.
            const DriveHeartbeat::Reply& report =
                drives_.get_drive_group(drive / kDriveGroupSize).get_report(drive % kDriveGroupSize);
            missing_verified_count += report.local_disk.bucket_identity == BucketIdentity::kVerified;
        }
    }
    return verified_count >= missing_verified_count && 2 * survey.drive_replies.size() > survey.connections.size();
}

// Nodes that were restarted with a wrong configuration are unverified, so no number of them outvotes the others.
void BucketVerifier::elect_view(Survey& survey) const {
    struct Votes {
        size_t verified_count = 0;
        size_t drive_count = 0;
    };
    std::map<View, Votes> votes;
    if (survey.own_reply) votes[survey.own_reply->beacon].verified_count += survey.own_reply->is_verified;
    for (const auto& [drive, reply] : survey.drive_replies) {
        votes[reply.beacon].verified_count += reply.is_verified;
        ++votes[reply.beacon].drive_count;
    }
    const auto winner = std::ranges::max_element(votes, {}, [](const auto& entry) {
        const auto& [view, count] = entry;
        return std::tuple(count.verified_count, view && count.drive_count >= kWriteQuorum, count.drive_count,
                          view ? view->serial_number : 0);
    });
    if (winner == votes.end()) return;
    survey.has_verified_voter = winner->second.verified_count > 0;
    survey.array_view = winner->first;
    // During an outage of the array's bucket, only the nodes at another one can read a beacon.
    const bool has_verified_drive = std::ranges::any_of(drives_.get_statuses(), [](const DriveStatus& drive) {
        return drive.is_responding && drive.report.local_disk.bucket_identity == BucketIdentity::kVerified;
    });
    const bool has_witnesses =
        winner->second.drive_count >= kWriteQuorum && (survey.has_verified_voter || !has_verified_drive);
    // Flush must continue even if few drives or none have access to the bucket.
    const bool is_own_view = survey.own_reply && survey.own_reply->beacon == survey.array_view;
    const bool has_verified_witness = is_own_view && winner->second.verified_count > survey.own_reply->is_verified;
    survey.has_quorum = has_witnesses || (is_own_view && survey.connections.size() >= kWriteQuorum &&
                                          (has_verified_witness || is_location_known()));
}

bool BucketVerifier::is_location_known() const {
    return known_locations_ && std::ranges::count(*known_locations_, location_) > 0;
}

// A controller in standby has no catalog, and must be verified before it can replace a leader without bucket access.
Task<> BucketVerifier::update_known_locations(ArrayId array_id) {
    if (const CatalogSnapshot catalog = catalog_.get_snapshot()) {
        known_locations_ = catalog->bucket_locations;
        co_return;
    }
    if (guard_.get_identity() == BucketIdentity::kVerified) co_return;
    // A drive with a hung log device never replies, so a quorum of roots ends the wait.
    std::vector<Root> roots;
    size_t open_count = kDriveGroupSize;
    const Promise<> completion;
    TaskScope queries(runtime_.executor);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        auto query = drives_.get_catalog_drive_group().call(slot, QueryShard{kCatalogShard});
        queries.spawn(forward_result(std::move(query), [&](const auto& response) {
            if (response.ok() && response->body.root && response->body.root->array_id == array_id) {
                roots.push_back(*response->body.root);
            }
            if (--open_count == 0 || roots.size() >= kFenceQuorum) completion.set_value();
        }));
    }
    co_await await_with_timeout(completion.get_future(), kRoundInterval);
    queries.cancel_all();
    if (roots.size() < kFenceQuorum) co_return;
    const Result<Catalog> catalog = decode_catalog(std::ranges::max(roots, {}, &Root::get_version).checkpoint.state);
    if (catalog.ok()) known_locations_ = catalog->bucket_locations;
}

// The beacon can have followed a changed route, so no node may expect it before the drives have read it.
Task<> BucketVerifier::confirm_beacon(ArrayId array_id) {
    const Survey survey = co_await take_survey(make_read_request(array_id));
    if (!survey.has_quorum) co_return;
    if (survey.array_view == written_beacon_) announce_beacon(array_id, *written_beacon_);
    if (survey.own_reply && survey.own_reply->beacon != survey.array_view) reject_own_view(survey);
}

void BucketVerifier::reject_own_view(const Survey& survey) {
    // What this controller uploaded since the last round can be in the other bucket.
    needs_new_history_ |= survey.own_reply->is_verified && is_rule_enabled(Rule::kRepeatMisroutedUploads);
    guard_.set_verdict(false);
}

void BucketVerifier::announce_beacon(ArrayId array_id, const BucketBeacon& beacon) {
    const SetExpectedBeacon message{array_id, index_, beacon.serial_number, beacon.get_generation()};
    announced_serial_number_ = beacon.serial_number;
    guard_.set_expected_beacon(message);
    for (const auto& [drive, connection] : get_connections()) {
        if (Channel* channel = drives_.get_drive_group(drive / kDriveGroupSize).get_channel(drive % kDriveGroupSize))
            channel->send(message);
    }
}

bool BucketVerifier::send_verdicts(const Survey& survey, bool is_current) {
    Connections connections = get_connections();
    size_t verified_count = 0;
    for (const auto& [drive, reply] : survey.drive_replies) {
        const uint64_t connection = survey.connections.at(drive);
        if (!connections.contains(drive) || connections[drive] != connection) continue;
        Channel* channel = drives_.get_drive_group(drive / kDriveGroupSize).get_channel(drive % kDriveGroupSize);
        if (channel == nullptr) continue;
        const bool is_beacon_fresh =
            connections_before_write_.contains(drive) && connections_before_write_[drive] == connection;
        if (reply.beacon != survey.array_view) {
            if (survey.array_view || survey.has_verified_voter) channel->send(SetBucketVerdict{false});
        } else if (reply.is_verified) {
            ++verified_count;
        } else if (is_current && (is_beacon_fresh || !is_rule_enabled(Rule::kVerifyWithFreshBeacon))) {
            channel->send(SetBucketVerdict{true});
            ++verified_count;
        }
    }
    return verified_count == survey.connections.size();
}

// Precedes the first beacon, which is the only object that an unverified node writes.
Task<Result<bool>> BucketVerifier::can_be_array_bucket(ArrayId array_id, bool has_beacon) {
    // This controller's beacon did not change while it was down, so only its peer's can show a stale copy.
    const Survey survey = co_await take_survey({array_id, static_cast<ControllerIndex>(1 - index_)});
    if (!survey.has_quorum || !survey.own_reply) co_return absl::UnavailableError("too few nodes read the beacon");
    if (survey.own_reply->beacon != survey.array_view) {
        // The peer can have replaced it during the survey.
        const Survey repetition = co_await take_survey({array_id, static_cast<ControllerIndex>(1 - index_)});
        if (repetition.own_reply && repetition.own_reply->beacon != repetition.array_view) co_return false;
        co_return absl::UnavailableError("the peer's beacon has changed");
    }
    if (has_beacon || survey.array_view) co_return true;
    const Result<ObjectListing> listing = co_await runtime_.object_store.list_objects(get_array_prefix(array_id), "");
    CO_RETURN_IF_ERROR(listing.status());
    // Strips prove nothing: a misconfigured drive of an earlier release uploaded them to any bucket.
    const auto is_evidence = [](const FileEntry& object) { return !parse_object_key(object.name); };
    if (std::ranges::any_of(listing->objects, is_evidence)) co_return true;
    if (!is_rule_enabled(Rule::kAdoptEmptyBucketOnlyAtKnownLocation)) co_return true;
    if (!known_locations_) co_return absl::UnavailableError("the catalog has not been read");
    co_return is_location_known();
}

Task<> BucketVerifier::write_next_beacon(ArrayId array_id, View previous) {
    const bool is_lost = written_beacon_ && previous != written_beacon_ && (!previous || previous != attempted_beacon_);
    BucketBeacon beacon = previous.value_or(BucketBeacon());
    if (!previous || is_lost || needs_new_history_) {
        beacon.history_id = runtime_.random.generate_id();
        if (!co_await put_object(get_marker_key(array_id), Buffer(), /*must_repeat=*/true)) co_return;
    }
    // The time keeps it above that of any earlier copy, also after the bucket has lost its beacons.
    beacon.serial_number = std::max(beacon.serial_number + 1, runtime_.executor.get_unix_time_ms());
    if (previous) ++beacon.write_index;
    beacon.nonce = static_cast<uint32_t>(runtime_.random.generate_id());
    beacon.is_recorded = co_await fork_detector_.record_beacon(array_id, index_, beacon.serial_number);
    beacon.upload_duration_ms = std::min<uint64_t>(upload_time_ / 1ms, BucketBeacon::kMaxUploadDurationMs);
    attempted_beacon_ = beacon;
    highest_serial_number_ = std::max(highest_serial_number_, beacon.serial_number);
    Connections connections = get_connections();
    const std::string key = get_beacon_generation_key(array_id, index_, beacon.get_generation());
    bool is_written = false;
    const Instant start_time = runtime_.executor.get_time();
    // A late original looks like a rollback, but no upload counts while the beacon is absent.
    Task<> upload =
        forward_result(put_object(key, Buffer::copy_from(encode_bucket_beacon(beacon)), /*must_repeat=*/!previous),
                       [&](bool is_ok) { is_written = is_ok; });
    if (previous) upload = await_either(std::move(upload), wait_for_beacon_loss(array_id));
    co_await std::move(upload);
    if (!is_written) co_return;
    if (is_lost) {
        spdlog::error("the bucket had lost the last change of {}; the drives upload every live strip that it lacks",
                      key);
    }
    written_beacon_ = beacon;
    upload_time_ = runtime_.executor.get_time() - start_time;
    if (guard_.get_identity() == BucketIdentity::kVerified) confirmations_.spawn(confirm_beacon(array_id));
    connections_before_write_ = std::move(connections);
    needs_new_history_ = false;
}

// No upload counts while the beacon is absent or outdated, so its replacement must not wait for a request that hangs.
Task<> BucketVerifier::wait_for_beacon_loss(ArrayId array_id) {
    while (true) {
        co_await sleep_for(kRoundInterval);
        const Result<View> view = co_await read_bucket_beacon(runtime_, make_read_request(array_id));
        if (view.ok() && (!*view || (*view)->serial_number < announced_serial_number_)) co_return;
    }
}

Task<bool> BucketVerifier::put_object(std::string key, Buffer data, bool must_repeat) {
    // The runtime's store repeats every unanswered PUT until the controller is verified.
    const bool is_verified = guard_.get_identity() == BucketIdentity::kVerified;
    ObjectStore& store = must_repeat && is_verified ? repeating_policy_ : runtime_.object_store;
    const Status status = co_await store.put_object(std::move(key), std::move(data));
    guard_.set_beacon_error(status);
    co_return status.ok();
}

Task<> BucketVerifier::store_location() {
    const CatalogSnapshot catalog = catalog_.get_snapshot();
    if (guard_.get_identity() != BucketIdentity::kVerified || !catalog) co_return;
    if (catalog->bucket_locations[index_] == location_) co_return;
    // The next call repeats a failed update.
    std::ignore = co_await catalog_.update([index = index_, location = location_](Catalog& edited) {
        edited.bucket_locations[index] = location;
        return Status();
    });
}

}  // namespace vdarray
