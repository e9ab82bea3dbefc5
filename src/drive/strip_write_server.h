#pragma once

#include "drive/local_strips.h"
#include "rpc/channel.h"

namespace vdarray {

// Executes WriteStrip, StoreStrip, UploadStrip and DeleteStrips. It repeats an upload that hangs, and leaves any
// failure to the controller.
class StripWriteServer {
public:
    StripWriteServer(const Runtime& runtime, StripIndex& index, LocalStrips& local_strips, StripMetrics& metrics)
        : object_store_(runtime.object_store), index_(index), local_strips_(local_strips), metrics_(metrics) {}

    Task<Status> write_strip(StripKey key, Buffer strip);
    Task<Status> store_strip(StripKey key, Buffer strip);
    Task<Status> upload_strip(StripKey key);
    Task<Status> delete_strips(std::vector<StripKey> keys);

private:
    Task<Status> store_and_upload(StripKey key, Buffer strip);
    Task<Status> store_local_copy(StripKey key, Buffer strip);
    Task<bool> confirm_recent_upload(StripKey key);
    Task<Status> read_and_upload(StripKey key);
    Status check_strip_is_needed(const StripKey& key) const;
    void record_upload(const StripKey& key, uint64_t size);
    Task<> wait_for_space(uint64_t size);
    Task<Status> delete_strip(StripKey key);

    ObjectStore& object_store_;
    StripIndex& index_;
    LocalStrips& local_strips_;
    StripMetrics& metrics_;
    uint64_t active_write_bytes_ = 0;
    uint64_t active_store_bytes_ = 0;  // Separate, because hung uploads fill the other limit in an outage.
    // UploadStrip can follow a WriteStrip whose reply the controller did not await.
    std::deque<StripEntry> recent_uploads_;
};

}  // namespace vdarray
