#include "common/config_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "common/config_validation.h"
#include "local/ports.h"
#include "local/profiles.h"

namespace vdarray {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

Config make_valid_config() {
    Config config = make_local_config(*find_profile("saltmarsh"));
    config.object_store.endpoint = "http://127.0.0.1:9000";
    assign_ports(config, 20000);
    return config;
}

std::string get_parse_error(const std::string& first_lines) {
    return std::string(get_message(parse_config(first_lines + format_config(make_valid_config()), "a.toml").status()));
}

std::string get_setting_error(const std::string& setting) {
    Config config = make_valid_config();
    Status status = apply_setting(config, setting);
    status.Update(validate_config(config));
    return std::string(get_message(status));
}

TEST(ConfigFileTest, RestoresWhatItFormatsExceptTheSecret) {
    Config config = make_valid_config();
    config.array.secret = "secret-value";
    config.drives[3].log_path = "/mnt/\"quoted\" \\ \xc3\xa9";
    config.drives[3].background_cpus = {1, 2, 5};
    const std::string text = format_config(config);
    EXPECT_THAT(text, Not(HasSubstr("secret-value")));

    const Result<Config> parsed = parse_config(text, "a.toml");
    ASSERT_TRUE(parsed.ok()) << parsed.status();
    EXPECT_EQ(parsed->drives[3].log_path, config.drives[3].log_path);
    EXPECT_EQ(parsed->drive.data_capacity, 1536 * kMiB);
    EXPECT_EQ(parsed->injection.log_stall_probability, 0.001);
    EXPECT_EQ(format_config(*parsed), text);
}

TEST(ConfigFileTest, AcceptsByteOrderMarkAndCrlf) {
    const std::string text = format_config(make_valid_config());
    const Result<Config> parsed = parse_config("\xef\xbb\xbf" + absl::StrReplaceAll(text, {{"\n", "\r\n"}}), "a.toml");
    ASSERT_TRUE(parsed.ok()) << parsed.status();
    EXPECT_EQ(format_config(*parsed), text);
}

TEST(ConfigFileTest, ErrorsNameTheLineTheValueAndTheFix) {
    EXPECT_THAT(get_parse_error("\nlog.batch_intervall = '1us'\n"),
                AllOf(HasSubstr("a.toml: line 2"), HasSubstr("log.batch_intervall"), HasSubstr("log.batch_interval")));
    EXPECT_THAT(get_parse_error("store.flush_age = 30\n"), AllOf(HasSubstr("\"30\""), HasSubstr("unit")));
    EXPECT_THAT(get_parse_error("store.flush_age = 30s\n"), AllOf(HasSubstr("line 1"), HasSubstr("quotes")));
    EXPECT_THAT(get_parse_error("array.shard_count = 257\n"), AllOf(HasSubstr("257"), HasSubstr("1 to 256")));
    EXPECT_THAT(get_parse_error("array.shard_count = -1\n"), HasSubstr("\"-1\""));
    EXPECT_THAT(get_parse_error("array.secret = 'inline-secret'\n"), Not(HasSubstr("inline-secret")));
}

TEST(ConfigFileTest, SettingsReachArrayAndNodeKeys) {
    Config config = make_valid_config();
    EXPECT_TRUE(apply_setting(config, "log.device_size=1g").ok());
    EXPECT_TRUE(apply_setting(config, "drive-03.log_path=/mnt/a=b").ok());
    EXPECT_FALSE(apply_setting(config, "log.device_size=1KiB").ok());
    EXPECT_EQ(config.log.device_size, kGiB);
    EXPECT_EQ(config.drives[3].log_path, "/mnt/a=b");
}

TEST(ConfigFileTest, RejectsInconsistentSettings) {
    EXPECT_THAT(get_setting_error("log.device_size"), HasSubstr("KEY=VALUE"));
    EXPECT_THAT(get_setting_error("drive-01.name=drive-00"), HasSubstr("two nodes"));
    EXPECT_THAT(get_setting_error("drive-01.log_port=20000"), HasSubstr("controller-0.nbd_port"));
    EXPECT_THAT(get_setting_error("drive-01.log_path=drive-00/log"), HasSubstr("drive-00.log_path"));
    EXPECT_THAT(get_setting_error("controller-0.foreground_cpus=1"), HasSubstr("list at least 4"));
    EXPECT_THAT(get_setting_error("admin.tls_key_file=key"), HasSubstr("admin.tls_certificate_file"));
    EXPECT_THAT(get_setting_error("array.secret_file="), HasSubstr("array.secret_file is missing"));
    EXPECT_THAT(get_setting_error("array.heartbeat_interval=1s"), HasSubstr("at least twice"));
    EXPECT_THAT(get_setting_error("object_store.endpoint=s3.example.com"), HasSubstr("must start with https://"));
    EXPECT_THAT(get_setting_error("object_store.server_side_encryption=yes"), HasSubstr("AES256 or aws:kms"));
    EXPECT_THAT(get_setting_error("injection.slow_drive=drive-3"), HasSubstr("the name of a drive"));

    Config config = make_valid_config();
    config.drives.pop_back();
    EXPECT_THAT(get_message(validate_config(config)), HasSubstr("groups of 7"));
}

TEST(ConfigFileTest, EndpointNeedsAHostAndNoUserInformation) {
    for (const std::string endpoint : {"https://", "http:///", "https://:9000", "https://?a"}) {
        EXPECT_THAT(get_setting_error("object_store.endpoint=" + endpoint), HasSubstr("must name a host")) << endpoint;
    }
    EXPECT_THAT(get_setting_error("object_store.endpoint=https://id:se/cret@s3.example.com"),
                AllOf(HasSubstr("credentials_file"), Not(HasSubstr("cret@"))));
    EXPECT_EQ(get_setting_error("object_store.endpoint=https://[::1]:9000/"), "");
}

TEST(ConfigFileTest, LogDeviceMustHoldARepairReserveForEachShard) {
    Config config = make_valid_config();
    config.drives.resize(kDriveGroupSize);
    config.array.shard_count = 256;
    config.log.device_size = 32 * kMiB;
    EXPECT_THAT(get_message(validate_config(config)), AllOf(HasSubstr("256 shards"), HasSubstr("raise it to 128MiB")));
    config.log.device_size = 128 * kMiB;
    EXPECT_EQ(validate_config(config), Status());
}

TEST(ConfigFileTest, DefaultDataCapacityFitsAnEightTerabyteDisk) {
    EXPECT_LT(Config().drive.data_capacity, 0.93 * 8e12);
}

}  // namespace
}  // namespace vdarray
