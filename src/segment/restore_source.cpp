#include "segment/restore_source.h"

#include "common/checksum.h"
#include "common/codec.h"
#include "format/live_set_messages.h"
#include "format/strip.h"
#include "format/strip_messages.h"
#include "io/retry.h"
#include "segment/beacon_keys.h"

namespace vdarray {
namespace {

constexpr Duration kBeaconPollInterval = 500ms;

struct SourceObject {
    ObjectStore& object_store;
    StripKey key;
};

std::vector<SourceObject> get_source_objects(const Runtime& runtime, const Lineage& lineage, StripKey key) {
    std::vector<SourceObject> objects;
    if (!lineage.is_inherited(key.segment)) return objects;
    const auto add_objects = [&](const std::vector<ObjectStore*>& object_stores) {
        for (const ArrayId source_id : lineage.source_ids) {
            if (source_id == 0) break;
            key.array_id = source_id;
            for (ObjectStore* object_store : object_stores) objects.push_back({*object_store, key});
        }
    };
    add_objects(get_object_stores(runtime));
    // Last, so that no read of an object that another bucket has waits for the replica.
    if (runtime.replica_object_store != nullptr) add_objects({runtime.replica_object_store});
    return objects;
}

Task<Result<Buffer>> read_object_range(Runtime runtime, Lineage lineage, StripKey key, ByteRange range) {
    Result<Buffer> result = co_await runtime.object_store.get_object(format_object_key(key), range);
    for (const SourceObject& source : get_source_objects(runtime, lineage, key)) {
        if (result.ok()) break;
        Result<Buffer> bytes = co_await source.object_store.get_object(format_object_key(source.key), range);
        if (!absl::IsNotFound(bytes.status())) result = std::move(bytes);
    }
    co_return result;
}

BucketBeacon decode_beacon(const Result<Buffer>& object) {
    return object.ok() ? decode_bucket_beacon(*object).value_or(BucketBeacon()) : BucketBeacon();
}

}  // namespace

Task<Result<Buffer>> read_strip_object(Runtime runtime, Lineage lineage, StripKey key,
                                       const std::vector<ByteRange>& ranges) {
    uint32_t start = UINT32_MAX;
    uint32_t end = 0;
    for (const ByteRange& range : ranges) {
        start = std::min(start, range.offset);
        end = std::max(end, range.offset + range.length);
    }
    const Result<Buffer> span = co_await read_object_range(runtime, lineage, key, ByteRange{start, end - start});
    CO_RETURN_IF_ERROR(span.status());
    if (span->size() != end - start) co_return make_error(StatusCode::kOutOfRange, "object ends before offset {}", end);
    Buffer bytes = Buffer::allocate(get_total_length(ranges));
    uint8_t* output = bytes.data();
    for (const ByteRange& range : ranges)
        output = std::copy_n(span->data() + (range.offset - start), range.length, output);
    co_return bytes;
}

Task<Result<Buffer>> download_source_strip(Runtime runtime, Lineage lineage, StripKey key) {
    Status error = make_error(StatusCode::kNotFound, "no restore source has the strip");
    for (const SourceObject& source : get_source_objects(runtime, lineage, key)) {
        const std::string name = format_object_key(source.key);
        const Result<Buffer> object = co_await source.object_store.get_object(name, std::nullopt);
        if (object.ok() && is_valid_strip(*object, source.key)) {
            Buffer strip = Buffer::copy_from(*object);
            write_strip_trailer(strip.get_span(), key,
                                compute_crc32c({strip.data(), strip.size() - kStripTrailerSize}));
            co_return strip;
        }
        if (object.ok() && absl::IsNotFound(error)) {
            error = make_error(StatusCode::kDataLoss, "source object {} has an invalid checksum or trailer", name);
        } else if (!object.ok() && !absl::IsNotFound(object.status())) {
            error = object.status();
        }
    }
    co_return error;
}

Task<ArrayActivity> probe_array_activity(Runtime runtime, ArrayId array_id, Duration renewal_timeout) {
    struct Beacon {
        ObjectStore* object_store = nullptr;
        ControllerIndex controller = 0;
        uint64_t serial_number = 0;
        int renewal_count = 0;
    };
    bool has_failed = false;
    const auto read_beacon = [&](ObjectStore& object_store, ControllerIndex controller) {
        return retry_request(runtime.random, [&object_store, array_id, controller] {
            return read_beacon_object(object_store, {array_id, controller});
        });
    };
    // The longest that a beacon has reported. One upload can take effect at its start, and the next at its end.
    Duration upload_time{};
    const auto inspect_beacon = [&upload_time](const Result<Buffer>& object) {
        const BucketBeacon beacon = decode_beacon(object);
        upload_time = std::max<Duration>(upload_time, beacon.upload_duration_ms * 1ms);
        return beacon.serial_number;
    };
    std::vector<Beacon> beacons;
    bool is_denied = false;  // Credentials need to cover the array only in the bucket that has it.
    for (ObjectStore* object_store : get_object_stores(runtime)) {
        for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
            const Result<Buffer> value = co_await read_beacon(*object_store, controller);
            if (value.ok()) {
                beacons.push_back({object_store, controller, inspect_beacon(value)});
            } else if (!absl::IsNotFound(value.status())) {
                (absl::IsPermissionDenied(value.status()) ? is_denied : has_failed) = true;
            }
        }
    }
    if (beacons.empty()) co_return has_failed || is_denied ? ArrayActivity::kUnknown : ArrayActivity::kStopped;
    // One renewal can be a late PUT of a controller that has stopped. It can skip serial numbers, because an earlier
    // late PUT can have replaced the beacon with an old one.
    int awaited_count = 1;
    for (int poll_index = 0; poll_index < awaited_count * ((renewal_timeout + 2 * upload_time) / kBeaconPollInterval);
         ++poll_index) {
        co_await sleep_for(kBeaconPollInterval);
        for (Beacon& beacon : beacons) {
            const Result<Buffer> value = co_await read_beacon(*beacon.object_store, beacon.controller);
            if (!value.ok() && !absl::IsNotFound(value.status())) co_return ArrayActivity::kUnknown;
            const uint64_t previous_serial_number = std::exchange(beacon.serial_number, inspect_beacon(value));
            if (beacon.serial_number > previous_serial_number) ++beacon.renewal_count;
            if (beacon.renewal_count > 1) co_return ArrayActivity::kRunning;
            if (beacon.serial_number != previous_serial_number) awaited_count = 2;
        }
    }
    co_return has_failed ? ArrayActivity::kUnknown : ArrayActivity::kStopped;
}

std::vector<ObjectStore*> get_object_stores(const Runtime& runtime) {
    if (runtime.source_object_store == nullptr) return {&runtime.object_store};
    return {runtime.source_object_store, &runtime.object_store};
}

}  // namespace vdarray
