// Keeps this controller's list of drives equal to the catalog's, and changes the catalog's: when a drive has a new
// address or log device, and when the array is expanded. Tells spares and replaced drives their slots.
#pragma once

#include "controller/control_plane/catalog_service.h"
#include "controller/control_plane/drive_watcher.h"
#include "controller/control_plane/slot_holder.h"
#include "controller/control_plane/spare_pool.h"

namespace vdarray {

class DriveRegistry {
public:
    DriveRegistry(const Runtime& runtime, const Config& config, DriveWatcher& drives, CatalogService& catalog);

    // Call before the workers receive `catalog`.
    void apply_catalog(const Catalog& catalog);
    // Succeeds if this controller uses the address in `announcement`, has a new slot for the drive, or lists it as a
    // spare.
    Result<AnnounceDrive::Reply> handle_announcement(const NodeIdentity& drive, const AnnounceDrive& announcement);
    // Call before a takeover of the catalog. Connects to the spares that the drives' newest catalog names.
    Task<> discover_slot_holders(ArrayId array_id);
    // Call after the catalog's fence. Gives kAborted if the newest catalog on `fenced_drives` has replaced one of them.
    Task<Status> check_fenced_drives(ArrayId array_id, std::array<Member, kDriveGroupSize> fenced_drives);
    // See ControllerNode.
    Task<Result<size_t>> expand_array(std::vector<DriveNodeConfig> drives);
    SparePool& get_spares() { return spares_; }

private:
    uint32_t get_slot_generation(size_t index) const;
    void move_slot(size_t index, const SlotHolder& holder);
    // Returns whether a slot has changed.
    bool adopt_slot_holders(const Topology& topology, ArrayId array_id);
    bool can_assign_former_drive(DriveSlot slot) const;
    std::optional<DriveSlot> find_new_slot(const NodeIdentity& drive, DriveSlot slot) const;
    Status handle_higher_generation(const NodeIdentity& drive, const AnnounceDrive& announcement);
    Status handle_current_generation(const NodeIdentity& drive, const AnnounceDrive& announcement);
    // Always gives an error.
    Status handle_lower_generation(const NodeIdentity& drive, const AnnounceDrive& announcement);
    bool can_identify_array(const NodeIdentity& drive, const DriveNodeConfig& node) const;
    bool is_following() const { return catalog_.has_role() && catalog_.get_log() == nullptr; }
    // `array_id` is 0 for a blank drive, which suits any array.
    bool is_array_confirmed(ArrayId array_id) const;
    Status check_announced_drive(const NodeIdentity& drive, const Config& config);
    // True if this controller's file has `name` at `index`, and none of `known_drives` has that name.
    bool is_drive_renamed(std::span<const DriveNodeConfig> known_drives, size_t index, const std::string& name) const;
    Status check_listed_drives(const Topology& topology, std::vector<DriveNodeConfig> drives) const;
    Task<> run_address_updates();
    std::vector<uint64_t> list_device_ids(const Topology& topology) const;
    Task<> run_device_id_updates();
    Task<Status> probe_new_drives(Config config, size_t first_drive_group);

    Runtime runtime_;
    const Config& config_;
    NodeDirectory& directory_;
    DriveWatcher& drives_;
    CatalogService& catalog_;
    DuplicateFilter duplicates_;
    SparePool spares_;
    std::map<size_t, SlotHolder> moved_drives_;  // By index: addresses that the catalog does not have yet.
    bool has_applied_catalog_ = false;
    Instant watch_start_time_;  // When this controller began to connect to the addresses of the file or the catalog.
    TaskScope tasks_;
};

// Gives an error unless `drives` consists of the drives of `topology`, followed by whole drive groups.
Status check_expansion(const Topology& topology, const std::vector<DriveNodeConfig>& drives);

}  // namespace vdarray
