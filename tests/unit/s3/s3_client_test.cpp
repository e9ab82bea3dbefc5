// The S3 client against the object store stand-in.
#include "s3/s3_client.h"

#include <gmock/gmock.h>
#include <linux/filter.h>

#include "common/bytes.h"
#include "io/object_listing.h"
#include "io/object_store_pool.h"
#include "io/object_store_proxy.h"
#include "io/reactor_thread.h"
#include "io/route_check.h"
#include "local/certificate.h"
#include "local/object_server.h"
#include "s3/http_client.h"
#include "s3/url_encoding.h"
#include "support/system_test.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

// The parameter is the scheme of the endpoint.
class S3ClientTest : public ReactorFixture, public testing::WithParamInterface<std::string> {
protected:
    void restart_server(const Config::Injection& injection = {}) {
        server.reset();
        server = start_object_server({address,
                                      directory.get_path("objects"),
                                      "bucket",
                                      2,
                                      {},
                                      injection,
                                      {},
                                      GetParam() == "https" ? certificate_path : "",
                                      directory.get_path("key")})
                     .value();
    }
    void replace_certificate(const std::string& host) {
        ASSERT_EQ(create_certificate(host, certificate_path, directory.get_path("key")), Status());
        restart_server();
    }
    void SetUp() override { replace_certificate(address.host); }
    void put_object(const std::string& key, const Buffer& body) {
        ASSERT_EQ(wait_for_result(client->put_object(key, body)), Status());
    }
    Result<Buffer> get_object(const std::string& key, std::optional<ByteRange> range = {}) {
        return wait_for_result(client->get_object(key, range));
    }
    void expect_object(const std::string& key, const Buffer& expected) {
        EXPECT_TRUE(get_text(get_object(key).value()) == get_text(expected)) << key;
    }
    // Returns the HTTP status code.
    int set_denials(std::string_view rules) {
        const auto http_client = make_http_client(reactor->get_network(), config).value();
        const HttpRequest request{"PUT", config.endpoint + "?denials", {}, Buffer::copy_from(get_text_bytes(rules))};
        return wait_for_result(http_client->send_request(request)).value().status_code;
    }

    const TemporaryDirectory directory;
    const std::string certificate_path = directory.get_path("certificate");
    const Address address = find_unused_address();
    const Buffer data = make_random_buffer(kMiB + 100, 1);
    Config::ObjectStore config{.endpoint = fmt::format("{}://{}:{}/", GetParam(), address.host, address.port),
                               .bucket = "bucket",
                               .ca_file = certificate_path};
    Metrics metrics;
    std::unique_ptr<ObjectServer> server;
    std::unique_ptr<ObjectStore> client = make_s3_client(*reactor, config, metrics).value();
};

class PlainS3ClientTest : public S3ClientTest {
protected:
    FileDescriptor accept_connection(const FileDescriptor& listener, const Future<Status>& put) {
        FileDescriptor socket;
        while (!socket.is_valid() && !put.is_ready()) {
            wait_for_result(sleep_for(1ms));
            socket = FileDescriptor(::accept(listener.get(), nullptr, nullptr));
        }
        return socket;
    }
};
class TlsS3ClientTest : public S3ClientTest {};

TEST_P(S3ClientTest, StandInStallsRequests) {
    restart_server({.object_stall_probability = 1, .object_stall_duration = 50ms});
    const auto start = std::chrono::steady_clock::now();
    put_object("key", data);
    expect_object("key", data);
    EXPECT_GE(std::chrono::steady_clock::now() - start, 100ms);
}

TEST_P(S3ClientTest, ObjectsOfAnySizeSurviveARestart) {
    const std::vector<size_t> sizes{0, 1, kBlockSize, 2 * kMiB, 9 * kMiB + 1};
    for (const size_t size : sizes) put_object(fmt::format("a/{}", size), make_random_buffer(size, size));
    for (const size_t size : sizes) expect_object(fmt::format("a/{}", size), make_random_buffer(size, size));
    restart_server();
    for (const size_t size : sizes) expect_object(fmt::format("a/{}", size), make_random_buffer(size, size));
}

