#include "controller/control_plane/object_store_relay.h"

namespace vdarray {

Future<Status> ObjectStoreRelay::put_object(std::string key, Buffer data) {
    if (!is_relaying_) return store_.put_object(std::move(key), std::move(data));
    return start_task(requests_,
                      relay_change({ObjectOperation::kPut, std::move(key), "", Bytes(data.begin(), data.end())}));
}

Future<Result<Buffer>> ObjectStoreRelay::get_object(std::string key, std::optional<ByteRange> range) {
    if (!is_relaying_ || range) return store_.get_object(std::move(key), range);
    return start_task(requests_, relay_get({ObjectOperation::kGet, std::move(key)}));
}

Future<Status> ObjectStoreRelay::delete_object(std::string key) {
    if (!is_relaying_) return store_.delete_object(std::move(key));
    return start_task(requests_, relay_change({ObjectOperation::kDelete, std::move(key)}));
}

Future<Result<ObjectListing>> ObjectStoreRelay::list_objects(std::string prefix, std::string start_after) {
    if (!is_relaying_) return store_.list_objects(std::move(prefix), std::move(start_after));
    return start_task(requests_, relay_listing({ObjectOperation::kList, std::move(prefix), std::move(start_after)}));
}

Task<Status> ObjectStoreRelay::relay_change(RelayObjectRequest request) {
    co_return (co_await peer_.call(std::move(request))).status();
}

Task<Result<Buffer>> ObjectStoreRelay::relay_get(RelayObjectRequest request) {
    const auto reply = co_await peer_.call(std::move(request));
    CO_RETURN_IF_ERROR(reply.status());
    co_return Buffer::copy_from(reply->data);
}

Task<Result<ObjectListing>> ObjectStoreRelay::relay_listing(RelayObjectRequest request) {
    const auto reply = co_await peer_.call(std::move(request));
    CO_RETURN_IF_ERROR(reply.status());
    ObjectListing listing{.is_truncated = reply->is_truncated};
    for (const auto& [key, size] : reply->listed_sizes) listing.objects.push_back({key, size});
    co_return listing;
}

Task<Result<RelayObjectRequest::Reply>> ObjectStoreRelay::serve(RelayObjectRequest request) {
    RelayObjectRequest::Reply reply;
    if (request.operation == ObjectOperation::kPut) {
        CO_RETURN_IF_ERROR(co_await store_.put_object(request.key, Buffer::copy_from(request.data)));
    } else if (request.operation == ObjectOperation::kDelete) {
        CO_RETURN_IF_ERROR(co_await store_.delete_object(request.key));
    } else if (request.operation == ObjectOperation::kGet) {
        const Result<Buffer> object = co_await store_.get_object(request.key, std::nullopt);
        CO_RETURN_IF_ERROR(object.status());
        reply.data.assign(object->begin(), object->end());
    } else {
        const Result<ObjectListing> listing = co_await store_.list_objects(request.key, request.start_after);
        CO_RETURN_IF_ERROR(listing.status());
        for (const FileEntry& object : listing->objects) reply.listed_sizes[object.name] = object.size;
        reply.is_truncated = listing->is_truncated;
    }
    if (const size_t size = encode(reply).size(); size > Channel::kMaxBodySize) {
        co_return make_error(StatusCode::kDataLoss, "the response for key {} has size={}, expected at most {}",
                             request.key, size, Channel::kMaxBodySize);
    }
    co_return reply;
}

}  // namespace vdarray
