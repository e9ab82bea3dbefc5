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
    bool has_batch_failed = false;
    if (deletions.size() > 1 && clock.get_time() >= batch_resume_time_) {
        const size_t key_count = deletions.size();
        const std::map<std::string, Status> errors = co_await delete_together(deletions);
        std::erase_if(deletions, [&](const Deletion& deletion) {
            const auto error = errors.find(deletion.key);
            if (error != errors.end() && !is_throttled(error->second)) return false;
            deletion.result.set_value(error == errors.end() ? Status() : error->second);
            return true;
        });
        has_batch_failed = deletions.size() == key_count;
        if (!has_batch_failed) refusal_count_ = 0;
    }
    std::vector<Task<bool>> tasks;
    tasks.reserve(deletions.size());
    for (Deletion& deletion : deletions) tasks.push_back(delete_singly(std::move(deletion)));
    const std::vector<bool> outcomes = co_await await_all(std::move(tasks));
    const bool is_refused = has_batch_failed && std::ranges::all_of(outcomes, std::identity());
    if (is_refused && ++refusal_count_ >= kMaxRefusalCount) batch_resume_time_ = clock.get_time() + kRetryInterval;
}

// The characters of a key need no escaping in XML.
Task<std::map<std::string, Status>> DeletionBatcher::delete_together(const std::vector<Deletion>& deletions) {
    std::string document = "<Delete><Quiet>true</Quiet>";
    for (const Deletion& deletion : deletions) document += "<Object><Key>" + deletion.key + "</Key></Object>";
    document += "</Delete>";
    const Buffer body = Buffer::copy_from(get_text_bytes(document));
    HttpRequest request{"POST", bucket_url_ + "?delete=", {{"content-md5", compute_content_md5(body)}}, body};
    const Result<Buffer> response = co_await send_request_(std::move(request));
    const Result<std::map<std::string, std::string>> codes =
        response.ok() ? parse_deletion_errors(*response) : response.status();
    std::map<std::string, Status> errors;
    for (const Deletion& deletion : deletions) {
        if (codes.ok() && codes->contains(deletion.key))
            errors[deletion.key] = make_error(StatusCode::kUnavailable, "HTTP 200 {:.64?}", codes->at(deletion.key));
    }
    if (codes.ok() && errors.size() == codes->size()) co_return errors;
    // An error without one of these keys can apply to any of them.
    const Status status = codes.ok() ? absl::UnavailableError("an error names no key of the request") : codes.status();
    for (const Deletion& deletion : deletions) errors[deletion.key] = status;
    co_return errors;
}

Task<bool> DeletionBatcher::delete_singly(Deletion deletion) {
    const Result<Buffer> response = co_await send_request_({"DELETE", bucket_url_ + '/' + deletion.key});
    Status status = absl::IsNotFound(response.status()) ? Status() : response.status();
    if (response.ok()) {
        const auto codes = parse_deletion_errors(*response);
        if (codes.ok() && !codes->empty()) status = absl::UnavailableError("the DeleteResult has an error");
    }
    deletion.result.set_value(status);
    co_return status.ok();
}

}  // namespace vdarray
