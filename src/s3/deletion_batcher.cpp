#include "s3/deletion_batcher.h"

#include <algorithm>

#include "common/bytes.h"
#include "io/throttling.h"
#include "s3/payload_checksum.h"
#include "s3/s3_response.h"

namespace vdarray {
namespace {

constexpr size_t kMaxKeyCount = 1000;  // The limit of DeleteObjects.
constexpr int kMaxRefusalCount = 3;

}  // namespace

Future<Status> DeletionBatcher::delete_object(std::string key) {
    Future<Status> result = queued_deletions_.emplace_back(std::move(key)).result.get_future();
    if (queued_deletions_.size() == 1) timer_.start(0ns, [this] { start_batch(); });
    if (queued_deletions_.size() == kMaxKeyCount) start_batch();
    return result;
}

void DeletionBatcher::start_batch() {
    timer_.cancel();
    tasks_.spawn(run_batch(std::exchange(queued_deletions_, {})));
}

Task<> DeletionBatcher::run_batch(std::vector<Deletion> deletions) {
    const Clock& clock = tasks_.get_executor();
    const bool is_batched = deletions.size() > 1 && clock.get_time() >= batch_resume_time_;
    if (is_batched) {
        const Status status = co_await delete_together(deletions);
        if (status.ok()) refusal_count_ = 0;
        if (status.ok() || is_throttled(status)) {
            for (const Deletion& deletion : deletions) deletion.result.set_value(status);
            co_return;
        }
    }
    std::vector<Task<bool>> tasks;
    tasks.reserve(deletions.size());
    for (Deletion& deletion : deletions) tasks.push_back(delete_singly(std::move(deletion)));
    const std::vector<bool> outcomes = co_await await_all(std::move(tasks));
    const bool is_refused = is_batched && std::ranges::all_of(outcomes, std::identity());
    if (is_refused && ++refusal_count_ >= kMaxRefusalCount) batch_resume_time_ = clock.get_time() + kRetryInterval;
}

// The characters of a key need no escaping in XML.
Task<Status> DeletionBatcher::delete_together(const std::vector<Deletion>& deletions) {
    std::string document = "<Delete><Quiet>true</Quiet>";
    for (const Deletion& deletion : deletions) document += "<Object><Key>" + deletion.key + "</Key></Object>";
    document += "</Delete>";
    const Buffer body = Buffer::copy_from(get_text_bytes(document));
    HttpRequest request{"POST", bucket_url_ + "?delete=", {{"content-md5", compute_content_md5(body)}}, body};
    const Result<Buffer> response = co_await send_request_(std::move(request));
    CO_RETURN_IF_ERROR(response.status());
    co_return is_deletion_complete(*response) ? Status() : absl::UnavailableError("the response is no DeleteResult");
}

Task<bool> DeletionBatcher::delete_singly(Deletion deletion) {
    const Result<Buffer> response = co_await send_request_({"DELETE", bucket_url_ + '/' + deletion.key});
    const bool is_deleted = response.ok() || absl::IsNotFound(response.status());
    deletion.result.set_value(is_deleted ? Status() : response.status());
    co_return is_deleted;
}

}  // namespace vdarray
