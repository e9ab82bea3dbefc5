#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "encryption/data_keys.h"
#include "encryption/key_file.h"

namespace vdarray {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

const std::string kLine = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f";
const std::string kOtherLine = "00112233445566778899aabbccddeeff000102030405060708090a0b0c0d0e0f";

EncryptionKey parse_key(const std::string& line) { return parse_key_file(line).value().at(0); }
std::string get_error(const Result<KeyList>& keys) { return std::string(get_message(keys.status())); }

TEST(KeyFileTest, ReadsTheSameKeysFromEverySavedForm) {
    const KeyList expected{parse_key(kLine), parse_key(kOtherLine)};
    EXPECT_EQ(expected[0][31], 31);
    for (const char* format : {"{}\n{}\n", "{}\n{}", "{}\r\n{}\r\n", "{}\r{}\r", "\uFEFF{}\r\n\uFEFF{}\r\n",
                               "\n\n  {}\t\n\n\u00A0{}\u00A0\n\n", "# 2026\n{} # old\n# 2027\n{}", "\"{}\" \r\n'{}'"}) {
        const std::string text = fmt::format(fmt::runtime(format), kLine, kOtherLine);
        EXPECT_EQ(parse_key_file(text).value(), expected) << format;
        EXPECT_EQ(parse_key_file(absl::AsciiStrToUpper(text)).value(), expected) << format;
    }
}

TEST(KeyFileTest, NamesTheFaultWithoutQuotingTheKey) {
    const std::pair<std::string, const char*> cases[] = {{"", "no key"},
                                                         {"# " + kLine, "no key"},
                                                         {kLine.substr(1), "line 1 has 63 digits"},
                                                         {"\r\n" + kLine + kOtherLine, "line 2 has 128 digits"},
                                                         {"key = " + kLine, "character 1 of line 1"},
                                                         {" 0x" + kLine, "character 3 of line 1"}};
    for (const auto& [text, expected_text] : cases) {
        EXPECT_THAT(get_error(parse_key_file(text)), AllOf(HasSubstr(expected_text), Not(HasSubstr("0405060708"))));
    }
    EXPECT_THAT(get_error(read_key_file("/dev/urandom")), HasSubstr("/dev/urandom: it is not a regular file"));
}

TEST(KeyFileTest, AKeyIdIsTheStartOfTheFilesSha256) {
    EXPECT_EQ(format_key_id(compute_key_id(parse_key(kLine))), "46268c8f3e4d5291");
}

TEST(DataKeysTest, UnwrapsTheVectorOfRfc3394) {
    const std::string wrapped =
        absl::HexStringToBytes("28c9f404c4b810f4cbccb35cfb87f8263f5786e2d80ed326cbc7f0e71a99f43bfb988b9b7a02dd21");
    const EncryptionKey key = parse_key(kLine);
    EncryptionState state{compute_key_id(key), {wrapped.begin(), wrapped.end()}, 1};
    EXPECT_EQ(unwrap_data_keys(state, {key}).value(), KeyList{parse_key(kOtherLine)});
    state.wrapped_data_keys.back() ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(unwrap_data_keys(state, {key}).status()));
}

TEST(DataKeysTest, ARotationKeepsTheOldDataKeysAndNeedsOnlyTheNewKey) {
    const EncryptionKey old_key = parse_key(kLine);
    const EncryptionKey new_key = parse_key(kOtherLine);
    SeededRandom random(1);
    EncryptionState state;
    ASSERT_TRUE(add_data_key(state, {}, old_key, random, 1).ok());
    const EncryptionKey first_data_key = unwrap_data_keys(state, {old_key}).value().at(0);
    const Bytes encoded_state = encode(state);
    EXPECT_FALSE(add_data_key(state, {new_key}, new_key, random, 2).ok());
    EXPECT_EQ(encode(state), encoded_state);

    ASSERT_TRUE(add_data_key(state, {old_key}, new_key, random, 2).ok());
    EXPECT_THAT(unwrap_data_keys(state, {new_key}).value(), testing::ElementsAre(first_data_key, Not(first_data_key)));
    const auto names_new_key = HasSubstr(format_key_id(compute_key_id(new_key)));
    EXPECT_THAT(get_error(unwrap_data_keys(state, {old_key})), AllOf(HasSubstr("wrong key"), names_new_key));
    EXPECT_THAT(get_error(unwrap_data_keys(state, {})),
                AllOf(HasSubstr("nor encryption.key_command is set"), names_new_key));
}

TEST(DataKeyNumbers, AreNotReusedAfterAForcedTakeover) {
    const EncryptionKey key{1};
    SeededRandom random(1);
    EncryptionState older_state;
    ASSERT_TRUE(add_data_key(older_state, {}, key, random, 1).ok());
    EncryptionState lost_state = older_state;
    ASSERT_TRUE(add_data_key(lost_state, {key}, key, random, 2).ok());
    skip_data_key_numbers(older_state);
    ASSERT_TRUE(add_data_key(older_state, {key}, key, random, 3).ok());
    EXPECT_GT(older_state.data_key_count, lost_state.data_key_count);
    EXPECT_EQ(unwrap_data_keys(older_state, {key})->front(), unwrap_data_keys(lost_state, {key})->front());
}

}  // namespace
}  // namespace vdarray
