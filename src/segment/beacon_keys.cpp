#include "segment/beacon_keys.h"

#include "format/object_keys.h"
#include "io/future.h"

namespace vdarray {
namespace {

// In ascending order. Objects of other programs are omitted.
Task<Result<std::vector<std::string>>> list_beacon_keys(ObjectStore& store, ArrayId array_id,
                                                        ControllerIndex controller) {
    const std::string first_key = get_beacon_key(array_id, controller);
    const size_t later_key_size = get_beacon_generation_key(array_id, controller, 1).size();
    std::vector<std::string> keys;
    for (std::string start_after;;) {
        const Result<ObjectListing> page = co_await store.list_objects(first_key, start_after);
        CO_RETURN_IF_ERROR(page.status());
        for (const FileEntry& object : page->objects) {
            const bool is_later_key = object.name.size() == later_key_size && object.name[first_key.size()] == '-' &&
                                      object.name.find_last_not_of("0123456789abcdef") == first_key.size();
            if (is_later_key || object.name == first_key) keys.push_back(object.name);
        }
        if (!page->is_truncated) co_return keys;
        start_after = page->objects.back().name;
    }
}

}  // namespace

Task<Result<Buffer>> read_beacon_object(ObjectStore& store, ReadBucketBeacon request) {
    std::string key = get_beacon_generation_key(request.array_id, request.controller, request.generation);
    Result<Buffer> object = co_await store.get_object(key, std::nullopt);
    if (absl::IsNotFound(object.status()) && request.generation != 0) {
        key = get_beacon_key(request.array_id, request.controller);
        object = co_await store.get_object(key, std::nullopt);
    }
    if (!object.ok() || !decode_bucket_beacon(*object).value_or(BucketBeacon()).is_last_of_generation())
        co_return object;
    const Result<std::vector<std::string>> keys =
        co_await list_beacon_keys(store, request.array_id, request.controller);
    CO_RETURN_IF_ERROR(keys.status());
    if (keys->empty() || keys->back() <= key) co_return object;
    object = co_await store.get_object(keys->back(), std::nullopt);
    if (!absl::IsNotFound(object.status())) co_return object;
    co_return make_error(StatusCode::kUnavailable, "{} is listed, but absent", keys->back());
}

Task<Status> delete_outdated_beacons(ObjectStore& store, ArrayId array_id, ControllerIndex controller,
                                     BucketBeacon current) {
    const auto get_key = std::bind_front(get_beacon_generation_key, array_id, controller);
    const uint64_t generation = current.get_generation();
    const Result<std::vector<std::string>> keys = co_await list_beacon_keys(store, array_id, controller);
    CO_RETURN_IF_ERROR(keys.status());
    for (const std::string& key : *keys) {
        if (key == get_key(0) || key == get_key(generation) || key == get_key(generation - 1)) continue;
        CO_RETURN_IF_ERROR(co_await store.delete_object(key));
    }
    if (generation == 0 || std::ranges::count(*keys, get_key(0)) > 0) co_return Status();
    // Without that key, a reader that does not know the generation would take the array for stopped.
    current.write_index = BucketBeacon::kWritesPerGeneration - 1;
    co_return co_await store.put_object(get_key(0), Buffer::copy_from(encode_bucket_beacon(current)));
}

}  // namespace vdarray