TEST_P(S3ClientTest, NewConnectionChangesNothingUnlessItPassesTheRouteCheck) {
    const auto route_check = std::make_shared<SharedRouteCheck>();
    client->set_route_check(route_check);
    route_check->set_check({"array/tokens/0", [](const Buffer& token) { return !token.empty(); }});
    put_object("array/tokens/0", data);
    put_object("array/strips/old", data);
    put_object("array/tokens/0", {});
    restart_server();
    EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->put_object("array/strips/new", data))));
    EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->delete_object("array/strips/old"))));
    std::ignore = client->delete_object("array/strips/batched");
    EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->delete_object("array/strips/old"))));
    expect_object("array/strips/old", data);
    EXPECT_TRUE(absl::IsNotFound(get_object("array/strips/new").status()));
    put_object("array/tokens/0", data);
    put_object("array/strips/new", data);
}

TEST_P(S3ClientTest, RangeIsReturnedExactlyOrNotAtAll) {
    put_object("a", data);
    EXPECT_EQ(get_text(get_object("a", ByteRange{4000, 200}).value()), get_text(data).substr(4000, 200));
    EXPECT_TRUE(absl::IsOutOfRange(get_object("a", ByteRange{kMiB, 101}).status()));
    EXPECT_TRUE(absl::IsOutOfRange(get_object("a", ByteRange{2 * kMiB, 1}).status()));
}

TEST_P(S3ClientTest, DeletionIsIdempotentAndCounted) {
    put_object("a", data);
    for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(wait_for_result(client->delete_object("a")), Status());
    EXPECT_TRUE(absl::IsNotFound(get_object("a").status()));
    EXPECT_EQ(metrics.get_counter("object_store_requests_total", "", {{"method", "DELETE"}}).Value(), 2);
    EXPECT_EQ(metrics.get_counter("object_store_put_bytes_total", "").Value(), data.size());
}

TEST_P(S3ClientTest, ConcurrentDeletionsShareRequests) {
    for (const char* key : {"0", "1100", "kept"}) put_object(key, data);
    std::vector<Future<Status>> deletions;
    deletions.reserve(1200);
    for (int index = 0; index < 1200; ++index) deletions.push_back(client->delete_object(std::to_string(index)));
    EXPECT_THAT(wait_for_result(await_all(std::move(deletions))), testing::Each(Status()));
    EXPECT_THAT(wait_for_result(client->list_objects("", "")).value().objects,
                ElementsAre(FieldsAre("kept", data.size(), false)));
    EXPECT_EQ(metrics.get_counter("object_store_requests_total", "", {{"method", "DELETE"}}).Value(), 2);
}

TEST_P(S3ClientTest, ListingIsPagedAndLimitedToThePrefix) {
    restart_server({.object_page_size = 2});
    for (const char* key : {"a", "b/3", "b/1", "b/2", "b/4", "c"}) put_object(key, data.get_slice(0, 7));
    EXPECT_THAT(wait_for_result(client->list_objects("b/", "")).value(),
                FieldsAre(ElementsAre(FieldsAre("b/1", 7, false), FieldsAre("b/2", 7, false)), true));
    EXPECT_THAT(wait_for_result(client->list_objects("b/", "b/2")).value(),
                FieldsAre(ElementsAre(FieldsAre("b/3", 7, false), FieldsAre("b/4", 7, false)), false));
}

TEST_P(S3ClientTest, ListingSkipsWholePagesOfForeignKeys) {
    for (const char* key : {"a", "b c", "b%2F", "b&<", "b+", "b.txt", "b\x01", "b\xc3\xa9", "c", "d e", "d f", "d g"}) {
        put_object(encode_url_component(key), data.get_slice(0, 7));
    }
    restart_server({.object_page_size = 2});
    SeededRandom random(1);
    EXPECT_THAT(wait_for_result(list_all_objects(*client, random, "")).value(),
                ElementsAre(FieldsAre("a", 7, false), FieldsAre("c", 7, false)));
}

