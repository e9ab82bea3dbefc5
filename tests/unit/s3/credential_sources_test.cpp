// Commands as sources of credentials, and the validation of a bucket's settings.
#include "s3/credential_sources.h"

#include <gmock/gmock.h>

#include "common/config_validation.h"
#include "common/shell_command.h"

namespace vdarray {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;
using testing::Not;

Result<TemporaryCredentials> fetch_printed_credentials(const std::string& output) {
    return fetch_temporary_credentials({.credential_process = fmt::format("echo '{}'", output)});
}

TEST(CredentialProcessTest, TokenAndExpirationAreOptional) {
    const auto permanent = fetch_printed_credentials(R"({"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "b"})");
    EXPECT_THAT(permanent.value(), FieldsAre(FieldsAre("a", "b", ""), absl::InfiniteFuture()));
    const auto temporary = fetch_printed_credentials(
        R"({"AccessKeyId": "a", "SecretAccessKey": "b", "SessionToken": "c", "Expiration": "1970-01-01T01:01:00+01:00"})");
    EXPECT_THAT(temporary.value(), FieldsAre(FieldsAre("a", "b", "c"), absl::FromUnixSeconds(60)));
}

TEST(CredentialProcessTest, ErrorNamesTheCauseWithoutTheSecret) {
    for (const auto& [output, expected] :
         {std::pair("hidden", "not a JSON object"),
          {R"({"SecretAccessKey": "hidden"})", "no AccessKeyId"},
          {R"({"Version": 2, "AccessKeyId": "a", "SecretAccessKey": "hidden"})", "Version"},
          {R"({"AccessKeyId": "a", "SecretAccessKey": "b", "SessionToken": "hidden x"})", "SessionToken has a space"},
          {R"({"AccessKeyId": "a", "SecretAccessKey": "hidden", "Expiration": 60})", "RFC 3339"}}) {
        EXPECT_THAT(fetch_printed_credentials(output).status().ToString(),
                    AllOf(HasSubstr("credential_process"), HasSubstr(expected), Not(HasSubstr("hidden"))));
    }
}

TEST(ShellCommandTest, ReportsAFailureATimeoutAndExcessOutput) {
    EXPECT_THAT(read_command_output("exit 3").status().ToString(), HasSubstr("status 3"));
    EXPECT_THAT(read_command_output("sleep 60", 50ms).status().ToString(), HasSubstr("within 50 ms"));
    EXPECT_THAT(read_command_output("yes").status().ToString(), HasSubstr("over 65536 bytes"));
}

TEST(ObjectStoreValidationTest, ErrorNamesTheInvalidKey) {
    using Settings = Config::ObjectStore;
    const Settings valid{.endpoint = "https://[::1]:9000/", .bucket = "my.Bucket_1", .credentials_file = "file"};
    EXPECT_EQ(validate_object_store(valid), Status());
    const std::vector<std::tuple<std::string Settings::*, const char*, std::vector<std::string>>> cases = {
        {&Settings::bucket,
         "replica.bucket",
         {"s3://name", "name/path", "a b", "a\r\nb", "a?b", "..", "arn:aws:s3:::a"}},
        {&Settings::endpoint,
         "replica.endpoint",
         {"http://host ", "http://host:0", "http://host:65536", "http://host:x", "http://host?a", "http://::1",
          "http://[::1", "http://h\u00a0"}},
        {&Settings::region, "replica.region", {"us-east-1 ", "a/b"}},
        {&Settings::kms_key_id, "replica.kms_key_id", {"a\n"}},
        {&Settings::credential_process, "replica.credential_process are both set", {"true"}},
        {&Settings::role_arn, "replica.sts_endpoint, or none", {"arn:aws:iam::1:role/a"}}};
    for (const auto& [member, expected, values] : cases) {
        for (const std::string& value : values) {
            Settings settings = valid;
            settings.*member = value;
            EXPECT_THAT(validate_object_store(settings, "replica").ToString(), HasSubstr(expected)) << value;
        }
    }
}

}  // namespace
}  // namespace vdarray
