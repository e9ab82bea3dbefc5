// Segments that the drives store before the bucket does. See docs/checkpoints.md.
#pragma once

#include <bitset>
#include <deque>

#include "common/throttle.h"
#include "format/local_strip_messages.h"
#include "segment/drive_group_deadline.h"
#include "segment/segment_storage.h"
#include "segment/strip_rebuild.h"
#include "segment/upload_progress.h"

namespace vdarray {

// One background thread's means to store, check, repair and upload such segments. Only the upload needs the bucket.
class LocalSegments {
public:
    using StripMask = std::bitset<kWideSegmentWidth>;  // By strip index.

    // What the drives of a segment have answered.
    struct StripPresence {
        size_t get_absent_count() const { return absent_strips.count(); }

        StripMask stored_strips;
        StripMask absent_strips;
        uint32_t strip_size = 0;  // With the trailer.
    };

    LocalSegments(const Runtime& runtime, const Config& config, UploadProgress& progress);

    // Sends the strips to their drives. With `may_be_stored`, asks each drive first. Returns true if they then have
    // enough strips to rebuild the others.
    Task<bool> store_strips(const SegmentKeys& keys, const SegmentData::Strips& strips, bool may_be_stored);
    // Sends a strip to its drive, unless that is overdue, and does not wait.
    void offer_strip(const StripKey& key, Buffer strip) { offers_.spawn(send_offer(key, std::move(strip))); }
    // Takes at most QueryStrips::kMaxKeyCount segments, and returns an element for each.
    Task<std::vector<StripPresence>> query_strips(std::vector<SegmentKeys> segments) {
        return query_strips_on(query_links_, std::move(segments));
    }
    // Rebuilds the strips that drives lack. Returns true if one was stored.
    Task<bool> repair_segment(SegmentKeys keys);
    // Returns true once the bucket has every strip. Returns false if the drives have lost one beyond parity, or could
    // not deliver it for `timeout`.
    Task<bool> upload_segment(SegmentKeys keys, Duration timeout);

private:
    Task<> connect_drives(const SegmentKeys& keys);
    Task<std::vector<StripPresence>> query_strips_on(const DriveLinks& links, std::vector<SegmentKeys> segments);
    // Gives nullopt after an error, or when `outcome` is set to false.
    template <typename Request>
    Task<std::optional<Buffer>> call_drive(DriveLink* link, Request request, Buffer attachment, uint64_t transfer_size,
                                           Promise<bool> outcome);
    template <typename Request>
    Task<std::optional<Buffer>> call_drive(DriveLink* link, Request request, Buffer attachment, uint64_t transfer_size,
                                           Duration timeout);
    Task<bool> store_strip(StripKey key, Buffer strip, bool may_be_stored, DriveGroupDeadline& deadline);
    Task<> send_offer(StripKey key, Buffer strip);
    // These two give kDataLoss if silent drives cannot help.
    Task<Result<Buffer>> read_strip(StripKey key, uint32_t size);
    Task<Result<Buffer>> recover_strip(StripKey key);
    // Returns `needed_count` valid strips of `keys`, or as many as there are. Adds the damaged ones to `lost_count`.
    Task<std::vector<IndexedStrip>> read_siblings(std::deque<StripKey> keys, uint32_t size, size_t needed_count,
                                                  size_t& lost_count);
    Task<> upload_strip(StripKey key, DriveGroupDeadline& deadline, Duration timeout, Promise<bool> segment_outcome);
    // Sets `outcome` to false if an attempt fails.
    Task<> upload_from_drive(StripKey key, Promise<bool> outcome);
    Task<> upload_from_controller(StripKey key, Future<bool> drive_outcome, Duration timeout,
                                  Promise<bool> segment_outcome);
    Task<Status> recover_and_upload_strip(StripKey key, bool& is_recovered);

    Runtime runtime_;
    const Config& config_;
    UploadProgress& progress_;
    // Opened on demand. The requests that hang on the links of SegmentWriter during an outage count against those.
    // Unanswered queries and reads can cause a return to the durable checkpoint, so neither may wait behind the strips
    // that this thread sends, and no query behind those that it receives.
    DriveLinks store_links_{kMaxDriveCount};
    DriveLinks query_links_{kMaxDriveCount};  // Also for UploadStrip.
    DriveLinks read_links_{kMaxDriveCount};
    Instant connect_deadline_;
    PeakLatencies store_latencies_;
    PeakLatencies upload_latencies_;
    Throttle outage_attempt_throttle_;
    size_t direct_upload_count_ = 0;
    Condition direct_upload_finished_;
    Throttle warning_throttle_;
    TaskScope offers_{runtime_.executor};
};

}  // namespace vdarray
