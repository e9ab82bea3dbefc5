// Decides, before this set of nodes writes its first bucket token, whether it is a clone of a running array.
//
// The catalog's drives store the serial number of each token before its upload. Later tokens in the bucket are watched
// for renewals.
#pragma once

#include "controller/control_plane/drive_watcher.h"
#include "format/bucket_token.h"
#include "format/log_progress.h"
#include "segment/restore_source.h"

namespace vdarray {

class CloneDetector {
public:
    // `runtime` is not protected by a BucketGuard.
    CloneDetector(const Runtime& runtime, DriveWatcher& drives);

    // Of any other set of nodes with this array's id. kStopped is final.
    ArrayActivity get_other_activity() const { return other_activity_; }
    bool is_only_array() const { return other_activity_ == ArrayActivity::kStopped; }
    // Returns false unless a write quorum of the catalog's drives has stored `serial_number` within a short timeout.
    Task<bool> record_token(ArrayId array_id, ControllerIndex controller, uint64_t serial_number);
    // True only if the catalog's drives prove that the writer of `token` has recorded it on other drives.
    Task<bool> is_foreign_token(ArrayId array_id, ControllerIndex controller, BucketToken token);
    // True while the catalog depends on copies of log devices that the operator has not accepted.
    bool has_copied_catalog() const;

private:
    struct RecordedTokens {
        TokenSerialNumbers serial_numbers{};
        size_t drive_count = 0;
    };

    // From the drives that answer within a short timeout.
    Task<RecordedTokens> read_recorded_tokens(ArrayId array_id);
    Task<> run_detection();
    Task<Result<bool>> has_bucket_later_token(ArrayId array_id);
    Task<> wait_for_unchanged_tokens();
    Task<> wait_for_earlier_detection() const;

    Runtime runtime_;
    DriveWatcher& drives_;
    ArrayActivity other_activity_ = ArrayActivity::kUnknown;
    TaskScope token_records_{runtime_.executor};
    TaskScope tasks_;
};

}  // namespace vdarray
