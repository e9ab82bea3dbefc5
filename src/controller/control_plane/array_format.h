// Puts an array on blank drives. Formatting is resumable, and needs every drive to respond.
#pragma once

#include "catalog/catalog.h"
#include "log/drive_group.h"

namespace vdarray {

// Writes first roots. They have no view, and a controller's first fence gives a drive one, which ends the formatting.
class ArrayFormatter {
public:
    ArrayFormatter(const Runtime& runtime, const Config& config);

    // Returns the newest root of an array whose formatting has begun, or a default root if every drive is blank. Gives
    // kAlreadyExists if a drive belongs to an array that has been in service.
    Task<Result<Root>> inspect_drives();
    // True if every drive belongs to one array, which has served with the configured bucket.
    Task<bool> is_array_complete();
    bool is_first_group_formatted() const;
    // Returns an epoch for a restore, with at least `min_counter`, that is higher than that of any earlier attempt.
    Epoch choose_restore_epoch(uint32_t min_counter) const;
    // Stores a root of `epoch` for each shard of `catalog`, with the checkpoint and lineage that it has in `roots`.
    // The new timeline forks from the history and version of the catalog's root in `roots`.
    Task<Status> store_roots(Catalog catalog, Epoch epoch, std::map<ShardId, Root> roots);

private:
    Task<Result<bool>> has_been_in_service(size_t drive_group_index, size_t slot);
    Task<Result<bool>> has_served_elsewhere(ArrayId array_id);
    Task<Status> check_spares_are_blank();
    Task<Status> retire_catalog(Epoch epoch);
    Task<Status> write_objects(const std::map<ShardId, Root>& roots);

    Runtime runtime_;
    const Config& config_;
    std::vector<std::unique_ptr<DriveGroup>> drive_groups_;
    Root newest_root_;
};

Task<Result<ArrayId>> create_array(Runtime runtime, const Config& config);

}  // namespace vdarray
