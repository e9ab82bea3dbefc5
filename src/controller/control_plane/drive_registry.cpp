#include "controller/control_plane/drive_registry.h"

#include <spdlog/spdlog.h>

#include <set>

#include "common/names.h"
#include "controller/control_plane/feature_version_service.h"
#include "rpc/handshake.h"
#include "rpc/node_channels.h"
#include "segment/bucket_guard.h"

namespace vdarray {
namespace {

// The process has exited, so nothing renews the record.
constexpr Duration kExitRecordLifetime = 30s;
constexpr Duration kBucketCheckTimeout = 10s;

// Repeats `attempt` until it succeeds. At `deadline`, returns its last error.
Task<Status> retry_until_deadline(Instant deadline, Duration interval, std::function<Task<Status>()> attempt) {
    const Executor& executor = co_await GetExecutor{};
    Status status = absl::DeadlineExceededError("the object store does not respond");
    while (executor.get_time() < deadline) {
        status = (co_await await_with_timeout(attempt(), deadline - executor.get_time())).value_or(status);
        if (status.ok()) break;
        co_await sleep_for(interval);
    }
    co_return status;
}

// `runtime` is protected by a BucketGuard, so the listing fails unless this controller reaches the array's bucket.
Task<Status> read_expected_beacon(Runtime runtime, ReadBucketBeacon request, BucketBeacon& beacon) {
    const std::string key = get_beacon_key(request.array_id, request.controller);
    CO_RETURN_IF_ERROR((co_await runtime.object_store.list_objects(key, "")).status());
    const Result<Buffer> object = co_await runtime.object_store.get_object(key, std::nullopt);
    CO_RETURN_IF_ERROR(object.status());
    const Result<BucketBeacon> decoded = decode_bucket_beacon(*object);
    if (decoded.ok()) beacon = *decoded;
    co_return decoded.status();
}

Task<Status> read_drive_beacon(Runtime runtime, ChannelOptions options, ReadBucketBeacon request,
                               BucketBeacon& beacon) {
    const auto client = co_await connect_channel(runtime, options);
    CO_RETURN_IF_ERROR(client.status());
    const auto response = co_await (*client)->get_channel()->call(request);
    if (response.ok()) beacon = response->body.beacon.value_or(BucketBeacon());
    co_return response.status();
}

// Each new drive must read this controller's current beacon, or a later one. See BucketVerifier.
Task<Status> check_new_drive_buckets(Runtime runtime, const Config& config, size_t first_index) {
    if (first_index == config.drives.size()) co_return Status();
    const NodeIdentity identity = runtime.directory->get_identity();
    const ReadBucketBeacon request{identity.array_id, static_cast<ControllerIndex>(identity.index)};
    const auto retry_read = std::bind_front(retry_until_deadline, runtime.executor.get_time() + kBucketCheckTimeout,
                                            config.array.heartbeat_interval);
    const auto make_refusal = [](std::string_view name, std::string_view cause) {
        return make_error(StatusCode::kFailedPrecondition,
                          "no drive was added, because {} does not reach the array's bucket: {}", name, cause);
    };
    BucketBeacon expected;
    const Status status = co_await retry_read([&] { return read_expected_beacon(runtime, request, expected); });
    if (!status.ok()) co_return make_refusal(identity.name, get_message(status));

    std::vector<BucketBeacon> beacons(config.drives.size());
    std::vector<Task<Status>> reads;
    for (size_t index = first_index; index < config.drives.size(); ++index) {
        reads.push_back(retry_read([&, index] {
            const ChannelOptions options =
                make_drive_channel_options(runtime, config, index, TrafficClass::kLowLatency);
            return read_drive_beacon(runtime, options, request, beacons[index]);
        }));
    }
    const std::vector<Status> results = co_await await_all(std::move(reads));
    for (size_t index = first_index; index < config.drives.size(); ++index) {
        const std::string& name = config.drives[index].name;
        const Status& result = results[index - first_index];
        if (!result.ok()) co_return make_refusal(name, get_message(result));
        if (beacons[index].serial_number >= expected.serial_number) continue;
        co_return make_refusal(
            name, "it reaches another one or a stale copy; correct its object_store.endpoint, and restart it");
    }
    co_return Status();
}

}  // namespace

DriveRegistry::DriveRegistry(const Runtime& runtime, const Config& config, DriveWatcher& drives,
                             CatalogService& catalog)
    : runtime_(runtime),
      config_(config),
      directory_(*runtime.directory),
      drives_(drives),
      catalog_(catalog),
      watch_start_time_(runtime.executor.get_time()),
      tasks_(runtime.executor) {
    tasks_.spawn(run_address_updates());
    tasks_.spawn(run_device_id_updates());
    tasks_.spawn(run_feature_version_service(runtime, drives, catalog));
}

void DriveRegistry::apply_catalog(const Catalog& catalog) {
    std::vector<DriveNodeConfig> drives = catalog.topology.drives;
    if (!std::exchange(has_applied_catalog_, true)) {
        // All addresses may have changed while the array was stopped, so the members that supplied the catalog keep the
        // file's. Any other process there can be a duplicate or a replaced drive, and must announce itself.
        const SlotMask members = catalog_.get_log() != nullptr ? catalog_.get_log()->get_live_members() : 0;
        for (size_t index = 0; index < kDriveGroupSize; ++index) {
            if (has_slot(members, index)) moved_drives_.emplace(index, config_.drives[index]);
        }
        watch_start_time_ = runtime_.executor.get_time();
        if (config_.drives.size() != drives.size()) {
            spdlog::warn(
                "the array has {} drives and the configuration file lists {}; only `vdarray array expand` "
                "changes the array's drives",
                drives.size(), config_.drives.size());
        }
    }
    std::erase_if(moved_drives_, [&](const auto& entry) {
        return is_following() || entry.first >= drives.size() || encode(entry.second) == encode(drives[entry.first]);
    });
    for (const auto& [index, node] : moved_drives_) drives[index] = node;
    // The leader has checked the version when it loaded the catalog, and the handshake has for the follower.
    directory_.raise_feature_version(catalog.feature_version).IgnoreError();
    directory_.set_array_id(catalog.array_id);
    directory_.set_drives(drives);
    drives_.set_drive_group_count(catalog.topology.get_drive_group_count());
}

Task<> DriveRegistry::run_address_updates() {
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        if (moved_drives_.empty() || !catalog_.get_snapshot()) continue;
        apply_catalog(*catalog_.get_snapshot());
        if (catalog_.get_log() == nullptr) continue;
        const CatalogUpdate store_addresses = [this](Catalog& catalog) {
            for (const auto& [index, node] : moved_drives_) catalog.topology.drives[index] = node;
            return Status();
        };
        (co_await catalog_.update(store_addresses)).IgnoreError();
    }
}