TEST_P(S3ClientTest, DenialOfOneKeyInABatchFailsOnlyItsDeletion) {
    for (const char* key : {"kept/a", "other"}) put_object(key, data);
    ASSERT_EQ(set_denials(R"([{"operations": ["PUT", "DELETE"], "prefix": "kept/"}])"), 204);
    std::vector<Future<Status>> deletions;
    for (const char* key : {"kept/a", "other"}) deletions.emplace_back(client->delete_object(key));
    EXPECT_THAT(wait_for_result(await_all(std::move(deletions))),
                ElementsAre(testing::Truly(absl::IsPermissionDenied), Status()));
    EXPECT_TRUE(absl::IsPermissionDenied(wait_for_result(client->put_object("kept/a", {}))));
    expect_object("kept/a", data);
    EXPECT_TRUE(absl::IsNotFound(get_object("other").status()));
}

TEST_P(S3ClientTest, DeniedGetMeansAMissingKeyOnlyIfAListingAgrees) {
    put_object("ab", data);
    ASSERT_EQ(set_denials(R"([{"operations": ["GET"]}])"), 204);
    EXPECT_TRUE(absl::IsPermissionDenied(get_object("ab").status()));
    EXPECT_TRUE(absl::IsNotFound(get_object("a").status()));
    ASSERT_EQ(set_denials("[{}]"), 204);
    EXPECT_TRUE(absl::IsPermissionDenied(get_object("a").status()));
}

TEST_P(S3ClientTest, InvalidOrUnrelatedDenialsHaveNoEffect) {
    for (const char* rules : {"", "{}", "[1]", R"([{"effect": "x"}])", R"([{"operations": ["put"]}])"}) {
        EXPECT_EQ(set_denials(rules), 400) << rules;
    }
    ASSERT_EQ(set_denials(R"([{"access_key_id": "other"}])"), 204);
    put_object("a", data);
}

TEST_P(S3ClientTest, RequestsBeyondTheConnectionLimitAreQueued) {
    std::vector<Future<Status>> puts;
    puts.reserve(300);
    for (size_t index = 0; index < 300; ++index) {
        puts.push_back(client->put_object(std::to_string(index), data.get_slice(index, 1000)));
    }
    EXPECT_THAT(wait_for_result(await_all(std::move(puts))), testing::Each(Status()));
    for (size_t index = 0; index < 300; ++index) expect_object(std::to_string(index), data.get_slice(index, 1000));
}

TEST_P(S3ClientTest, WaitingForAConnectionDoesNotCountTowardTheTimeout) {
    restart_server({.object_latency = 250ms});
    config.request_timeout = 1s;
    client = make_s3_client(*reactor, config, metrics).value();
    std::vector<Future<Result<Buffer>>> gets;
    std::generate_n(std::back_inserter(gets), 6 * HttpClient::kMaxConnectionCount,
                    [&] { return client->get_object("a", {}); });
    for (const Result<Buffer>& result : wait_for_result(await_all(std::move(gets)))) {
        ASSERT_TRUE(absl::IsNotFound(result.status())) << result.status();
    }
}

// The upload fits in the client's send buffer, so only TCP sees its progress.
TEST_P(PlainS3ClientTest, SlowTransferOutlastsTheTimeoutInBothDirections) {
    server.reset();
    const FileDescriptor listener = open_listening_socket(address).value();
    constexpr int kStepSize = 32 * kKiB;
    ASSERT_EQ(::setsockopt(listener.get(), SOL_SOCKET, SO_RCVBUF, &kStepSize, sizeof(kStepSize)), 0);
    config.request_timeout = 400ms;
    client = make_s3_client(*reactor, config, metrics).value();
    Future<Status> put = client->put_object("a", data);

    const FileDescriptor socket = accept_connection(listener, put);
    std::string received;
    while (!received.ends_with(get_text(data)) && !put.is_ready()) {
        wait_for_result(sleep_for(25ms));
        std::array<char, kStepSize> bytes{};
        received.append(bytes.data(),
                        std::max<ssize_t>(::recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT), 0));
    }
    for (const char byte : std::string_view("HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 0\r\n\r\n")) {
        ASSERT_FALSE(put.is_ready());
        ASSERT_EQ(::send(socket.get(), &byte, 1, MSG_NOSIGNAL), 1);
        wait_for_result(sleep_for(25ms));
    }
    EXPECT_EQ(wait_for_result(std::move(put)), Status());
}

