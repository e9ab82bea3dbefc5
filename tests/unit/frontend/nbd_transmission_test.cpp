#include "unit/frontend/nbd_fixture.h"

namespace vdarray::nbd {
namespace {

using NbdTransmissionTest = NbdFixture;

TEST_F(NbdTransmissionTest, WritesZeroesAndTrimsAreReadBack) {
    TestClient& client = open_client();
    Bytes expected = make_random_bytes(kMiB + kSectorSize, 1);
    EXPECT_EQ(client.execute_request(Command::kWrite, kSectorSize, expected.size(), expected, kCommandFua),
              Error::kNone);
    EXPECT_EQ(client.execute_request(Command::kWriteZeroes, kSectorSize, 1024, {}, kCommandNoHole), Error::kNone);
    EXPECT_EQ(client.execute_request(Command::kTrim, kMiB, 3 * kGiB), Error::kNone);
    EXPECT_EQ(client.execute_request(Command::kFlush, 0, 0), Error::kNone);
    std::fill_n(expected.begin(), 1024, 0);
    std::fill_n(expected.rbegin(), 1024, 0);
    EXPECT_EQ(client.read_data(kSectorSize, expected.size()), expected);
}

TEST_F(NbdTransmissionTest, RequestsOutsideTheLimitsFailAndKeepTheConnection) {
    TestClient& client = open_client();
    EXPECT_EQ(client.write_data(kVolumeSize - kSectorSize, block), Error::kNoSpace);
    EXPECT_EQ(client.write_data(-uint64_t{kSectorSize}, block), Error::kNoSpace);
    EXPECT_EQ(client.write_data(1, block), Error::kInvalid);
    EXPECT_EQ(client.write_data(0, Bytes(100, 1)), Error::kInvalid);
    EXPECT_EQ(client.write_data(0, {}), Error::kInvalid);
    EXPECT_EQ(client.write_data(0, Bytes(kMaxTransferSize + kSectorSize, 1)), Error::kInvalid);
    EXPECT_EQ(client.execute_request(Command::kWrite, 0, kBlockSize, block, kCommandNoHole), Error::kInvalid);
    EXPECT_EQ(client.execute_request(Command::kRead, kVolumeSize, kSectorSize), Error::kInvalid);
    EXPECT_EQ(client.execute_request(Command::kRead, 0, kMaxTransferSize + kSectorSize), Error::kInvalid);
    EXPECT_EQ(client.execute_request(Command::kBlockStatus, 0, kBlockSize), Error::kInvalid);
    EXPECT_EQ(client.execute_request(Command{99}, 0, kBlockSize), Error::kInvalid);
    EXPECT_THAT(array.request_counts, testing::Each(0));
    EXPECT_EQ(client.write_data(kVolumeSize - kBlockSize, block), Error::kNone);
}

TEST_F(NbdTransmissionTest, ArrayErrorsBecomeNbdErrors) {
    TestClient& client = open_client();
    array.injected_status = IoStatus::kNoSpace;
    EXPECT_EQ(client.write_data(0, block), Error::kNoSpace);
    array.injected_status = IoStatus::kDataLoss;
    EXPECT_EQ(client.execute_request(Command::kRead, 0, kBlockSize), Error::kIo);
}

TEST_F(NbdTransmissionTest, StructuredRepliesCarryDataExtentsAndErrors) {
    TestClient& client = connect_client();
    client.exchange_option(Option::kStructuredReply);
    Bytes query = encode_string("data");
    append_bytes(query, get_object_bytes(BigEndian<uint32_t>(1)));
    append_bytes(query, encode_string(kAllocationContext));
    ASSERT_EQ(client.exchange_option(Option::kSetMetaContext, query)[0].type, OptionReply::kMetaContext);
    ASSERT_EQ(client.open_export("data"), OptionReply::kAck);
    ASSERT_EQ(client.write_data(kBlockSize, block), Error::kNone);
    const auto receive_chunk = [&](ChunkType expected_type) {
        const auto header = client.stream.receive_object<StructuredReply>();
        EXPECT_EQ(header.type, expected_type);
        return client.stream.receive_bytes(header.length);
    };

    client.send_request(Command::kRead, kBlockSize, kBlockSize);
    Bytes expected = copy_bytes(get_object_bytes(BigEndian<uint64_t>(kBlockSize)));
    append_bytes(expected, block);
    EXPECT_EQ(receive_chunk(ChunkType::kOffsetData), expected);

    const std::array<BigEndian<uint32_t>, 5> status{kFirstContextId, 4096, kStateHole | kStateZero, 4096, 0};
    client.send_request(Command::kBlockStatus, 0, 2 * kBlockSize);
    EXPECT_EQ(receive_chunk(ChunkType::kBlockStatus), copy_bytes(get_object_bytes(status)));
    client.send_request(Command::kBlockStatus, 0, 2 * kBlockSize, {}, kCommandRequestOne);
    EXPECT_EQ(receive_chunk(ChunkType::kBlockStatus), copy_bytes(get_object_bytes(status).first(12)));

    client.send_request(Command::kRead, 1, kBlockSize);
    EXPECT_EQ(load_object<ErrorChunk>(receive_chunk(ChunkType::kError)).error, Error::kInvalid);
}

TEST_F(NbdTransmissionTest, DisconnectWaitsForOutstandingRequests) {
    TestClient& client = open_client();
    array.is_pausing_requests = true;
    client.send_request(Command::kWrite, 0, kBlockSize, block);
    client.send_request(Command::kDisconnect, 0, 0);
    EXPECT_FALSE(client.stream.wait_for_close());
    array.resume_requests();
    EXPECT_EQ(client.receive_error(), Error::kNone);
    EXPECT_TRUE(client.stream.wait_for_close());
}

TEST_F(NbdTransmissionTest, ConnectionFollowsItsShardOnceItsRequestsAreAnswered) {
    TestClient& client = open_client();
    array.is_pausing_requests = true;
    client.send_request(Command::kWrite, 0, kBlockSize, block);
    EXPECT_FALSE(client.stream.wait_for_close());
    array.home_worker_offset = 1;
    client.send_request(Command::kWrite, kBlockSize, kBlockSize, block);
    client.send_request(Command::kWrite, 2 * kBlockSize, kBlockSize, block);
    EXPECT_FALSE(client.stream.wait_for_close());
    array.resume_requests();
    for (uint64_t index = 0; index < 3; ++index) {
        EXPECT_EQ(uint64_t{client.stream.receive_object<SimpleReply>().cookie}, index + 1);
        EXPECT_EQ(read_volume(index * kBlockSize, kBlockSize), block);
    }
    EXPECT_THAT(array.request_counts, testing::ElementsAre(2, 1));
    EXPECT_EQ(array.attachment_counts[volume], 1);
}

TEST_F(NbdTransmissionTest, WrongMagicClosesOnlyItsConnection) {
    TestClient& other = open_client();
    TestClient& client = open_client();
    client.stream.send_object(Request{.magic = 1});
    EXPECT_TRUE(client.stream.wait_for_close());
    EXPECT_EQ(other.write_data(0, block), Error::kNone);
    EXPECT_EQ(array.attachment_counts[volume], 1);
}

TEST_F(NbdTransmissionTest, DeletionSendsAFinalReplyAndDiscardsLaterRequests) {
    TestClient& client = open_client();
    publish_catalog_edit([&](Catalog& catalog) { catalog.volumes[volume].is_deleting = true; });
    EXPECT_EQ(client.receive_error(), Error::kShutdown);
    client.send_request(Command::kWrite, 0, kBlockSize, block);
    client.send_request(Command::kRead, 0, kBlockSize);
    client.send_request(Command::kFlush, 0, 0);
    EXPECT_FALSE(client.stream.wait_for_input());
    EXPECT_THAT(array.request_counts, testing::Each(0));
    EXPECT_EQ(array.attachment_counts[volume], 0);
}

TEST_F(NbdTransmissionTest, RollbackSendsAFinalReplySoThatTheClientDoesNotReconnect) {
    TestClient& client = open_client();
    publish_catalog_edit([&](Catalog& catalog) {
        catalog.volumes[volume].branch = catalog.branches.add_branch({BranchId{volume}, 1}).value();
    });
    EXPECT_EQ(client.receive_error(), Error::kShutdown);
}

TEST_F(NbdTransmissionTest, ArrivalTimePrecedesTheWaitForMemory) {
    TestClient& client = open_client();
    array.is_pausing_requests = true;
    client.send_request(Command::kRead, 0, kMaxTransferSize);
    client.send_request(Command::kRead, 0, kMiB);
    simulation.run_for(1s);
    ASSERT_EQ(array.paused_submissions.size(), 1);
    FakeArray::Submission& first = array.paused_submissions.front();
    process.get_runtime(first.worker_index).executor.post([&first] {
        first.on_complete({.status = IoStatus::kDataLoss});
    });
    ASSERT_TRUE(simulation.run_until([&] { return array.paused_submissions.size() == 2; }));
    const TrafficBatch batch = array.traffic_meters[first.worker_index].exchange_batch({});
    ASSERT_EQ(batch.starts.size(), 2);
    EXPECT_LT(batch.starts[1].arrival_time, batch.starts[0].arrival_time + 100ms);
}

TEST_F(NbdTransmissionTest, ProbesOfAPausedConnectionAreTheStartOfItsNextReply) {
    for (const bool has_structured_replies : {false, true}) {
        TestClient& client = connect_client();
        if (has_structured_replies) client.exchange_option(Option::kStructuredReply);
        ASSERT_EQ(client.open_export("data"), OptionReply::kAck);
        array.is_pausing_requests = true;
        client.send_request(Command::kWrite, 0, kMaxTransferSize, Bytes(kMaxTransferSize));
        client.send_request(Command::kWrite, kGiB, kMiB, Bytes(kMiB));
        EXPECT_TRUE(client.stream.wait_for_input(2s));
        simulation.run_for(10min);
        array.injected_status = IoStatus::kNoSpace;
        array.resume_requests();
        for (const uint64_t cookie : {1, 2}) {
            EXPECT_EQ(client.stream.receive_bytes(sizeof(SimpleReply)),
                      copy_bytes(get_object_bytes(SimpleReply{.error = Error::kNoSpace, .cookie = cookie})));
        }
    }
}

TEST_F(NbdTransmissionTest, NoProbePrecedesAReplyThatCanBeStructured) {
    TestClient& client = connect_client();
    client.exchange_option(Option::kStructuredReply);
    ASSERT_EQ(client.open_export("data"), OptionReply::kAck);
    array.is_pausing_requests = true;
    client.send_request(Command::kRead, 0, kBlockSize);
    client.send_request(Command::kWrite, 0, kMaxTransferSize, Bytes(kMaxTransferSize));
    client.send_request(Command::kWrite, kGiB, kMiB, Bytes(kMiB));
    EXPECT_FALSE(client.stream.wait_for_input(10s));
}

TEST_F(NbdTransmissionTest, AbandonedFirstWriteDoesNotOverwriteItsRetryOnThePreviousWriter) {
    array.is_requiring_proofs = true;
    const Bytes newer_block = make_random_bytes(kBlockSize, 2);
    TestClient& writer = open_client();
    ASSERT_EQ(writer.write_data(0, block), Error::kNone);
    array.is_pausing_requests = true;
    open_client().send_request(Command::kWrite, 0, kBlockSize, block);
    ASSERT_TRUE(simulation.run_until([&] { return !array.paused_submissions.empty(); }));
    array.is_pausing_requests = false;
    ASSERT_EQ(writer.write_data(0, newer_block), Error::kNone);
    // The delayed write reaches the shard before the end of its stream reaches the controller.
    simulation.get_network().block_link("test", process.get_host());
    clients.pop_back();
    array.resume_requests();
    simulation.run_for(1s);
    simulation.get_network().unblock_link("test", process.get_host());
    simulation.run_for(1s);
    EXPECT_EQ(read_volume(0, kBlockSize), newer_block);
    EXPECT_EQ(writer.write_data(0, block), Error::kNone);
}

TEST_F(NbdTransmissionTest, FirstWriteReplacesThePreviousWriterAfterALongPauseOfItsInput) {
    array.is_requiring_proofs = true;
    ASSERT_EQ(open_client().write_data(0, block), Error::kNone);
    TestClient& client = open_client();
    array.is_pausing_requests = true;
    client.send_request(Command::kWrite, 0, kMaxTransferSize, Bytes(kMaxTransferSize));
    client.send_request(Command::kWrite, 0, kMiB, Bytes(kMiB));
    EXPECT_TRUE(client.stream.wait_for_input(2s));
    simulation.run_for(10min);
    array.resume_requests();
    for (const uint64_t cookie : {1, 2}) {
        EXPECT_EQ(client.stream.receive_bytes(sizeof(SimpleReply)),
                  copy_bytes(get_object_bytes(SimpleReply{.cookie = cookie})));
    }
}

TEST_F(NbdTransmissionTest, ProbeOfAFirstWriteHoldsNoStructuredRead) {
    array.is_requiring_proofs = true;
    ASSERT_EQ(open_client().write_data(0, block), Error::kNone);
    for (const bool has_read : {false, true}) {
        TestClient& client = connect_client();
        client.exchange_option(Option::kStructuredReply);
        ASSERT_EQ(client.open_export("data"), OptionReply::kAck);
        array.is_catalog_available = false;
        client.send_request(Command::kWrite, 0, kBlockSize, block);
        ASSERT_TRUE(client.stream.wait_for_input());
        if (has_read) {
            client.send_request(Command::kRead, kMiB, kBlockSize);
            const auto header = client.stream.receive_object<StructuredReply>();
            EXPECT_EQ(header.magic, kStructuredReplyMagic);
            EXPECT_EQ(header.type, ChunkType::kOffsetData);
            client.stream.receive_bytes(header.length);
        }
        array.is_catalog_available = true;
        const Bytes expected = has_read ? copy_bytes(get_object_bytes(SimpleReply{.cookie = 1}))
                                        : copy_bytes(get_object_bytes(StructuredReply{.cookie = 1}));
        EXPECT_EQ(client.stream.receive_bytes(expected.size()), expected);
        EXPECT_EQ(client.write_data(0, block), Error::kNone);
    }
}

TEST_F(NbdTransmissionTest, ASlowRequestPostponesTheChangeOfWorkerAndHoldsNoLaterRequest) {
    TestClient& client = open_client();
    array.is_pausing_requests = true;
    client.send_request(Command::kWrite, 0, kBlockSize, block);
    simulation.run_for(10ms);
    array.is_pausing_requests = false;
    array.home_worker_offset = 1;
    client.send_request(Command::kWrite, kMiB, kBlockSize, block);
    ASSERT_TRUE(client.stream.wait_for_input(2s));
    EXPECT_EQ(client.receive_error(), Error::kNone);
    array.resume_requests();
    EXPECT_EQ(client.receive_error(), Error::kNone);
    EXPECT_EQ(client.read_data(kMiB, kBlockSize), block);
    EXPECT_EQ(array.request_counts[0], 1);
}

TEST_F(NbdTransmissionTest, AWriteStartsAfterAProbeOnceMemoryIsFree) {
    for (int index = 0; index < 4; ++index) open_client().send_request(Command::kWrite, 0, kMaxTransferSize);
    TestClient& client = open_client();
    array.is_pausing_requests = true;
    client.send_request(Command::kWrite, 0, kBlockSize, block);
    client.send_request(Command::kWrite, kMiB, kMiB, Bytes(kMiB));
    ASSERT_TRUE(client.stream.wait_for_input(2s));
    array.is_pausing_requests = false;
    clients.pop_front();
    EXPECT_EQ(client.stream.receive_bytes(sizeof(SimpleReply)), copy_bytes(get_object_bytes(SimpleReply{.cookie = 2})));
}

// The simulated network has no half-close. test_revocations.py checks the end of the stream.
TEST_F(NbdTransmissionTest, RevocationSendsAFinalReplyAndDiscardsLaterRequests) {
    TestClient& client = open_client();
    publish_catalog_edit([](Catalog& catalog) { catalog.hosts["host"].granted_volumes.clear(); });
    EXPECT_EQ(client.receive_error(), Error::kShutdown);
    client.send_request(Command::kRead, 0, kBlockSize);
    EXPECT_FALSE(client.stream.wait_for_input());
    EXPECT_THAT(array.request_counts, testing::Each(0));
    EXPECT_EQ(array.attachment_counts[volume], 0);
}

TEST_F(NbdTransmissionTest, ConnectionWithoutASecretEndsOnlyWithARotation) {
    TestClient& client = open_client();
    const auto set_secret_ids = [&](const std::vector<HostSecretId>& ids) {
        publish_catalog_edit([&](Catalog& catalog) {
            catalog.hosts["host"].secrets.clear();
            for (const HostSecretId id : ids) catalog.hosts["host"].secrets[id] = {};
        });
    };
    for (const std::vector<HostSecretId>& ids : {std::vector<HostSecretId>{1}, {}, {2}, {2, 3}}) {
        set_secret_ids(ids);
        ASSERT_EQ(client.write_data(0, block), Error::kNone);
    }
    set_secret_ids({3});
    EXPECT_TRUE(client.stream.wait_for_close());
}

TEST_F(NbdTransmissionTest, RevocationClosesAConnectionWithUnsentReadData) {
    TestClient& client = open_client();
    client.stream.set_receive_paused(true);
    client.send_request(Command::kRead, 0, kMaxTransferSize);
    simulation.run_for(100ms);
    publish_catalog_edit([](Catalog& catalog) { catalog.hosts["host"].granted_volumes.clear(); });
    client.stream.set_receive_paused(false);
    EXPECT_ANY_THROW(client.stream.receive_bytes(kMaxTransferSize));
    EXPECT_TRUE(client.stream.wait_for_close());
}

}  // namespace
}  // namespace vdarray::nbd
