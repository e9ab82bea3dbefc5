// Decides, before this set of nodes writes its first bucket beacon, whether it is a fork of a running array.
//
// The catalog's drives store the serial number of each beacon before its upload. Later beacons in the bucket are
// watched for renewals.
#pragma once

#include "controller/control_plane/drive_watcher.h"
#include "format/bucket_beacon.h"
#include "format/log_progress.h"
#include "segment/restore_source.h"

namespace vdarray {

class ForkDetector {
public:
    // `runtime` is not protected by a BucketGuard.
    ForkDetector(const Runtime& runtime, DriveWatcher& drives);

    // Of any other set of nodes with this array's id. kStopped is final.
    ArrayActivity get_other_activity() const { return other_activity_; }
    bool is_only_array() const { return other_activity_ == ArrayActivity::kStopped; }
    // Returns false unless a write quorum of the catalog's drives has stored `serial_number` within a short timeout.
    Task<bool> record_beacon(ArrayId array_id, ControllerIndex controller, uint64_t serial_number);
    // True only if the catalog's drives prove that the writer of `beacon` has recorded it on other drives.
    Task<bool> is_foreign_beacon(ArrayId array_id, ControllerIndex controller, BucketBeacon beacon);
    // True while the catalog depends on copies of log devices that the operator has not accepted.
    bool has_copied_catalog() const;

private:
    struct RecordedBeacons {
        BeaconSerialNumbers serial_numbers{};
        size_t drive_count = 0;
    };

    // From the drives that answer within a short timeout.
    Task<RecordedBeacons> read_recorded_beacons(ArrayId array_id);
    Task<> run_detection();
    Task<Result<bool>> has_bucket_later_beacon(ArrayId array_id);
    Task<> wait_for_unchanged_beacons();
    Task<> wait_for_earlier_detection() const;

    Runtime runtime_;
    DriveWatcher& drives_;
    ArrayActivity other_activity_ = ArrayActivity::kUnknown;
    TaskScope beacon_records_{runtime_.executor};
    TaskScope tasks_;
};

}  // namespace vdarray
