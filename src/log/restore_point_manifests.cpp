#include "log/restore_point_manifests.h"

#include "io/async.h"
#include "io/object_listing.h"

namespace vdarray {
namespace {

Task<Result<RestorePointManifest>> download_manifest(Runtime runtime, RestorePointKey key) {
    const std::string name = format_restore_point_key(key);
    const Result<Buffer> object =
        co_await retry_request(runtime.random, [&] { return runtime.object_store.get_object(name, std::nullopt); });
    CO_RETURN_IF_ERROR(object.status());
    co_return decode_restore_point_manifest(key, *object);
}

}  // namespace

Task<Status> write_restore_point_manifest(Runtime runtime, RestorePointManifest manifest) {
    const std::string name = format_restore_point_key(manifest.key);
    const Buffer object = encode_restore_point_manifest(manifest);
    co_return co_await retry_request(runtime.random, [&] { return runtime.object_store.put_object(name, object); });
}

Task<Result<RestorePointManifest>> read_restore_point_manifest(Runtime runtime, RestorePointKey key) {
    return retry_damaged_read([runtime, key] { return download_manifest(runtime, key); });
}

Task<Result<std::vector<RestorePointKey>>> list_restore_point_manifests(Runtime runtime, std::string prefix) {
    const auto objects = co_await list_all_objects(runtime.object_store, runtime.random, std::move(prefix));
    CO_RETURN_IF_ERROR(objects.status());
    std::vector<RestorePointKey> keys;
    for (const FileEntry& object : *objects) {
        if (const std::optional<RestorePointKey> key = parse_restore_point_key(object.name)) keys.push_back(*key);
    }
    co_return keys;
}

}  // namespace vdarray
