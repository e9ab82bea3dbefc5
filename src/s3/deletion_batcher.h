#pragma once

#include <functional>
#include <map>

#include "io/async.h"
#include "s3/http_client.h"

namespace vdarray {

// Combines the deletions of one iteration of the executor into DeleteObjects requests. The keys that fail are
// deleted one by one unless they were throttled, and a server that keeps refusing the request is sent it only after
// each kRetryInterval.
class DeletionBatcher {
public:
    static constexpr Duration kRetryInterval = 1min;

    // Returns the body of a 2xx response.
    using RequestSender = std::function<Task<Result<Buffer>>(HttpRequest)>;

    DeletionBatcher(Executor& executor, std::string bucket_url, RequestSender send_request)
        : bucket_url_(std::move(bucket_url)),
          send_request_(std::move(send_request)),
          timer_(executor),
          tasks_(executor) {}

    // Succeeds if the key is missing.
    Future<Status> delete_object(std::string key);

private:
    struct Deletion {
        std::string key;
        Promise<Status> result;
    };

    void start_batch();
    Task<> run_batch(std::vector<Deletion> deletions);
    // Returns the error of each key that was not deleted.
    Task<std::map<std::string, Status>> delete_together(const std::vector<Deletion>& deletions);
    Task<bool> delete_singly(Deletion deletion);

    const std::string bucket_url_;
    const RequestSender send_request_;
    std::vector<Deletion> queued_deletions_;
    int refusal_count_ = 0;  // Consecutive batches that failed although each of their keys could be deleted.
    Instant batch_resume_time_ = Instant::min();
    Timer timer_;
    TaskScope tasks_;
};

}  // namespace vdarray