std::vector<uint64_t> DriveRegistry::list_device_ids(const Topology& topology) const {
    std::vector<uint64_t> device_ids = topology.device_ids;
    for (size_t drive = 0; drive < topology.drives.size(); ++drive) {
        if (drives_.find_process(drive) == nullptr) continue;
        const uint64_t id =
            drives_.get_drive_group(drive / kDriveGroupSize).get_report(drive % kDriveGroupSize).device_id;
        if (id == topology.get_device_id(drive)) continue;
        device_ids.resize(topology.drives.size());
        device_ids[drive] = id;
    }
    return device_ids;
}

Task<> DriveRegistry::run_device_id_updates() {
    const CatalogUpdate store_device_ids = [this](Catalog& catalog) {
        catalog.topology.device_ids = list_device_ids(catalog.topology);
        return Status();
    };
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        const CatalogSnapshot catalog = catalog_.get_snapshot();
        if (catalog && catalog_.get_log() != nullptr &&
            list_device_ids(catalog->topology) != catalog->topology.device_ids)
            (co_await catalog_.update(store_device_ids)).IgnoreError();
    }
}

// The new address is used before it is stored, because the catalog may need this drive.
Status DriveRegistry::handle_announcement(const NodeIdentity& drive, const AnnounceDrive& announcement) {
    const std::shared_ptr<const Config> config = directory_.get_config();
    const Instant now = runtime_.executor.get_time();
    if (drive.index >= config->drives.size()) {
        return make_error(StatusCode::kNotFound,
                          "{} is not among the array's {} drives; `vdarray array expand` adds it", drive.name,
                          config->drives.size());
    }
    if (!announcement.refusal.empty()) {
        const size_t index = std::ranges::find(config->drives, drive.name, &NodeConfig::name) - config->drives.begin();
        if (index < config->drives.size() && drives_.find_process(index) == nullptr) {
            drives_.record_refusal_to_start(index, announcement.refusal);
        } else {
            directory_.record_refusal(drive, absl::FailedPreconditionError(announcement.refusal), now,
                                      kExitRecordLifetime);
        }
        return {};
    }
    if (Status status = check_announced_drive(drive, *config); !status.ok()) {
        if (!absl::IsUnavailable(status)) directory_.record_refusal(drive, status, now);
        return status;
    }
    if (encode(announcement.node) == encode(config->drives[drive.index])) {
        // Success ends the announcements, and the catalog can still replace the file's name or address.
        return has_applied_catalog_ ? Status() : absl::UnavailableError("the controller has not read the catalog yet");
    }
    if (is_following()) return absl::UnavailableError("the leader has not stored the address yet");
    if (now - watch_start_time_ < 2 * config_.array.failure_timeout)
        return absl::UnavailableError("the controller is still connecting to the drive's last address");
    if (!has_applied_catalog_ && !is_array_confirmed(drive.array_id))
        return absl::UnavailableError("the drives in the controller's file have not confirmed this drive's array");
    spdlog::info("{} is now at {}", drive.name, drive.address);
    std::vector<DriveNodeConfig> drives = config->drives;
    drives[drive.index] = moved_drives_[drive.index] = announcement.node;
    directory_.set_drives(drives);
    return {};
}