TEST_P(PlainS3ClientTest, UnacknowledgedRequestIsResentBeforeItsTimeout) {
    server.reset();
    FileDescriptor listener = open_listening_socket(address).value();
    Future<Status> put = client->put_object("a", {});
    const FileDescriptor socket = accept_connection(listener, put);
    for (char byte = 0; ::recv(socket.get(), &byte, 1, MSG_DONTWAIT) != 1 && !put.is_ready();)
        wait_for_result(sleep_for(1ms));
    const std::string_view response = "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 0\r\n\r\n";
    ASSERT_EQ(::send(socket.get(), response.data(), response.size(), MSG_NOSIGNAL), std::ssize(response));
    ASSERT_EQ(wait_for_result(std::move(put)), Status());

    sock_filter drop_packet{.code = BPF_RET | BPF_K, .k = 0};
    const sock_fprog filter{1, &drop_packet};
    ASSERT_EQ(::setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
    listener = FileDescriptor();
    restart_server();
    put_object("a", data);
    expect_object("a", data);
}

TEST_P(S3ClientTest, InjectedLatencyAndBandwidthAreLowerBounds) {
    restart_server({.object_latency = 20ms, .object_bandwidth = 50 * kMiB});
    const Instant start = reactor->get_time();
    put_object("a", data);
    expect_object("a", data);
    EXPECT_GE(reactor->get_time() - start, 80ms);
}

TEST_P(S3ClientTest, EveryReadFaultIsRetryable) {
    put_object("a", data);
    config.request_timeout = 100ms;
    client = make_s3_client(*reactor, config, metrics).value();
    for (const Config::Injection& injection : std::vector<Config::Injection>{{.object_error_probability = 1},
                                                                             {.object_timeout_probability = 1},
                                                                             {.object_truncation_probability = 1}}) {
        restart_server(injection);
        EXPECT_TRUE(absl::IsUnavailable(get_object("a").status()));
        EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->list_objects("", "")).status()));
    }
    restart_server({.object_listing_error_probability = 1});
    EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->list_objects("", "")).status()));
    server.reset();
    EXPECT_TRUE(absl::IsUnavailable(get_object("a").status()));
}

TEST_P(S3ClientTest, PutWithALostReplyFailsButIsApplied) {
    restart_server({.object_lost_reply_probability = 1});
    EXPECT_TRUE(absl::IsNotFound(get_object("a").status()));  // On a reused connection, the client resends the body.
    EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->put_object("a", data))));
    expect_object("a", data);
}

TEST_P(S3ClientTest, ClientMayBeDestroyedWithRequestsInFlight) {
    restart_server({.object_timeout_probability = 1});
    const Future<Status> put = client->put_object("a", data);
    run_iterations(20);
    client.reset();
    EXPECT_FALSE(put.is_ready());
}

TEST_P(S3ClientTest, ProxyRunsRequestsOnAnotherThread) {
    const auto thread = ReactorThread::create({}).value();
    const auto remote_client = make_s3_client(thread->get_reactor(), config, metrics).value();
    client = make_object_store_proxy(*reactor, thread->get_reactor(), *remote_client);
    thread->start();
    put_object("a", data);
    expect_object("a", data);
    EXPECT_EQ(wait_for_result(client->list_objects("", "")).value().objects.size(), 1);
    EXPECT_EQ(wait_for_result(client->delete_object("a")), Status());
    thread->stop();
    client.reset();
}

