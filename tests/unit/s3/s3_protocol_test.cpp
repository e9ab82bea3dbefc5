// The S3 client against a server that records requests and sends fixed responses.
#include <gmock/gmock.h>

#include <deque>
#include <future>

#include "common/bytes.h"
#include "common/files.h"
#include "s3/request_signature.h"
#include "s3/s3_client.h"
#include "support/system_test.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

std::string make_response(int status_code, std::string_view body, std::string_view headers = "ETag: 1\r\n") {
    return fmt::format("HTTP/1.1 {} X\r\n{}Connection: close\r\nContent-Length: {}\r\n\r\n{}", status_code, headers,
                       body.size(), body);
}

// The page is truncated if it has a `token`. Every object has size 2.
std::string make_page(const std::vector<std::string>& keys, std::string_view token = "") {
    std::string body = fmt::format(
        "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>{}</IsTruncated>"
        "<NextContinuationToken>{}</NextContinuationToken>",
        !token.empty(), token);
    for (const std::string& key : keys) body += fmt::format("<Contents><Key>{}</Key><Size>2</Size></Contents>", key);
    return make_response(200, body + "</ListBucketResult>");
}

class S3ProtocolTest : public ReactorFixture, public ConnectionHandler {
protected:
    void SetUp() override {
        ::unsetenv("AWS_PROFILE");
        ASSERT_EQ(write_whole_file(config.credentials_file,
                                   "[other]\naws_access_key_id=other\naws_secret_access_key=other-secret\n"
                                   "[default]\r\n# aws_access_key_id = comment\naws_access_key_id = id\r\n"
                                   "aws_secret_access_key = secret\naws_session_token = token==\n"),
                  Status());
        client = make_s3_client(*reactor, config, metrics).value();
    }
    void on_receive(ByteSpan bytes) override {
        request += get_text(bytes);
        if (!request.ends_with("\r\n\r\n")) return;
        connection->send_copy(get_text_bytes(first_responses.empty() ? response : first_responses.front()));
        if (!first_responses.empty()) first_responses.pop_front();
        connection->close_after_send();
    }
    void on_close(const Status&) override {}
    void set_response(int status_code, const std::string& body) { response = make_response(status_code, body); }
    StatusCode get_error_code(int status_code, const std::string& error_code) {
        set_response(status_code, error_code.empty() ? "<html>" : "<Error><Code>" + error_code + "</Code></Error>");
        return wait_for_result(client->get_object("a", {})).status().code();
    }
    Status run_start_up_check() {
        std::future<Status> check = std::async(std::launch::async, check_bucket_access, config);
        while (check.wait_for(0s) != std::future_status::ready) wait_for_result(sleep_for(1ms));
        return check.get();
    }

    const TemporaryDirectory directory;
    const Address address = find_unused_address();
    const Config::ObjectStore config{.endpoint = fmt::format("http://127.0.0.1:{}", address.port),
                                     .bucket = "bucket",
                                     .region = "region-1",
                                     .credentials_file = directory.get_path("credentials"),
                                     .server_side_encryption = "aws:kms",
                                     .kms_key_id = "key-1"};
    std::string request;
    std::deque<std::string> first_responses;  // Each is sent once, before `response` applies.
    std::string response;
    std::unique_ptr<Connection> connection;
    const Result<std::unique_ptr<Listener>> listener =
        reactor->get_network().listen(address, TrafficClass::kBulk, [this](auto accepted) {
            connection = std::move(accepted);
            connection->start(*this);
        });
    Metrics metrics;
    std::unique_ptr<ObjectStore> client;
};