// The drives of an earlier array announce themselves too, so only those of the file decide which array this is.
bool DriveRegistry::is_array_confirmed(ArrayId array_id) const {
    size_t confirmation_count = 0;
    for (size_t index = 0; index < kDriveGroupSize; ++index) {
        const NodeIdentity* process = drives_.find_process(index);
        confirmation_count +=
            process != nullptr && process->array_id != 0 && (array_id == 0 || process->array_id == array_id);
    }
    // The file must locate kFenceQuorum drives, of which as many as the failure budget can be blank.
    return confirmation_count >= kFenceQuorum - (kDriveGroupSize - kFenceQuorum);
}

Status DriveRegistry::check_announced_drive(const NodeIdentity& drive, const Config& config) {
    // The log device of a drive that has an array id has confirmed its index.
    const size_t index = std::ranges::find(config.drives, drive.name, &NodeConfig::name) - config.drives.begin();
    if (drive.array_id == 0 && index != drive.index && !is_drive_renamed(config.drives, drive.index, drive.name)) {
        return make_error(StatusCode::kFailedPrecondition,
                          "{} has index {} in its configuration file, where the array has {}", drive.name, drive.index,
                          config.drives[drive.index].name);
    }
    const NodeIdentity* holder = drives_.find_process(drive.index);
    if (holder != nullptr && holder->process_id == drive.process_id) return {};
    return duplicates_.check_contender(drive, holder, config_.array.failure_timeout, runtime_.executor.get_time());
}

bool DriveRegistry::is_drive_renamed(std::span<const DriveNodeConfig> known_drives, size_t index,
                                     const std::string& name) const {
    return index < config_.drives.size() && config_.drives[index].name == name &&
           std::ranges::count(known_drives, name, &NodeConfig::name) == 0;
}

// The catalog has a renamed drive's old name until the drive has announced itself. A new drive may use neither name.
Status DriveRegistry::check_listed_drives(const Topology& topology, const std::vector<DriveNodeConfig>& drives) const {
    Topology renamed_topology = topology;
    std::vector<DriveNodeConfig> drives_with_stored_names = drives;
    for (size_t index = 0; index < std::min(drives.size(), topology.drives.size()); ++index) {
        if (is_drive_renamed(topology.drives, index, drives[index].name))
            std::swap(renamed_topology.drives[index].name, drives_with_stored_names[index].name);
    }
    RETURN_IF_ERROR(check_expansion(renamed_topology, drives));
    return check_expansion(topology, drives_with_stored_names);
}