TEST_P(S3ClientTest, StartUpCheckRejectsAMissingBucketButToleratesAnOutage) {
    EXPECT_EQ(check_bucket_access(config), Status());
    config.bucket = "other";
    EXPECT_THAT(get_message(check_bucket_access(config)), AllOf(HasSubstr("\"other\""), HasSubstr("NoSuchBucket")));
    restart_server({.object_timeout_probability = 1});
    const Instant start = reactor->get_time();
    EXPECT_EQ(check_bucket_access(config), Status());
    EXPECT_LT(reactor->get_time() - start, config.request_timeout);
    server.reset();
    EXPECT_EQ(check_bucket_access(config), Status());
}

TEST_P(S3ClientTest, StartUpCheckNamesAnInvalidSetting) {
    config.kms_key_id = "key";
    EXPECT_THAT(get_message(check_bucket_access(config)), HasSubstr("object_store.kms_key_id"));
    config.server_side_encryption = "yes";
    EXPECT_THAT(get_message(check_bucket_access(config)), HasSubstr("must be empty, AES256 or aws:kms"));
    config.endpoint = "127.0.0.1";
    EXPECT_THAT(get_message(check_bucket_access(config)), HasSubstr("object_store.endpoint"));
}

TEST_P(TlsS3ClientTest, CertificateMustBeTrustedAndNameTheHost) {
    const auto expect_refusal = [&](const char* reason) {
        EXPECT_THAT(get_message(check_bucket_access(config)), AllOf(HasSubstr("ca_file"), HasSubstr(reason)));
    };
    ::setenv("no_proxy", "localhost", 1);
    replace_certificate("localhost");
    expect_refusal("IP address mismatch");
    config.endpoint = fmt::format("https://localhost:{}", address.port);
    EXPECT_EQ(wait_for_result(make_s3_client(*reactor, config, metrics).value()->put_object("a", data)), Status());
    replace_certificate("other.test");
    expect_refusal("hostname mismatch");
    replace_certificate("localhost");
    config.ca_file = "";
    EXPECT_THAT(get_message(wait_for_result(make_s3_client(*reactor, config, metrics).value()->put_object("a", data))),
                HasSubstr("self-signed certificate"));
    config.ca_file = directory.get_path("absent");
    expect_refusal("cannot load");
}

TEST_P(TlsS3ClientTest, PlainRequestFails) {
    config.endpoint = fmt::format("http://{}:{}", address.host, address.port);
    client = make_s3_client(*reactor, config, metrics).value();
    EXPECT_TRUE(absl::IsUnavailable(get_object("a").status()));
}

TEST_P(TlsS3ClientTest, PoolUsesItsHelperOnlyInBursts) {
    Metrics helper_metrics;
    const prometheus::Counter& helper_bytes =
        helper_metrics.get_counter("object_store_put_bytes_total", "Body bytes of successful PUT requests.");
    std::vector<std::unique_ptr<ObjectStore>> helpers;
    helpers.push_back(make_s3_client(*reactor, config, helper_metrics).value());
    const auto pool = make_object_store_pool(*reactor, *client, std::move(helpers), 3);
    for (const auto& [count, expected_helper_count] : {std::pair(3, 0), {10, 5}, {3, 5}}) {
        std::vector<Future<Status>> puts;
        while (std::ssize(puts) < count) puts.push_back(pool->put_object("a", data));
        EXPECT_THAT(wait_for_result(await_all(std::move(puts))), testing::Each(Status()));
        EXPECT_EQ(helper_bytes.Value(), expected_helper_count * data.size());
    }
}

INSTANTIATE_TEST_SUITE_P(Schemes, S3ClientTest, testing::Values("http", "https"));
INSTANTIATE_TEST_SUITE_P(Schemes, PlainS3ClientTest, testing::Values("http"));
INSTANTIATE_TEST_SUITE_P(Schemes, TlsS3ClientTest, testing::Values("https"));

}  // namespace
}  // namespace vdarray