TEST_F(S3ProtocolTest, PutSignsItsTokenAndEncryptionHeadersButNotItsPayload) {
    set_response(200, "");
    ASSERT_EQ(wait_for_result(client->put_object("a/b", {})), Status());
    for (const char* expected :
         {"PUT /bucket/a/b HTTP/1.1", "Credential=id/", "/region-1/s3/aws4_request",
          "x-amz-security-token;x-amz-server-side-encryption;", "x-amz-security-token: token==\r",
          "x-amz-server-side-encryption: aws:kms", "kms-key-id: key-1", "UNSIGNED-PAYLOAD"}) {
        EXPECT_THAT(request, HasSubstr(expected));
    }
    EXPECT_THAT(request, Not(AnyOf(HasSubstr("secret"), HasSubstr("Expect"))));
}

// The GET Object example of the Amazon S3 API reference.
TEST(RequestSignatureTest, MatchesThePublishedExample) {
    HttpRequest request{"GET",
                        "https://examplebucket.s3.amazonaws.com/test.txt",
                        {{"range", "bytes=0-9"},
                         {"x-amz-content-sha256", "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"}}};
    sign_request(request, {"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}, "us-east-1",
                 1369353600);
    EXPECT_THAT(request.headers["authorization"],
                testing::EndsWith("Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"));
}

TEST_F(S3ProtocolTest, ErrorsAreClassified) {
    EXPECT_EQ(get_error_code(404, "NoSuchKey"), StatusCode::kNotFound);
    EXPECT_EQ(get_error_code(404, "NoSuchBucket"), StatusCode::kFailedPrecondition);
    EXPECT_EQ(get_error_code(404, ""), StatusCode::kFailedPrecondition);
    EXPECT_EQ(get_error_code(301, "PermanentRedirect"), StatusCode::kFailedPrecondition);
    EXPECT_EQ(get_error_code(403, "SignatureDoesNotMatch"), StatusCode::kPermissionDenied);
    EXPECT_EQ(get_error_code(400, "ExpiredToken"), StatusCode::kPermissionDenied);
    EXPECT_EQ(get_error_code(400, "RequestTimeout"), StatusCode::kUnavailable);
    EXPECT_EQ(get_error_code(429, ""), StatusCode::kUnavailable);
    EXPECT_EQ(get_error_code(502, ""), StatusCode::kUnavailable);
    EXPECT_EQ(get_error_code(200, "NoSuchKey"), StatusCode::kUnavailable);
    EXPECT_EQ(get_error_code(307, "TemporaryRedirect"), StatusCode::kUnavailable);
    EXPECT_EQ(get_error_code(400, "TokenRefreshRequired"), StatusCode::kPermissionDenied);
    EXPECT_EQ(get_error_code(403, "InvalidObjectState"), StatusCode::kFailedPrecondition);
}

TEST_F(S3ProtocolTest, Status200WithAnErrorOrAForeignBodyFailsEveryOperation) {
    for (const std::string& text :
         {make_response(200, " \n<?xml version=\"1.0\"?><Error><Code>InternalError</Code></Error>"),
          make_response(200, "<Error><Code>Slow"), make_response(200, "<html>Maintenance</html>"),
          make_response(200, R"({"error": 1})", ""), make_response(202, "")}) {
        response = text;
        EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->put_object("a", {})))) << text;
        EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->get_object("a", {})).status())) << text;
        EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->get_object("a", ByteRange{0, 1})).status())) << text;
        EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->delete_object("a")))) << text;
        EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->list_objects("", "")).status())) << text;
    }
    EXPECT_EQ(metrics.get_counter("object_store_errors_total", "", {{"method", "PUT"}}).Value(), 5);
}

TEST_F(S3ProtocolTest, ResponseWithoutAnETagCountsOnlyIfAListingConfirmsIt) {
    response = make_page({"a"});
    first_responses = {make_response(200, "", "")};
    EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->put_object("a", {}))));
    first_responses = {make_response(200, "", "")};
    EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->get_object("a", {})).status()));
    first_responses = {make_response(200, "ab", "")};
    EXPECT_EQ(get_text(wait_for_result(client->get_object("a", {})).value()), "ab");
}

