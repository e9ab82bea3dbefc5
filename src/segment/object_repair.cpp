#include "segment/object_repair.h"

#include "common/checksum.h"
#include "segment/parity_decoder.h"

namespace vdarray {
namespace {

Task<Status> rebuild_object(Runtime runtime, StripKey key) {
    ParityDecoder decoder(key.segment.get_width(), get_strip_index(key));
    size_t strip_size = 0;
    for (const StripKey& sibling : get_segment_keys(key)) {
        if (sibling == key) continue;
        const Result<Buffer> object =
            co_await runtime.object_store.get_object(format_object_key(sibling), std::nullopt);
        if (!object.ok() || !is_valid_strip(*object, sibling)) continue;
        if (strip_size == 0) strip_size = object->size();
        if (object->size() != strip_size) continue;
        const std::optional<Buffer> payload =
            decoder.add_piece(get_strip_index(sibling), object->get_slice(0, object->size() - kStripTrailerSize),
                              [](ByteSpan) { return true; });
        if (!payload) continue;
        const Buffer strip = Buffer::allocate(object->size());
        std::ranges::copy(*payload, strip.data());
        write_strip_trailer(strip.get_span(), key, compute_crc32c(*payload));
        co_return co_await runtime.object_store.put_object(format_object_key(key), strip);
    }
    co_return make_error(StatusCode::kDataLoss, "fewer than {} other objects are valid",
                         key.segment.get_data_strip_count());
}

}  // namespace

Task<> repair_segment_objects(Runtime runtime, const DriveLinks& links, SegmentKeys keys, bool reports_to_drives) {
    for (const StripKey& key : keys) {
        if (links[key.drive]->is_connected()) {
            if (reports_to_drives) links[key.drive]->report_strip(key);
            continue;
        }
        const Result<Buffer> object = co_await runtime.object_store.get_object(format_object_key(key), std::nullopt);
        if (object.ok() ? !is_valid_strip(*object, key) : absl::IsNotFound(object.status()))
            (co_await rebuild_object(runtime, key)).IgnoreError();
    }
}

}  // namespace vdarray
