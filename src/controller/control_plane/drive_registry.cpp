#include "controller/control_plane/drive_registry.h"

#include <spdlog/spdlog.h>

#include <set>

#include "common/mutation.h"
#include "common/names.h"
#include "controller/control_plane/feature_version_service.h"
#include "controller/control_plane/new_drive_check.h"
#include "controller/control_plane/topology_discovery.h"
#include "rpc/handshake.h"
#include "rpc/node_channels.h"

namespace vdarray {
namespace {

// The process has exited, so nothing renews the record.
constexpr Duration kExitRecordLifetime = 30s;
// Exceeds the transfer time of 7 large catalogs. The query of a silent drive fails after array.failure_timeout.
constexpr Duration kFencedCatalogQueryTimeout = 30s;

}  // namespace

DriveRegistry::DriveRegistry(const Runtime& runtime, const Config& config, DriveWatcher& drives,
                             CatalogService& catalog)
    : runtime_(runtime),
      config_(config),
      directory_(*runtime.directory),
      drives_(drives),
      catalog_(catalog),
      spares_(runtime, config, drives, catalog),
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
            if (has_slot(members, index)) moved_drives_.emplace(index, SlotHolder{config_.drives[index]});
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
        const auto& [index, holder] = entry;
        if (is_following() || index >= drives.size()) return true;
        const uint32_t generation = catalog.topology.get_slot_generation(index);
        if (holder.generation == generation) return encode(holder.node) == encode(drives[index]);
        return holder.generation < generation || holder.array_id != catalog.array_id ||
               (holder.is_tentative && catalog_.has_role());
    });
    for (const auto& [index, holder] : moved_drives_) drives[index] = holder.node;
    // The leader has checked the version when it loaded the catalog, and the handshake has for the follower.
    directory_.raise_feature_version(catalog.feature_version).IgnoreError();
    directory_.set_array_id(catalog.array_id);
    directory_.set_drives(drives);
    directory_.set_evicted_drives(catalog.topology.evicted_drives);
    drives_.set_drive_group_count(catalog.topology.get_drive_group_count());
}