TEST_F(S3ProtocolTest, VolumeDataThatResemblesAnErrorIsReturned) {
    const std::string text = "<Error><Code>NoSuchKey</Code></Error>";
    set_response(200, text + '\0');
    EXPECT_EQ(get_text(wait_for_result(client->get_object("a", {})).value()), text + '\0');
    response = make_response(206, text, "Content-Range: bytes 0-36/100\r\n");
    EXPECT_EQ(get_text(wait_for_result(client->get_object("a", ByteRange{0, 37})).value()), text);
}

TEST_F(S3ProtocolTest, IgnoredOrAlteredRangeNeverGivesOtherBytes) {
    const auto get_range = [&](ByteRange range) { return wait_for_result(client->get_object("a", range)); };
    set_response(200, "abcd");
    EXPECT_EQ(get_text(get_range({1, 2}).value()), "bc");
    EXPECT_TRUE(absl::IsOutOfRange(get_range({1, 4}).status()));
    response = make_response(206, "ab", "Content-Range: bytes 0-1/4\r\n");
    for (const ByteRange range : {ByteRange{1, 2}, ByteRange{0, 3}, ByteRange{0, 1}}) {
        EXPECT_TRUE(absl::IsUnavailable(get_range(range).status()));
    }
    EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->get_object("a", {})).status()));
}

TEST_F(S3ProtocolTest, ListingFollowsTokensThroughEmptyAndFailedPages) {
    first_responses = {make_page({}, "1+/="), make_response(503, ""), make_page({"p%2Fa+b"}, "2"),
                       make_page({"p%2Fc"})};
    EXPECT_THAT(wait_for_result(client->list_objects("p/", "")).value(),
                FieldsAre(ElementsAre(FieldsAre("p/c", 2, false)), false));
    EXPECT_THAT(request, HasSubstr("?continuation-token=1%2B%2F%3D&encoding-type=url&list-type=2&prefix=p%2F "));
}

TEST_F(S3ProtocolTest, ListingThatRepeatsATokenOrIgnoresThePrefixFails) {
    for (const std::string& page : {make_page({}, "same"), make_page({"other"})}) {
        response = page;
        EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->list_objects("p/", "")).status()));
    }
}

TEST_F(S3ProtocolTest, MissingBucketIsNeverTakenForAMissingKey) {
    set_response(404, "<Error><Code>NoSuchBucket</Code></Error>");
    EXPECT_TRUE(absl::IsFailedPrecondition(wait_for_result(client->delete_object("a"))));
    set_response(404, "<Error><Code>NoSuchKey</Code></Error>");
    EXPECT_TRUE(absl::IsFailedPrecondition(wait_for_result(client->list_objects("", "")).status()));
}

TEST_F(S3ProtocolTest, RedirectNamesTheRegionOfTheBucket) {
    response = make_response(301, "<Error><Code>PermanentRedirect</Code></Error>", "x-amz-bucket-region: region-2\r\n");
    EXPECT_THAT(get_message(wait_for_result(client->put_object("a", {}))),
                AllOf(HasSubstr("object_store.region"), HasSubstr("region-2")));
}

TEST_F(S3ProtocolTest, SkewedRequestIsSignedAgainWithTheTimeOfTheServer) {
    first_responses = {make_response(403, "<Error><Code>RequestTimeTooSkewed</Code></Error>",
                                     "Date: Fri, 24 May 2013 12:00:00 GMT\r\n")};
    set_response(200, "");
    EXPECT_EQ(wait_for_result(client->put_object("a", {})), Status());
    EXPECT_THAT(request, HasSubstr("x-amz-date: 20130524T12"));
}

TEST_F(S3ProtocolTest, StartUpCheckAttributesASkewedRequestTimeToTheClock) {
    set_response(403, "<Error><Code>RequestTimeTooSkewed</Code></Error>");
    EXPECT_THAT(get_message(run_start_up_check()), AllOf(HasSubstr("clock"), Not(HasSubstr("credentials"))));
}

