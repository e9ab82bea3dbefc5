// `volume export`: writes one volume or snapshot of a restore point as a sparse raw image, without any node.
#pragma once

#include "export/block_copier.h"
#include "restore/array_summary.h"

namespace vdarray {

struct ExportOptions {
    std::string name;  // VOLUME or VOLUME@SNAPSHOT.
    ArraySelection selection;
    std::optional<VolumeId> volume_id;  // Chooses among the existing and deleted volumes of that name.
    bool skips_lost_sectors = false;    // Leaves zeros in their place.
    std::function<void(double fraction, uint64_t read_bytes)> on_progress;
};

struct ExportReport {
    ArrayId array_id = 0;
    std::string bucket;       // See ArraySummary.
    std::string hold_name;    // Qualified. Empty without a hold.
    uint64_t time_ms = 0;     // Unix time of the contents. 0: unknown.
    bool is_deleted = false;  // The volume was deleted, and not yet purged.
    uint64_t size_bytes = 0;
    uint64_t data_bytes = 0;  // Of its stored blocks, uncompressed.
    uint64_t read_bytes = 0;  // Of the requests for those blocks.
    uint64_t request_count = 0;
    std::map<uint64_t, uint64_t> lost_ranges;  // Sizes in bytes by offset. See ExportOptions::skips_lost_sectors.
};

// Only reads the buckets. Leaves `file` uncommitted.
Result<ExportReport> export_volume(const BucketTaskRunner& run_task, const Config& config, const ExportOptions& options,
                                   ImageFile& file);

}  // namespace vdarray
