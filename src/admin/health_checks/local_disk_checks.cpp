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
            "The refill then resumes unaided." +
                describe_spare_action(assessment, index));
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

void check_foreign_strips(HealthAssessment& assessment, size_t index) {
    const DriveStatus& drive = assessment.status.drives[index];
    const uint64_t count = drive.report.local_disk.foreign_strip_count;
    if (count == 0 || !drive.is_responding) return;
    assessment.add_problem(
        Health::kHealthy,
        fmt::format("the data_directory of {} holds {} files of another array or drive",
                    assessment.config.drives[index].name, count),
        fmt::format(
            "Check that it is the right directory. If nothing needs them, remove the slot and strip files other than "
            "{0:016x}-slots-{1:04x} and {0:016x}-strips-{1:04x}-*, and run `vdarray array verify --quick`.",
            drive.report.array_id, index));
}

}  // namespace

void check_local_disks(HealthAssessment& assessment) {
    for (size_t index = 0; index < assessment.status.drives.size(); ++index) {
        if (assessment.report.drives[index].is_member) check_refill(assessment, index);
        check_foreign_strips(assessment, index);
    }
}

}  // namespace vdarray
