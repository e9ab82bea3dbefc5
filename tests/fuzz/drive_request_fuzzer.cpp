// Authenticated requests to a drive. A chunk is the message type (its high bit selects the bulk port), the size of the
// body in one byte (255: the whole rest), the body and the attachment.
#include "format/live_set_messages.h"
#include "format/strip.h"
#include "format/strip_messages.h"
#include "fuzz/fuzz_target.h"
#include "unit/drive/log_fixture.h"

namespace vdarray {
namespace {

constexpr uint8_t kBulkPortFlag = 0x80;
constexpr uint8_t kWholeRest = 255;

template <size_t Type>
struct RawBody {
    static constexpr auto kType = static_cast<MessageType>(Type);

    ByteSpan bytes;

    void visit_fields(auto&& visitor) const {
        for (const uint8_t byte : bytes) visitor(byte);
    }
};

template <size_t... Types>
void send_raw_request(Channel& channel, size_t type, ByteSpan body, const Buffer& attachment,
                      std::index_sequence<Types...> /*types*/) {
    ((type == Types ? channel.send(RawBody<Types>{body}, 1, attachment) : void()), ...);
}

Bytes encode_request(const auto& request, const Buffer& attachment = {}, uint8_t port_flag = 0) {
    const Bytes body = encode(request);
    Bytes contents = make_chunk(std::min<size_t>(body.size(), kWholeRest), body);
    contents.insert(contents.end(), attachment.begin(), attachment.end());
    return make_chunk(static_cast<uint8_t>(request.kType) | port_flag, contents);
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() {
    const Buffer fragments = concatenate_buffers(
        {make_test_fragment(0, kFirstEpoch, 1, kSectorSize), make_test_fragment(0, kFirstEpoch, 2, 0)});
    const RecordSet records = make_record_set(kFirstEpoch, 1, 2);
    const Bytes store_root = encode_request(StoreRoot{make_root(0, kSecondEpoch, 1, 1)});
    const StripKey key{kTestArrayId, 0, 0, {kFirstEpoch, 0}};
    const Buffer strip = Buffer::allocate_zeroed(kStripTrailerSize + 64);
    write_strip_trailer(strip.get_span(), key, 0);
    const UpdateLiveSet live_set{.array_id = kTestArrayId,
                                 .shard_count = 1,
                                 .changes = {{key.segment, 112}},
                                 .segment_floor = SegmentId{kSecondEpoch}};
    return {{encode_request(DriveHeartbeat{0, ControllerPresence{}}), encode_request(Append{}, fragments),
             encode_request(Fence{{0, kSecondEpoch}}), encode_request(Append{kSecondEpoch}, fragments),
             encode_request(ReadHeaders{{0, kSecondEpoch}, records}),
             encode_request(ReadFragments{{0, kSecondEpoch}, records}), store_root,
             encode_request(RootCommitted{0, kSecondEpoch, 1}), encode_request(ConfirmEpochs{{{0, kFirstEpoch}}}),
             encode_request(QueryShard{0})},
            {store_root, encode_request(WriteStrip{key}, strip, kBulkPortFlag),
             encode_request(ReadStrip{key, {{0, 8}}}), encode_request(ReportStrip{key}),
             encode_request(live_set, {}, kBulkPortFlag), encode_request(ReadBucketBeacon{kTestArrayId}),
             encode_request(SetBucketVerdict{true}), encode_request(SetExpectedBeacon{kTestArrayId, 0, 1}),
             encode_request(VerifyStrips{1}), encode_request(DeleteStrips{{key}}, {}, kBulkPortFlag)}};
}

void run_fuzz_input(const FuzzInput& chunks) {
    DriveHarness harness(kMinLogRingSize);
    harness.start_drive();
    const uint64_t log_id = harness.send_heartbeat().member.log_id;
    ChannelHandler handler;
    const auto bulk_client = make_channel_client(harness.simulation.get_runtime(), harness.get_bulk_options(), handler);
    for (const Bytes& chunk : chunks) {
        if (chunk.size() < 2) continue;
        harness.simulation.run_until([&] { return harness.is_connected() && bulk_client->get_channel() != nullptr; });
        const ByteSpan rest = ByteSpan(chunk).subspan(2);
        const size_t body_size = chunk[1] == kWholeRest ? rest.size() : std::min<size_t>(chunk[1], rest.size());
        send_raw_request((chunk[0] & kBulkPortFlag) != 0 ? *bulk_client->get_channel() : harness.get_channel(),
                         chunk[0] & ~kBulkPortFlag, rest.first(body_size), Buffer::copy_from(rest.subspan(body_size)),
                         std::make_index_sequence<kBulkPortFlag>());
        harness.simulation.run_for(300us);
    }
    harness.simulation.run_for(20ms);
    ASSERT_INVARIANT(harness.restart_drive(), "the restart failed: {}", get_message(harness.fatal_error));
    ASSERT_INVARIANT(harness.send_heartbeat().member.log_id == log_id, "the requests corrupted the log device");
}

}  // namespace vdarray
