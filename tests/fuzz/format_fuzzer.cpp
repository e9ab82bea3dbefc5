// The parsers that need no running node. A chunk's selector chooses the parser.
#include "common/checksum.h"
#include "controller/peer_messages.h"
#include "format/strip.h"
#include "fuzz/fuzz_target.h"
#include "log/recovery_plan.h"
#include "s3/s3_response.h"
#include "unit/drive/log_fixture.h"

namespace vdarray {
namespace {

enum Selector : uint8_t {
    kObjectKey,
    kFileName,
    kStrip,
    kListing,
    kFragments,
    kFenceReply,
    kCatalog,
    kReport,
    kForwardedPiece,
    kSelectorCount
};

constexpr StripKey kKey{kTestArrayId, 3, 5, {kFirstEpoch, 9}};

Bytes make_text_chunk(Selector selector, const std::string& text) {
    return make_chunk(selector, Bytes(text.begin(), text.end()));
}

template <typename T>
void check_round_trip(ByteSpan bytes) {
    const Result<T> value = decode<T>(bytes);
    if (value.ok()) ASSERT_INVARIANT(encode(*decode<T>(encode(*value))) == encode(*value), "the encoding is unstable");
}

void check_name_round_trip(ByteSpan bytes, auto parse_name, auto format_name) {
    const std::string name(bytes.begin(), bytes.end());
    const std::optional<StripKey> key = parse_name(name);
    if (key) ASSERT_INVARIANT(format_name(*key) == name, "two names denote one strip");
}

void decode_fragment_pair(ByteSpan bytes) {
    const std::optional<FragmentView> first = parse_fragment(bytes);
    const std::optional<FragmentView> second = parse_fragment(bytes);
    if (first && second) decode_record(*first, *second, Buffer::allocate(second->header.record.get_payload_size()));
}

void plan_recovery_from_reply(ByteSpan bytes) {
    const Result<Fence::Reply> reply = decode<Fence::Reply>(bytes);
    if (!reply.ok()) return;
    FenceReports reports;
    reports.fill(FenceReport{{1, 1}, *reply});
    plan_recovery(reports, false).IgnoreError();
}

void run_parser(Selector selector, ByteSpan bytes) {
    switch (selector) {
        case kObjectKey:
            return check_name_round_trip(bytes, parse_object_key, format_object_key);
        case kFileName:
            return check_name_round_trip(bytes, parse_file_name, format_file_name);
        case kStrip:
            return static_cast<void>(is_valid_strip(bytes, kKey));
        case kListing:
            for (const int status_code : {200, 404}) {
                check_response(ObjectOperation::kGet, {status_code, {}, Buffer::copy_from(bytes)}).IgnoreError();
            }
            parse_deletion_errors(bytes).IgnoreError();
            return parse_listing_page(bytes, "").IgnoreError();
        case kFragments:
            return decode_fragment_pair(bytes);
        case kFenceReply:
            return plan_recovery_from_reply(bytes);
        case kCatalog:
            return check_round_trip<Catalog>(bytes);
        case kReport:
            return check_round_trip<ControllerReport>(bytes);
        default:
            return check_round_trip<ForwardedPiece>(bytes);
    }
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() {
    Bytes strip(kStripTrailerSize);
    write_strip_trailer(strip, kKey, compute_crc32c({}));
    const Buffer fragment = make_test_fragment(0, kFirstEpoch, 1, kSectorSize);
    Root root = make_root(0, kFirstEpoch, 1);
    root.members.fill({1, 1});
    Catalog catalog;
    catalog.volumes[1];
    catalog.hosts["host"];
    return {
        {make_text_chunk(kObjectKey, format_object_key(kKey))},
        {make_text_chunk(kFileName, format_file_name(kKey))},
        {make_chunk(kStrip, strip)},
        {make_text_chunk(kListing,
                         "<ListBucketResult><IsTruncated>true</IsTruncated>"
                         "<Contents><Key>a</Key><Size>1</Size></Contents></ListBucketResult>")},
        {make_text_chunk(kListing, "<Error><Code>NoSuchKey</Code><Message>a</Message></Error>")},
        {make_chunk(kFragments, concatenate_buffers({fragment, fragment}))},
        {make_chunk(kFenceReply, encode(Fence::Reply{.root = root, .held = {{make_record_set(kFirstEpoch, 1, 9)}}}))},
        {make_chunk(kCatalog, encode(catalog))},
        {make_chunk(kReport, encode(ControllerReport{.shards = {{}}}))},
        {make_chunk(kForwardedPiece, encode(ForwardedPiece{}))}};
}

void run_fuzz_input(const FuzzInput& chunks) {
    for (const Bytes& chunk : chunks) run_parser(static_cast<Selector>(chunk[0] % kSelectorCount), get_contents(chunk));
}

}  // namespace vdarray