Task<Result<size_t>> DriveRegistry::expand_array(std::vector<DriveNodeConfig> drives) {
    const Result<CatalogSnapshot> current = co_await catalog_.read();
    CO_RETURN_IF_ERROR(current.status());
    const Topology& topology = (*current)->topology;
    CO_RETURN_IF_ERROR(check_listed_drives(topology, drives));
    Config expanded_config = config_;
    expanded_config.drives = drives;
    const Status probe = co_await probe_new_drives(std::move(expanded_config), topology.get_drive_group_count());
    if (!probe.ok()) {
        // A concurrent request can have added the drives, which are then no longer blank.
        const Result<CatalogSnapshot> latest = co_await catalog_.read();
        CO_RETURN_IF_ERROR(latest.status());
        if ((*latest)->topology.drives.size() < drives.size()) co_return probe;
    }
    const CatalogUpdate append_drives = [this, drives](Catalog& catalog) {
        RETURN_IF_ERROR(check_listed_drives(catalog.topology, drives));
        std::vector<DriveNodeConfig>& stored = catalog.topology.drives;
        stored.insert(stored.end(), drives.begin() + std::ssize(stored), drives.end());
        return Status();
    };
    CO_RETURN_IF_ERROR((co_await catalog_.update(append_drives)).status());
    co_return drives.size() - topology.drives.size();
}

// The handshake compares each drive's name, index, array and settings. An expansion cannot be undone, so both ports of
// every drive must answer.
Task<Status> DriveRegistry::probe_new_drives(Config config, size_t first_drive_group) {
    const NodeIdentity identity = directory_.get_identity();
    const auto directory =
        std::make_shared<NodeDirectory>(config, identity.role, identity.index, identity.process_id, identity.release);
    CO_RETURN_IF_ERROR(directory->raise_feature_version(identity.feature_version));
    directory->set_array_id(identity.array_id);
    directory->set_last_view(identity.last_view);
    directory->set_secrets(directory_.get_secrets());
    Runtime runtime = runtime_;
    runtime.directory = directory.get();
    const Instant deadline = runtime.executor.get_time() + 3 * config.array.failure_timeout;
    for (size_t index = first_drive_group * kDriveGroupSize; index < config.drives.size(); ++index) {
        for (const TrafficClass traffic_class : {TrafficClass::kLowLatency, TrafficClass::kBulk}) {
            const ChannelOptions options = make_drive_channel_options(runtime, config, index, traffic_class);
            while (true) {
                const auto client = co_await connect_channel(runtime, options);
                const Status& status = client.status();
                // A root from a fork of this array could outrank that of a log that moves there.
                if (status.ok() && (*client)->get_channel()->get_peer().array_id != 0) {
                    co_return make_error(StatusCode::kFailedPrecondition,
                                         "no drive was added, because {} is not blank; wipe its log device",
                                         options.server_name);
                }
                if (status.ok()) break;
                if (is_handshake_refusal(status) || runtime.executor.get_time() > deadline) {
                    co_return make_error(
                        StatusCode::kFailedPrecondition, "no drive was added, because {} at {}:{} is not ready: {}",
                        options.server_name, options.address.host, options.address.port, get_message(status));
                }
                co_await sleep_for(config.array.heartbeat_interval);
            }
        }
    }
    co_return co_await check_new_drive_buckets(runtime, config, first_drive_group * kDriveGroupSize);
}

Status check_expansion(const Topology& topology, const std::vector<DriveNodeConfig>& drives) {
    if (drives.size() < topology.drives.size() || drives.size() % kDriveGroupSize != 0 ||
        drives.size() > kMaxDriveCount) {
        return make_error(StatusCode::kInvalidArgument,
                          "{} drives are listed; list the array's {}, then whole drive groups of {}, up to {} drives",
                          drives.size(), topology.drives.size(), kDriveGroupSize, kMaxDriveCount);
    }
    std::set<std::string> names;
    for (size_t index = 0; index < drives.size(); ++index) {
        const std::string& name = drives[index].name;
        RETURN_IF_ERROR(validate_name(name, "drive name"));
        if (index < topology.drives.size() && name != topology.drives[index].name) {
            return make_error(StatusCode::kInvalidArgument,
                              "{} is listed at index {}, where the array has {}; list new drives last", name, index,
                              topology.drives[index].name);
        }
        if (!names.insert(name).second) {
            return make_error(StatusCode::kInvalidArgument, "two drives are named {}; rename the new one", name);
        }
    }
    return {};
}

}  // namespace vdarray
