// Repeats a request that has no response, and takes the first answer. Flush, the verification of the
// bucket and the takeover after a power cut each wait for single requests, which can hang for
// object_store.request_timeout.
#pragma once

#include <functional>

#include "io/async.h"
#include "io/runtime.h"

namespace vdarray {

class RepeatingObjectStore final : public ObjectStore {
public:
    // The original of a repeated PUT can take effect later, and so put back an old value of a key that changes.
    explicit RepeatingObjectStore(
        const Runtime& runtime, std::function<bool()> can_repeat_put = [] { return true; })
        : runtime_(runtime),
          target_(runtime.object_store),
          can_repeat_put_(std::move(can_repeat_put)),
          requests_(runtime.executor) {}

    Future<Status> put_object(std::string key, Buffer data) override;
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override;
    Future<Status> delete_object(std::string key) override;
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override;

private:
    template <typename Function, typename Value = AwaitedValue<std::invoke_result_t<Function>>>
    Future<Value> start_request(Function send_request);
    template <typename Function, typename Value>
    Task<> run_request(Function send_request, Future<Value> response, Promise<Value> outcome);
    template <typename Function, typename Value>
    Task<> repeat_request(const Function& send_request, Promise<Value> outcome);

    const Runtime runtime_;
    ObjectStore& target_;
    const std::function<bool()> can_repeat_put_;
    Duration last_latency_{};  // Of an original request that was answered.
    size_t repetition_count_ = 0;
    TaskScope requests_;
};

}  // namespace vdarray
