#include "io/object_store_pool.h"

#include "io/async.h"

namespace vdarray {
namespace {

class ObjectStorePool final : public ObjectStore {
public:
    ObjectStorePool(Executor& executor, ObjectStore& local, std::vector<std::unique_ptr<ObjectStore>> helpers,
                    size_t local_request_count)
        : local_(local),
          helpers_(std::move(helpers)),
          local_request_count_(local_request_count),
          active_counts_(1 + helpers_.size()),
          transfers_(executor) {}

    Future<Status> put_object(std::string key, Buffer data) override {
        return start_transfer([&](ObjectStore& store) { return store.put_object(std::move(key), std::move(data)); });
    }
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override {
        return start_transfer([&](ObjectStore& store) { return store.get_object(std::move(key), range); });
    }
    Future<Status> delete_object(std::string key) override { return local_.delete_object(std::move(key)); }
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override {
        return local_.list_objects(std::move(prefix), std::move(start_after));
    }
    void set_route_check(const std::shared_ptr<const SharedRouteCheck>& check) override {
        local_.set_route_check(check);
        for (const std::unique_ptr<ObjectStore>& helper : helpers_) helper->set_route_check(check);
    }

private:
    template <typename Request>
    std::invoke_result_t<Request, ObjectStore&> start_transfer(Request request) {
        const size_t index = active_counts_[0] < local_request_count_
                                 ? 0
                                 : std::ranges::min_element(active_counts_) - active_counts_.begin();
        return start_task(transfers_, count_transfer(index, request(index == 0 ? local_ : *helpers_[index - 1])));
    }

    template <typename Value>
    Task<Value> count_transfer(size_t index, Future<Value> transfer) {
        ++active_counts_[index];
        Value result = co_await transfer;
        --active_counts_[index];
        co_return result;
    }

    ObjectStore& local_;
    const std::vector<std::unique_ptr<ObjectStore>> helpers_;
    const size_t local_request_count_;
    std::vector<size_t> active_counts_;  // Of `local_`, and then of `helpers_`.
    TaskScope transfers_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_object_store_pool(Executor& executor, ObjectStore& local,
                                                    std::vector<std::unique_ptr<ObjectStore>> helpers,
                                                    size_t local_request_count) {
    return std::make_unique<ObjectStorePool>(executor, local, std::move(helpers), local_request_count);
}

}  // namespace vdarray
