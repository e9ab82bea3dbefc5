#pragma once

#include "drive/local_strips.h"
#include "rpc/channel.h"

namespace vdarray {

// Executes WriteStrip and DeleteStrips. It repeats an upload that hangs, and leaves any failure to the controller.
class StripWriteServer {
public:
    StripWriteServer(const Runtime& runtime, StripIndex& index, LocalStrips& local_strips, StripMetrics& metrics)
        : object_store_(runtime.object_store), index_(index), local_strips_(local_strips), metrics_(metrics) {}

    Task<Status> write_strip(StripKey key, Buffer strip);
    Task<Status> delete_strips(std::vector<StripKey> keys);

private:
    Task<Status> store_and_upload(StripKey key, Buffer strip);
    Task<> wait_for_space(uint64_t size);
    Task<Status> delete_strip(StripKey key);

    ObjectStore& object_store_;
    StripIndex& index_;
    LocalStrips& local_strips_;
    StripMetrics& metrics_;
    uint64_t active_write_bytes_ = 0;
};

}  // namespace vdarray
