#include "admin/volume_growth.h"

#include "catalog/lost_map.h"
#include "catalog/volume_edits.h"

namespace vdarray {

Task<Status> check_added_range_is_blank(ControllerNode& node, std::string name, uint64_t size_bytes) {
    for (std::optional<uint64_t> checked_size_bytes;;) {
        const Result<CatalogSnapshot> catalog = co_await node.read_catalog();
        CO_RETURN_IF_ERROR(catalog.status());
        const Volume* volume = (*catalog)->find_volume(name);
        if ((*catalog)->restore.source_id == 0 || volume == nullptr || size_bytes <= volume->size_bytes ||
            size_bytes > kMaxVolumeSize)
            co_return Status();
        // If the size has changed, a concurrent resize can have let a host write there.
        if (std::exchange(checked_size_bytes, volume->size_bytes) == volume->size_bytes) {
            co_return make_error(
                StatusCode::kFailedPrecondition,
                "volume {} was restored with missing data, and the range beyond its {} bytes is unreadable or has "
                "earlier writes; copy it to a new volume of the larger size",
                name, volume->size_bytes);
        }
        Volume grown = *volume;
        grown.size_bytes = round_up(size_bytes, kSectorSize);
        const Result<bool> is_blank = co_await node.is_volume_blank(grown, (*catalog)->version, volume->size_bytes);
        if (!is_blank.ok() || *is_blank) co_return is_blank.status();
        // The restore has dropped the lost part of such a map, so each of its blocks fails to read until it is written.
        const std::vector<ShardStatus> shards = (co_await node.get_status()).shards;
        if (volume->shard < shards.size() &&
            has_lost_map(*(*catalog)->version_tree, *volume, shards[volume->shard].lost_map_volume_limit))
            co_return Status();
    }
}

}  // namespace vdarray