// MinIO gives this error for an expired token.
TEST_F(S3ProtocolTest, StartUpCheckToleratesAnUnknownAccessKeyOnlyWithASessionToken) {
    set_response(403, "<Error><Code>InvalidAccessKeyId</Code></Error>");
    EXPECT_EQ(run_start_up_check(), Status());
    ASSERT_EQ(
        write_whole_file(config.credentials_file, "[default]\naws_access_key_id=id\naws_secret_access_key=secret\n"),
        Status());
    EXPECT_THAT(get_message(run_start_up_check()), HasSubstr("rejected the credentials"));
}

TEST_F(S3ProtocolTest, ServerWithoutCrc32cGetsMd5) {
    first_responses = {make_response(501, "<Error><Code>NotImplemented</Code></Error>")};
    set_response(200, "");
    ASSERT_EQ(wait_for_result(client->put_object("a", {})), Status());
    EXPECT_THAT(std::exchange(request, ""), HasSubstr("x-amz-checksum-crc32c: AAAAAA=="));
    ASSERT_EQ(wait_for_result(client->put_object("a", {})), Status());
    EXPECT_THAT(request, AllOf(HasSubstr("content-md5: 1B2M2Y8AsgTpgAmY7PhCfg=="), testing::Not(HasSubstr("crc32c"))));
}

TEST_F(S3ProtocolTest, ChunkedBodyIsAcceptedOnlyWhenComplete) {
    response =
        "HTTP/1.1 200 OK\r\nETag: 1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n5\r\nbcdef\r\n";
    EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->get_object("a", {})).status()));
    response += "0\r\n\r\n";
    EXPECT_EQ(get_text(wait_for_result(client->get_object("a", {})).value()), "abcdef");
}

TEST_F(S3ProtocolTest, InterimResponseIsSkipped) {
    response = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 2\r\n\r\nab";
    EXPECT_EQ(get_text(wait_for_result(client->get_object("a", {})).value()), "ab");
}

TEST_F(S3ProtocolTest, RequestIsResentIfTheServerClosedItsIdleConnection) {
    response = "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 2\r\n\r\nab";
    for (int index = 0; index < 3; ++index) EXPECT_EQ(wait_for_result(client->get_object("a", {})).status(), Status());
}

TEST_F(S3ProtocolTest, MalformedOrOversizedResponseIsRetryable) {
    for (const char* text :
         {"", "not HTTP\r\n\r\n", "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 99999999999\r\n\r\na"}) {
        response = text;
        EXPECT_TRUE(absl::IsUnavailable(wait_for_result(client->get_object("a", {})).status())) << text;
    }
}

TEST_F(S3ProtocolTest, ListingMarksTheStorageClassesThatRefuseAGet) {
    for (const auto& [storage_class, is_archived] :
         {std::pair("STANDARD", false), {"GLACIER_IR", false}, {"GLACIER", true}, {"DEEP_ARCHIVE", true}}) {
        set_response(200, fmt::format("<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a</Key>"
                                      "<Size>1</Size><StorageClass>{}</StorageClass></Contents></ListBucketResult>",
                                      storage_class));
        EXPECT_EQ(wait_for_result(client->list_objects("", "")).value().objects.at(0).is_archived, is_archived);
    }
}

TEST_F(S3ProtocolTest, DamagedListingIsNeverTakenForAShortOne) {
    const std::string start =
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>b</Key><Size>1</Size></Contents>";
    for (const std::string& body :
         {std::string(), std::string("<html></html>"), start,
          start + "<Contents><Key>a</Key><Size>1</Size></Contents></ListBucketResult>",
          start + "<Contents><Key>c</Key></Contents></ListBucketResult>", start + "<Error/></ListBucketResult>",
          std::string("<ListBucketResult><IsTruncated/></ListBucketResult>")}) {
        set_response(200, body);
        EXPECT_FALSE(wait_for_result(client->list_objects("", "")).ok()) << body;
    }
}

