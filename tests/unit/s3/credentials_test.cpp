#include "s3/credentials.h"

#include <gmock/gmock.h>

#include "common/files.h"
#include "support/system_test.h"

namespace vdarray {
namespace {

using testing::HasSubstr;

Result<S3Credentials> parse_credentials(std::string_view text) {
    const TemporaryDirectory directory;
    const std::string path = directory.get_path("credentials");
    EXPECT_EQ(write_whole_file(path, text), Status());
    ::unsetenv("AWS_PROFILE");
    return load_s3_credentials(path);
}

TEST(CredentialsTest, CommonWaysOfTypingAndSavingGiveTheSameKeys) {
    for (const char* text : {
             "\uFEFF[default]\r\naws_access_key_id = id\r\naws_secret_access_key = a#b;c/=\r\n",
             "[default]\naws_access_key_id = \"id\"\naws_secret_access_key = 'a#b;c/=' # rotated",
             "[ default ] ; production\naws_access_key_id=id\t# array\naws_secret_access_key = a#b;c/= ; it's new",
             "[default]\naws_access_key_id\u00A0=\u00A0id\u00A0\naws_secret_access_key =\u00A0a#b;c/=",
             "[default]\n# aws_access_key_id = old\nAWS_ACCESS_KEY_ID = id\n  AWS_SECRET_ACCESS_KEY = a#b;c/=",
         }) {
        EXPECT_THAT(parse_credentials(text).value_or(S3Credentials{}), testing::FieldsAre("id", "a#b;c/=", "")) << text;
    }
}

TEST(CredentialsTest, AnAmbiguousValueIsRefusedByLineAndIsNotPrinted) {
    const std::pair<std::string, const char*> cases[] = {{"\"hidden", "quotes"},
                                                         {"\"hidden\" x", "quotes"},
                                                         {"hidden x", "space"},
                                                         {"\u201Chidden\u201D", "typographic quote"},
                                                         {"hidden\u200B", "invisible space"},
                                                         {"hidden\naws_secret_access_key = x", "twice"}};
    for (const auto& [value, expected_cause] : cases) {
        const auto result = parse_credentials("[default]\naws_access_key_id = id\naws_secret_access_key = " + value);
        EXPECT_THAT(get_message(result.status()),
                    AllOf(HasSubstr(", line "), HasSubstr(expected_cause), Not(HasSubstr("hidden"))));
    }
}

}  // namespace
}  // namespace vdarray
