// The strips on the drives' local disks.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"
#include "common/units.h"

namespace vdarray {
namespace {

void check_refill(HealthAssessment& assessment, size_t index) {
    const LocalDiskStatus& disk = assessment.status.drives[index].report.local_disk;
    const std::string& name = assessment.config.drives[index].name;
    if (disk.refill_remaining_bytes > 0 && !disk.write_error.empty()) {
        assessment.add_problem(
            Health::kDegraded, fmt::format("{} cannot write to its local disk: {}", name, disk.write_error),
            "Free space in the file system of its data_directory, or enlarge, repair or replace that disk. "
            "The refill then resumes unaided.");
    } else if (disk.refill_remaining_bytes > 0 && disk.used_bytes + disk.refill_remaining_bytes > disk.capacity_bytes) {
        assessment.add_problem(
            Health::kDegraded,
            fmt::format("{} has {} to refill, which does not fit in drive.data_capacity={}", name,
                        format_approximate_size(disk.refill_remaining_bytes), format_size(disk.capacity_bytes)),
            kCapacityAction);
    } else if (disk.refill_remaining_bytes > 0) {
        assessment.add_problem(
            Health::kDegraded,
            fmt::format("{} has {} to refill", name, format_approximate_size(disk.refill_remaining_bytes)),
            "Wait for the refill.");
    } else if (!disk.is_reconciled) {
        assessment.add_problem(Health::kDegraded, fmt::format("{} is comparing its disk with the bucket", name),
                               "Wait. Check the object store if this lasts.");
    }
}

// A warning, because only a restart of the drive resets the count, and maintenance waits for a healthy array.
void check_unrecoverable_strips(HealthAssessment& assessment, size_t index) {
    const uint64_t count = assessment.status.drives[index].report.local_disk.unrecoverable_count;
    if (count == 0) return;
    assessment.add_problem(
        Health::kHealthy,
        fmt::format("data may be lost: {} strip repair(s) on {} found no valid copy and too little parity", count,
                    assessment.config.drives[index].name),
        "The drive's log names the objects. Restore them from a copy of the bucket, or restore the volumes "
        "whose reads fail from a backup.");
}

}  // namespace

void check_local_disks(HealthAssessment& assessment) {
    for (size_t index = 0; index < assessment.status.drives.size(); ++index) {
        if (assessment.report.drives[index].is_member) check_refill(assessment, index);
        check_unrecoverable_strips(assessment, index);
    }
}

}  // namespace vdarray