Task<> DriveRegistry::run_address_updates() {
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        if (moved_drives_.empty() || !catalog_.get_snapshot()) continue;
        apply_catalog(*catalog_.get_snapshot());
        if (catalog_.get_log() == nullptr) continue;
        const CatalogUpdate store_addresses = [this](Catalog& catalog) {
            for (const auto& [index, holder] : moved_drives_) set_slot_holder(catalog.topology, index, holder);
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

// After a power cut, a takeover needs all 7 drives, and a spare that has lost its log device does not know its slot.
// Other takeovers skip the queries.
Task<> DriveRegistry::discover_slot_holders(ArrayId array_id) {
    if (has_applied_catalog_ ? catalog_.get_snapshot()->topology.evicted_drives.empty() : spares_.list_spares().empty())
        co_return;
    const NewestTopology newest =
        co_await query_newest_topology(drives_.get_catalog_drive_group(), array_id, config_.array.failure_timeout);
    adopt_slot_holders(newest.topology, array_id);
}

// The takeover can fill a vacant slot with a replaced drive, and would lose its quorum when the catalog disconnects
// that drive. The fence can have reached drives with a newer catalog than discover_slot_holders found.
Task<Status> DriveRegistry::check_fenced_drives(ArrayId array_id, std::array<Member, kDriveGroupSize> fenced_drives) {
    if (catalog_.get_log() != nullptr) co_return Status();
    DriveGroup& drive_group = drives_.get_catalog_drive_group();
    const NewestTopology newest = co_await query_newest_topology(drive_group, array_id, kFencedCatalogQueryTimeout);
    bool has_changed = adopt_slot_holders(newest.topology, array_id);
    const SlotMask confirmed_slots = newest.replied_slots & drive_group.get_live_members(fenced_drives);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
        has_changed |= !fenced_drives[slot].is_vacant() && !has_slot(confirmed_slots, slot);
    co_return has_changed ? absl::AbortedError("a fenced drive has been replaced or has failed") : Status();
}

bool DriveRegistry::adopt_slot_holders(const Topology& topology, ArrayId array_id) {
    bool has_changed = false;
    for (size_t index = 0; index < std::min(topology.drives.size(), directory_.get_drive_count()); ++index) {
        const SlotHolder holder{topology.drives[index], topology.get_slot_generation(index), array_id,
                                /*is_tentative=*/true};
        if (holder.generation <= get_slot_generation(index)) continue;
        move_slot(index, holder);
        has_changed = true;
    }
    return has_changed;
}

uint32_t DriveRegistry::get_slot_generation(size_t index) const {
    if (const auto entry = moved_drives_.find(index); entry != moved_drives_.end()) return entry->second.generation;
    return catalog_.get_snapshot() ? catalog_.get_snapshot()->topology.get_slot_generation(index) : 0;
}

// The new address is used before it is stored, because the catalog may need this drive.
void DriveRegistry::move_slot(size_t index, const SlotHolder& holder) {
    spdlog::info("{} is now at {}", holder.node.name, format_node_address(holder.node));
    moved_drives_[index] = holder;
    std::vector<DriveNodeConfig> drives = directory_.get_config()->drives;
    drives[index] = holder.node;
    directory_.set_drives(drives);
}

Result<AnnounceDrive::Reply> DriveRegistry::handle_announcement(const NodeIdentity& drive,
                                                                const AnnounceDrive& announcement) {
    const std::shared_ptr<const Config> config = directory_.get_config();
    if (!announcement.refusal.empty()) {
        const size_t index = std::ranges::find(config->drives, drive.name, &NodeConfig::name) - config->drives.begin();
        if (index < config->drives.size() && drives_.find_process(index) == nullptr) {
            drives_.record_refusal_to_start(index, announcement.refusal);
        } else {
            directory_.record_refusal(drive, absl::FailedPreconditionError(announcement.refusal),
                                      runtime_.executor.get_time(), kExitRecordLifetime);
        }
        return AnnounceDrive::Reply{};
    }
    const DriveSlot slot{drive.index, announcement.slot_generation};
    const bool is_former_drive = slot.is_spare() && announcement.was_replaced;
    const std::optional<DriveSlot> new_slot = find_new_slot(drive, slot);
    if (new_slot && (!is_former_drive || can_assign_former_drive(*new_slot))) return AnnounceDrive::Reply{new_slot};
    if (slot.is_spare()) {
        spares_.record_announcement(drive, announcement);
        const std::optional<ControllerPresence> peer = drives_.get_last_survey().peer;
        return AnnounceDrive::Reply{.peer = peer ? std::optional(peer->node) : std::nullopt};
    }
    if (slot.index >= config->drives.size()) {
        return make_error(StatusCode::kNotFound,
                          "{} is not among the array's {} drives; `vdarray array expand` adds it", drive.name,
                          config->drives.size());
    }
    const uint32_t generation = get_slot_generation(slot.index);
    if (slot.generation > generation) {
        RETURN_IF_ERROR(handle_higher_generation(drive, announcement));
    } else if (slot.generation < generation && is_rule_enabled(Rule::kCompareSlotGenerations)) {
        return handle_lower_generation(drive, announcement);
    } else {
        RETURN_IF_ERROR(handle_current_generation(drive, announcement));
    }
    return AnnounceDrive::Reply{};
}

// The configuration file and an outdated catalog still list a replaced drive in the slot that it has lost.
bool DriveRegistry::can_assign_former_drive(DriveSlot slot) const {
    if (catalog_.has_role()) return true;
    const bool is_peer_active = drives_.get_last_survey().peer.value_or(ControllerPresence{}).is_active;
    return slot.generation > 0 && is_array_confirmed(0) && !is_peer_active;
}

// Only the leader makes a replaced drive discard its log. Any controller directs a node to its assigned slot.
std::optional<DriveSlot> DriveRegistry::find_new_slot(const NodeIdentity& drive, DriveSlot slot) const {
    const std::shared_ptr<const Config> config = directory_.get_config();
    const bool is_blank = drive.array_id == 0;
    const uint16_t index = std::ranges::find(config->drives, drive.name, &NodeConfig::name) - config->drives.begin();
    if (index < config->drives.size()) {
        const DriveSlot assigned_slot{index, get_slot_generation(index)};
        if (slot.index == index)
            return slot.generation < assigned_slot.generation ? std::optional(assigned_slot) : std::nullopt;
        // The drive is a duplicate, or its configuration file has another order.
        if (drives_.find_process(index) != nullptr || (assigned_slot.generation == 0 && !slot.is_spare()))
            return std::nullopt;
        if (is_blank && slot.generation <= get_slot_generation(slot.index)) return assigned_slot;
        // It has started blank with its file's index, and a controller that had not found that slot's holder has used
        // it.
        if (slot.generation < get_slot_generation(slot.index)) return DriveSlot{};
    }
    if (catalog_.get_log() == nullptr || slot.is_spare()) return std::nullopt;
    const uint32_t generation = catalog_.get_snapshot()->topology.get_slot_generation(slot.index);
    const bool becomes_spare =
        is_blank ? slot.generation != generation : slot.generation < generation && spares_.can_reuse_replaced_drives();
    return becomes_spare ? std::optional(DriveSlot{}) : std::nullopt;
}

// The catalog has assigned the slot since this controller read it, or since the configuration file was written.
Status DriveRegistry::handle_higher_generation(const NodeIdentity& drive, const AnnounceDrive& announcement) {
    if (is_following() || drive.array_id == 0 ||
        (!has_applied_catalog_ && !can_identify_array(drive, announcement.node)))
        return absl::UnavailableError("the controller has not read the drive's slot from the catalog yet");
    move_slot(drive.index, {announcement.node, announcement.slot_generation, drive.array_id});
    return {};
}

// Spares can have replaced all of the file's drives, so any node of the file identifies the array if none contradicts
// it.
bool DriveRegistry::can_identify_array(const NodeIdentity& drive, const DriveNodeConfig& node) const {
    if (is_array_confirmed(drive.array_id)) return true;
    const auto is_same_node = [&](const DriveNodeConfig& listed) { return encode(listed) == encode(node); };
    if (std::ranges::none_of(config_.drives, is_same_node) && std::ranges::none_of(config_.spares, is_same_node))
        return false;
    const DriveGroup& drive_group = drives_.get_catalog_drive_group();
    return (drive_group.get_slots_of_array(drive.array_id) | drive_group.get_unreachable_slots()) == kAllSlots;
}

Status DriveRegistry::handle_lower_generation(const NodeIdentity& drive, const AnnounceDrive& announcement) {
    const bool is_listed_drive_of_other_array =
        !has_applied_catalog_ && drive.array_id != 0 && drive.array_id != moved_drives_.at(drive.index).array_id &&
        drive.index < config_.drives.size() && encode(announcement.node) == encode(config_.drives[drive.index]);
    if (is_listed_drive_of_other_array) {
        move_slot(drive.index, {announcement.node, announcement.slot_generation, drive.array_id});
        return absl::UnavailableError("the controller has not read the catalog yet");
    }
    spares_.record_announcement(drive, announcement);
    return make_error(StatusCode::kNotFound,
                      "{} has replaced {}, which becomes a spare once the array is fully redundant",
                      directory_.get_config()->drives[drive.index].name, drive.name);
}

Status DriveRegistry::handle_current_generation(const NodeIdentity& drive, const AnnounceDrive& announcement) {
    const std::shared_ptr<const Config> config = directory_.get_config();
    const Instant now = runtime_.executor.get_time();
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
    move_slot(drive.index, {announcement.node, get_slot_generation(drive.index), drive.array_id});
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
Status DriveRegistry::check_listed_drives(const Topology& topology, std::vector<DriveNodeConfig> drives) const {
    // The file still lists the drives that spares have replaced.
    for (size_t index = 0; index < std::min(drives.size(), topology.drives.size()); ++index) {
        if (topology.get_slot_generation(index) > 0) drives[index] = topology.drives[index];
    }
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
    std::vector<ChannelOptions> new_drives;
    for (size_t index = first_drive_group * kDriveGroupSize; index < config.drives.size(); ++index)
        new_drives.push_back(make_drive_channel_options(runtime, config, index, TrafficClass::kLowLatency));
    const Result<std::vector<Status>> results = co_await check_new_drive_buckets(runtime, std::move(new_drives));
    for (const Status& status : results.value_or(std::vector{results.status()})) {
        if (!status.ok()) co_return make_error(status.code(), "no drive was added, because {}", get_message(status));
    }
    co_return Status();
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
