#include "io/object_store_proxy.h"

#include "io/async.h"

namespace vdarray {
namespace {

class ObjectStoreProxy final : public ObjectStore {
public:
    ObjectStoreProxy(Executor& origin, Executor& target, ObjectStore& store)
        : store_(store), target_scope_(target), origin_scope_(origin) {}

    Future<Status> put_object(std::string key, Buffer data) override {
        return forward_request([&store = store_, key, data] { return store.put_object(key, data); });
    }
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override {
        return forward_request([&store = store_, key, range] { return store.get_object(key, range); });
    }
    Future<Status> delete_object(std::string key) override {
        return forward_request([&store = store_, key] { return store.delete_object(key); });
    }
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override {
        return forward_request(
            [&store = store_, prefix, start_after] { return store.list_objects(prefix, start_after); });
    }
    void set_route_check(const std::shared_ptr<const SharedRouteCheck>& check) override {
        store_.set_route_check(check);
    }

private:
    template <typename Request>
    std::invoke_result_t<Request> forward_request(Request request) {
        return start_task(origin_scope_, run_task_on(target_scope_, std::move(request)));
    }

    ObjectStore& store_;
    TaskScope target_scope_;
    TaskScope origin_scope_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_object_store_proxy(Executor& origin, Executor& target, ObjectStore& store) {
    return std::make_unique<ObjectStoreProxy>(origin, target, store);
}

}  // namespace vdarray
