#include "replica/deferred_object_store.h"

namespace vdarray {
namespace {

class DeferredObjectStore final : public ObjectStore {
public:
    explicit DeferredObjectStore(ObjectStoreFactory make_client) : make_client_(std::move(make_client)) {}

    Future<Status> put_object(std::string key, Buffer data) override {
        return forward_request(&ObjectStore::put_object, std::move(key), std::move(data));
    }
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override {
        return forward_request(&ObjectStore::get_object, std::move(key), range);
    }
    Future<Status> delete_object(std::string key) override {
        return forward_request(&ObjectStore::delete_object, std::move(key));
    }
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override {
        return forward_request(&ObjectStore::list_objects, std::move(prefix), std::move(start_after));
    }

private:
    template <typename Value, typename... Parameters>
    Future<Value> forward_request(Future<Value> (ObjectStore::*method)(Parameters...), Parameters... arguments) {
        if (!client_.ok()) client_ = make_client_();
        if (client_.ok()) return std::invoke(method, **client_, std::move(arguments)...);
        const Promise<Value> promise;
        // kNotFound would mean that the object is absent.
        promise.set_value(absl::FailedPreconditionError(client_.status().message()));
        return promise.get_future();
    }

    ObjectStoreFactory make_client_;
    Result<std::unique_ptr<ObjectStore>> client_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_deferred_object_store(ObjectStoreFactory make_client) {
    return std::make_unique<DeferredObjectStore>(std::move(make_client));
}

}  // namespace vdarray
