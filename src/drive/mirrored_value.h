#pragma once

#include "drive/fail_stop_disk.h"
#include "drive/log_layout.h"
#include "io/async.h"

namespace vdarray {

// A byte string that is replaced atomically on a log device. Its two copies are written one after the other, so a
// crash tears at most one, and a value that was reported durable survives damage to either.
class MirroredValue {
public:
    using Generation = uint64_t;

    MirroredValue(Executor& executor, FailStopDisk& disk, MirroredRegion region)
        : disk_(disk), region_(region), scope_(executor) {}

    // Returns true if `bytes` hold the start of a copy, even one whose magic string is half damaged.
    static bool contains_image(const Buffer& bytes);

    // Returns the newest intact copy. Errors: kNotFound (never written), kDataLoss (no intact copy) and
    // kFailedPrecondition (unsupported version). The result is not durable in both copies until repair_copies().
    template <typename T>
    Task<Result<T>> load_value() {
        const Result<EncodedValue> value = co_await load_encoded_value();
        CO_RETURN_IF_ERROR(value.status());
        co_return decode<T>(value->bytes, value->format_version);
    }
    // Rewrites each copy that differs from the current value, and returns their number. Does nothing during a write.
    Task<size_t> repair_copies();
    // True if the first copy is intact, and is not the value that this object last loaded or stored.
    Task<bool> has_foreign_image();

    // Starts to write `value`. Values that are replaced before their write starts are skipped.
    Generation store_value(ByteSpan value);
    // Starts to write the stored value again, with the next generation, unless a write is in progress.
    void rewrite_value();
    Generation get_generation() const { return generation_; }
    Task<> wait_until_durable(Generation generation);

private:
    struct EncodedValue {
        Bytes bytes;
        uint32_t format_version = 0;
    };

    Task<Result<EncodedValue>> load_encoded_value();
    Task<Result<Buffer>> read_image(uint64_t offset);
    Task<> write_pending_images();
    std::array<uint64_t, 2> get_copy_offsets() const { return {region_.offset, region_.offset + region_.copy_size}; }

    FailStopDisk& disk_;
    MirroredRegion region_;
    Buffer durable_image_;  // An image is the header, the value, and padding to a multiple of kBlockSize.
    Buffer pending_image_;
    Generation generation_ = 0;
    Generation durable_generation_ = 0;
    bool is_writing_ = false;
    Condition written_;
    TaskScope scope_;
};

}  // namespace vdarray
