// Decides which nodes reach the array's bucket. See docs/storage.md.
//
// In each round, this controller and the drives read the controller's beacon, and the view of most verified nodes is
// the array's. If the controller shares that view, it writes a new beacon. A node is verified by reading a beacon that
// was written after its connection was opened, so no copy of the bucket from before its start can pass.
#pragma once

#include "bucket/request_policy.h"
#include "controller/control_plane/catalog_service.h"
#include "controller/control_plane/fork_detector.h"
#include "segment/bucket_guard.h"

namespace vdarray {

class BucketVerifier {
public:
    // `runtime` is not protected by `guard`.
    BucketVerifier(const Runtime& runtime, const Config& config, ControllerIndex index, BucketGuard& guard,
                   DriveWatcher& drives, CatalogService& catalog, ForkDetector& fork_detector);

    void stop_rounds() {
        tasks_.cancel_all();
        confirmations_.cancel_all();
        cleanups_.cancel_all();
    }

private:
    using View = std::optional<BucketBeacon>;
    using Connections = std::map<size_t, uint64_t>;  // The connection number of each responding drive.

    struct Survey {
        Connections connections;
        std::optional<ReadBucketBeacon::Reply> own_reply;
        std::map<size_t, ReadBucketBeacon::Reply> drive_replies;
        bool has_quorum = false;
        bool has_verified_voter = false;
        View array_view;
    };

    ReadBucketBeacon make_read_request(ArrayId array_id) const;
    Task<> run_rounds();
    // Returns true if every connected node is verified.
    Task<bool> run_round(ArrayId array_id);
    Task<Survey> take_survey(ReadBucketBeacon request);
    Task<> detect_foreign_beacon(ArrayId array_id, View beacon);
    bool is_view_decided(const Survey& survey) const;
    void elect_view(Survey& survey) const;
    bool is_location_known() const;
    Task<> update_known_locations(ArrayId array_id);
    Task<> confirm_beacon(ArrayId array_id);
    void reject_own_view(const Survey& survey);
    void announce_beacon(ArrayId array_id, const BucketBeacon& beacon);
    bool send_verdicts(const Survey& survey, bool is_current);
    Task<Result<bool>> can_be_array_bucket(ArrayId array_id, bool has_beacon);
    Task<> write_next_beacon(ArrayId array_id, View previous);
    Task<> wait_for_beacon_loss(ArrayId array_id);
    Task<bool> put_object(std::string key, Buffer data, bool must_repeat);
    Task<> store_location();
    Connections get_connections() const;

    Runtime runtime_;
    RequestPolicy repeating_policy_{runtime_};
    const std::string location_;
    const Duration heartbeat_interval_;
    const ControllerIndex index_;
    BucketGuard& guard_;
    DriveWatcher& drives_;
    CatalogService& catalog_;
    ForkDetector& fork_detector_;
    std::optional<std::array<std::string, kControllerCount>> known_locations_;
    uint64_t announced_serial_number_ = 0;
    View written_beacon_;
    View attempted_beacon_;               // Its PUT failed, and can still have taken effect.
    uint64_t highest_serial_number_ = 0;  // That this process has written or read.
    Duration upload_time_{};              // Of `written_beacon_`.
    Instant foreign_beacon_expiry_time_ = Instant::min();
    bool has_detected_fork_ = false;
    Connections connections_before_write_;
    bool needs_new_history_ = false;
    uint64_t cleaned_generation_ = 0;
    TaskScope catalog_updates_;
    TaskScope confirmations_;
    TaskScope cleanups_;
    TaskScope tasks_;
};

}  // namespace vdarray
