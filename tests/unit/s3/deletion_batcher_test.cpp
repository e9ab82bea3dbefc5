#include "s3/deletion_batcher.h"

#include <gmock/gmock.h>

#include "common/bytes.h"
#include "frontend/wire.h"
#include "io/throttling.h"
#include "support/simulation.h"

namespace vdarray {
namespace {

using testing::Each;
using testing::ElementsAre;

class DeletionBatcherTest : public testing::Test {
protected:
    Task<Result<Buffer>> answer_request(HttpRequest request) {
        methods.push_back(request.method);
        co_return request.method == "POST" ? batch_response : single_response;
    }
    std::vector<Status> delete_two_objects() {
        methods.clear();
        std::vector<Future<Status>> deletions;
        for (const char* key : {"a", "b"}) deletions.emplace_back(batcher.delete_object(key));
        return simulation.run_task(await_all(std::move(deletions)));
    }

    Simulation simulation;
    std::vector<std::string> methods;
    Result<Buffer> batch_response = Buffer::copy_from(get_text_bytes("<DeleteResult/>"));
    Result<Buffer> single_response = Buffer();
    DeletionBatcher batcher{simulation.get_executor(), "",
                            [this](HttpRequest request) { return answer_request(std::move(request)); }};
};

TEST_F(DeletionBatcherTest, ErrorInASuccessfulResponseIsNotTakenForADeletion) {
    single_response = absl::PermissionDeniedError("denied");
    for (const char* body : {"<DeleteResult><Error><Key>c</Key></Error></DeleteResult>",
                             "<DeleteResult><Error/></DeleteResult>", "<Error/>", "<DeleteResult>", ""}) {
        batch_response = Buffer::copy_from(get_text_bytes(body));
        EXPECT_THAT(delete_two_objects(), Each(single_response.status())) << body;
        EXPECT_THAT(methods, ElementsAre("POST", "DELETE", "DELETE"));
    }
}

TEST_F(DeletionBatcherTest, OnlyTheFailedKeysOfABatchAreRepeated) {
    batch_response = Buffer::copy_from(get_text_bytes("<DeleteResult><Error><Key>a</Key></Error></DeleteResult>"));
    for (const Result<Buffer>& response : {Result<Buffer>(absl::PermissionDeniedError("denied")), batch_response}) {
        single_response = response;
        EXPECT_THAT(delete_two_objects(), ElementsAre(testing::Ne(Status()), Status()));
        EXPECT_THAT(methods, ElementsAre("POST", "DELETE"));
    }
}

TEST_F(DeletionBatcherTest, SlowDownWithStatus200IsThrottling) {
    batch_response = absl::UnavailableError("HTTP 200 SlowDown ()");
    EXPECT_THAT(delete_two_objects(), Each(batch_response.status()));
    EXPECT_THAT(methods, ElementsAre("POST"));
    batch_response = Buffer::copy_from(
        get_text_bytes("<DeleteResult><Error><Key>a</Key><Code>SlowDown</Code></Error></DeleteResult>"));
    EXPECT_THAT(delete_two_objects(), ElementsAre(testing::Truly(is_throttled), Status()));
    EXPECT_THAT(methods, ElementsAre("POST"));
}

TEST_F(DeletionBatcherTest, ServerWithoutDeleteObjectsGetsSingleDeletions) {
    batch_response = absl::UnavailableError("HTTP 501");
    for (int round = 0; round < 5; ++round) EXPECT_THAT(delete_two_objects(), Each(Status()));
    EXPECT_THAT(methods, ElementsAre("DELETE", "DELETE"));
}

TEST_F(DeletionBatcherTest, ThrottledBatchIsNotSplit) {
    batch_response = absl::UnavailableError("HTTP 503 SlowDown");
    for (int round = 0; round < 5; ++round) {
        EXPECT_THAT(delete_two_objects(), Each(batch_response.status()));
        EXPECT_THAT(methods, ElementsAre("POST"));
    }
}

TEST_F(DeletionBatcherTest, BatchingResumesAfterTemporaryRefusals) {
    const Result<Buffer> successful_response = std::exchange(batch_response, absl::UnavailableError("HTTP 500"));
    for (int round = 0; round < 5; ++round) delete_two_objects();
    simulation.run_for(DeletionBatcher::kRetryInterval);
    EXPECT_THAT(delete_two_objects(), Each(Status()));
    EXPECT_THAT(methods, ElementsAre("POST", "DELETE", "DELETE"));
    delete_two_objects();
    EXPECT_THAT(methods, ElementsAre("DELETE", "DELETE"));

    batch_response = successful_response;
    simulation.run_for(DeletionBatcher::kRetryInterval);
    for (int round = 0; round < 2; ++round) {
        EXPECT_THAT(delete_two_objects(), Each(Status()));
        EXPECT_THAT(methods, ElementsAre("POST"));
    }
}

}  // namespace
}  // namespace vdarray