TEST_F(S3ProtocolTest, RotatedCredentialsApplyAfterTheReloadIntervalUnlessTheFileIsIncomplete) {
    constexpr Duration kReloadInterval = 10ms;
    const auto expect_credentials = [this](ObjectStore& store, int version) {
        request.clear();
        ASSERT_EQ(wait_for_result(store.put_object("a", {})), Status());
        EXPECT_THAT(request, AllOf(HasSubstr(fmt::format("Credential=id-{}/", version)),
                                   HasSubstr(fmt::format("x-amz-security-token: token-{}\r", version))));
    };
    const auto rotate_credentials = [&](int version, std::string_view secret) {
        const std::string text =
            fmt::format("[default]\naws_access_key_id=id-{0}\naws_session_token=token-{0}\naws_secret_access_key={1}",
                        version, secret);
        ASSERT_EQ(write_whole_file(config.credentials_file, text), Status());
        wait_for_result(sleep_for(2 * kReloadInterval));
    };
    set_response(200, "");
    rotate_credentials(1, "secret-1");
    client = make_s3_client(*reactor, config, metrics, kReloadInterval).value();
    const auto hourly_client = make_s3_client(*reactor, config, metrics, 1h).value();
    rotate_credentials(2, "secret-2");
    expect_credentials(*client, 2);
    expect_credentials(*hourly_client, 1);
    rotate_credentials(3, "");
    expect_credentials(*client, 2);
    rotate_credentials(4, "secret-4");
    expect_credentials(*client, 4);
}

TEST_F(S3ProtocolTest, CredentialsComeFromTheFileOrElseTheEnvironment) {
    ::setenv("AWS_ACCESS_KEY_ID", "environment", 1);
    ::unsetenv("AWS_SECRET_ACCESS_KEY");
    EXPECT_THAT(get_message(load_s3_credentials("").status()), HasSubstr("AWS_SECRET_ACCESS_KEY"));
    ::setenv("AWS_SECRET_ACCESS_KEY", "environment-secret", 1);
    ::setenv("AWS_SESSION_TOKEN", "token", 1);
    EXPECT_THAT(load_s3_credentials("").value(), FieldsAre("environment", "environment-secret", "token"));

    ::setenv("AWS_PROFILE", "other", 1);
    EXPECT_THAT(load_s3_credentials(config.credentials_file).value(), FieldsAre("other", "other-secret", ""));
    ::setenv("AWS_PROFILE", "missing", 1);
    EXPECT_THAT(get_message(load_s3_credentials(config.credentials_file).status()), HasSubstr("[missing]"));
    for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"}) ::unsetenv(name);
}

// Nodes send these errors to each other, and a message above Channel::kMaxBodySize ends its sender.
TEST_F(S3ProtocolTest, ErrorDoesNotQuoteAnOversizedTextOfInvalidUtf8) {
    const std::string text(400 * kKiB, '\x80');
    set_response(500, "<Error><Code>" + text + "</Code><Message>" + text + "</Message></Error>");
    const Status status = wait_for_result(client->list_objects("a", "")).status();
    EXPECT_FALSE(status.ok());
    EXPECT_LT(status.message().size(), kKiB);
}

TEST_F(S3ProtocolTest, ListingErrorDoesNotQuoteAnOversizedKeyOrToken) {
    const std::string text(17 * kMiB, 'b');
    for (const std::string& page : {make_page({text}), make_page({"a" + text, "a"})}) {
        response = page;
        const Status status = wait_for_result(client->list_objects("a", "")).status();
        EXPECT_FALSE(status.ok());
        EXPECT_LT(status.message().size(), kKiB);
    }
    first_responses = {make_page({}, text)};
    set_response(403, "");
    const Status status = wait_for_result(client->list_objects("a", "")).status();
    EXPECT_FALSE(status.ok());
    EXPECT_LT(status.message().size(), kKiB);
}

}  // namespace
}  // namespace vdarray
