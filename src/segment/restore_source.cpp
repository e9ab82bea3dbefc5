#include "segment/restore_source.h"

#include "common/checksum.h"
#include "format/strip.h"

namespace vdarray {
namespace {

struct SourceObject {
    ObjectStore& object_store;
    StripKey key;
};

std::vector<SourceObject> get_source_objects(const Runtime& runtime, const Lineage& lineage, StripKey key) {
    std::vector<SourceObject> objects;
    if (!lineage.is_inherited(key.segment)) return objects;
    for (const ArrayId source_id : lineage.source_ids) {
        if (source_id == 0) break;
        key.array_id = source_id;
        if (runtime.source_object_store != nullptr) objects.push_back({*runtime.source_object_store, key});
        objects.push_back({runtime.object_store, key});
    }
    return objects;
}

}  // namespace

Task<Result<Buffer>> read_strip_object(Runtime runtime, Lineage lineage, StripKey key, ByteRange range) {
    Result<Buffer> result = co_await runtime.object_store.get_object(format_object_key(key), range);
    if (!absl::IsNotFound(result.status())) co_return result;
    for (const SourceObject& source : get_source_objects(runtime, lineage, key)) {
        Result<Buffer> bytes = co_await source.object_store.get_object(format_object_key(source.key), range);
        if (!absl::IsNotFound(bytes.status())) result = std::move(bytes);
        if (result.ok()) break;
    }
    co_return result;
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

}  // namespace vdarray
