// The budget and the reset contract, which both protocols share, driven through NBD.
#include "frontend/connection_pool.h"

#include "unit/frontend/nbd_fixture.h"

namespace vdarray::nbd {
namespace {

constexpr size_t kLargeRequestsPerVolume = kMaxWorkerCharge / 2 / kMaxTransferSize;

using ConnectionPoolTest = NbdFixture;

TEST_F(ConnectionPoolTest, RequestsInFlightAreBoundedPerConnectionAndAllAreAnswered) {
    constexpr size_t kLimit = kMaxConnectionCharge / Reservation{}.get_charge();
    publish_catalog_edit([](Catalog& catalog) { catalog.hosts["host"].allows_multi_conn = true; });
    TestClient& client = open_client();
    array.is_pausing_requests = true;
    for (size_t index = 0; index < kLimit + 500; ++index) client.send_request(Command::kTrim, 0, kBlockSize);
    simulation.run_for(1s);
    EXPECT_EQ(array.paused_submissions.size(), kLimit);
    array.resume_requests();
    for (size_t index = 0; index < kLimit + 500; ++index) ASSERT_EQ(client.receive_error(), Error::kNone);
}

TEST_F(ConnectionPoolTest, UnreadRepliesStopNewRequests) {
    constexpr size_t kRequestCount = 64;
    TestClient& client = open_client();
    client.stream.set_receive_paused(true);
    for (size_t index = 0; index < kRequestCount; ++index) client.send_request(Command::kRead, 0, kMiB);
    simulation.run_for(1s);
    EXPECT_LT(array.request_counts[1], 40);
    client.stream.set_receive_paused(false);
    for (size_t index = 0; index < kRequestCount; ++index) {
        ASSERT_EQ(client.receive_error(), Error::kNone);
        client.stream.receive_bytes(kMiB);
    }
}

TEST_F(ConnectionPoolTest, SmallRequestsPassTheLargeReadsThatWaitForMemory) {
    constexpr size_t kLargeReadCount = 2 * kMaxConnectionCharge / kMiB;
    TestClient& client = open_client();
    array.is_pausing_requests = true;
    for (size_t index = 0; index < kLargeReadCount; ++index) client.send_request(Command::kRead, 0, kMiB);
    client.send_request(Command::kWrite, 0, kBlockSize, block);
    client.send_request(Command::kRead, 0, kBlockSize);
    client.send_request(Command::kDisconnect, 0, 0);
    simulation.run_for(10ms);
    ASSERT_EQ(array.paused_submissions.size(), kLargeReadCount / 2 + 2);
    EXPECT_EQ(array.paused_submissions.back().request.length, kBlockSize);
    array.injected_status = IoStatus::kDataLoss;
    array.resume_requests();
    for (size_t index = 0; index < kLargeReadCount + 2; ++index) ASSERT_EQ(client.receive_error(), Error::kIo);
    EXPECT_TRUE(client.stream.wait_for_close());
}

TEST_F(ConnectionPoolTest, RequestsOfClosedConnectionsCountUntilTheyComplete) {
    array.is_pausing_requests = true;
    for (size_t index = 0; index < kLargeRequestsPerVolume; ++index) {
        open_client().send_request(Command::kRead, 0, kMaxTransferSize);
    }
    simulation.run_for(10ms);
    clients.clear();
    TestClient& client = open_client();
    client.send_request(Command::kRead, 0, kMiB);
    simulation.run_for(1s);
    EXPECT_EQ(array.paused_submissions.size(), kLargeRequestsPerVolume);
    array.injected_status = IoStatus::kDataLoss;
    array.resume_requests();
    EXPECT_EQ(client.receive_error(), Error::kIo);
}

TEST_F(ConnectionPoolTest, BackloggedVolumesAreBoundedAndBlockNeitherAnotherVolumeNorTheOtherDirection) {
    array.is_pausing_requests = true;
    for (int index = 0; index < 12; ++index) {
        const std::string name = fmt::format("backlog-{}", index);
        add_granted_volume(name, 1);
        open_client(name).send_request(Command::kRead, 0, kMaxTransferSize);
    }
    simulation.run_for(10ms);
    EXPECT_EQ(std::exchange(array.paused_submissions, {}).size(), kMaxWorkerCharge / kMaxTransferSize);
    open_client().send_request(Command::kRead, 0, kMiB);
    open_client("backlog-0").send_request(Command::kWrite, 0, 4 * kMiB, Bytes(4 * kMiB));
    simulation.run_for(1s);
    EXPECT_EQ(array.paused_submissions.size(), 2);
}

TEST_F(ConnectionPoolTest, ClosingCancelsRequestsUnlessTheClientAskedToDisconnect) {
    array.is_pausing_requests = true;
    open_client().send_request(Command::kWrite, 0, kBlockSize, block);
    TestClient& orderly_client = open_client();
    orderly_client.send_request(Command::kWrite, 0, kBlockSize, block);
    orderly_client.send_request(Command::kDisconnect, 0, 0);
    simulation.run_for(10ms);
    clients.clear();
    simulation.run_for(10ms);
    ASSERT_EQ(array.paused_submissions.size(), 2);
    EXPECT_NE(array.paused_submissions[0].request.connection, array.paused_submissions[1].request.connection);
    EXPECT_THAT(array.cancelled_connections, testing::ElementsAre(array.paused_submissions[0].request.connection));
}

TEST_F(ConnectionPoolTest, StalledClientsNeitherBlockSmallRequestsNorKeepTheBudget) {
    for (size_t index = 0; index < kLargeRequestsPerVolume; ++index) {
        open_client().send_request(Command::kWrite, 0, kMaxTransferSize, block);
    }
    TestClient& client = open_client();
    const Duration start = simulation.get_elapsed_time();
    EXPECT_EQ(client.write_data(0, block), Error::kNone);
    EXPECT_LT(simulation.get_elapsed_time() - start, 100ms);
    EXPECT_EQ(client.write_data(0, Bytes(kMiB)), Error::kNone);
    EXPECT_TRUE(clients.front().stream.wait_for_close());
}

TEST_F(ConnectionPoolTest, ConnectionsBeyondTheLimitAreClosed) {
    for (size_t index = 0; index < ConnectionPool::kMaxConnectionCount; ++index) connect_client();
    EXPECT_TRUE(TestStream(simulation, get_address()).wait_for_close());
    EXPECT_EQ(clients.back().open_export("data"), OptionReply::kAck);
}

TEST_F(ConnectionPoolTest, ResetClosesThePortAndIgnoresEarlierResults) {
    TestClient& old_client = open_client();
    array.is_pausing_requests = true;
    old_client.send_request(Command::kRead, 0, kBlockSize);
    simulation.run_for(10ms);
    reset_clients();
    EXPECT_TRUE(old_client.stream.wait_for_close());
    EXPECT_EQ(array.attachment_counts[volume], 0);
    EXPECT_ANY_THROW(connect_client());

    open_ports();
    TestClient& client = open_client();
    client.send_request(Command::kWrite, 0, kBlockSize, block);
    simulation.run_for(10ms);
    array.resume_requests();
    EXPECT_EQ(client.receive_error(), Error::kNone);
    EXPECT_FALSE(client.stream.wait_for_input());
}

TEST_F(ConnectionPoolTest, ResetClosesAConnectionThatIsMovingBetweenWorkers) {
    SimulatedExecutor& home_executor = process.get_thread(1).executor;
    home_executor.pause();
    array.post_to_workers([](Frontend& frontend, size_t index) {
        if (index == 1) frontend.reset_clients(index);
    });
    TestClient& client = connect_client();
    client.send_option(Option::kExportName, get_text_bytes("data"));
    client.send_request(Command::kWrite, 0, kBlockSize, block);
    simulation.run_for(100ms);
    home_executor.resume();
    EXPECT_TRUE(client.stream.wait_for_close());
    EXPECT_THAT(array.request_counts, testing::Each(0));
}

TEST_F(ConnectionPoolTest, UnsentRepliesCountAgainstTheirOwnVolume) {
    add_granted_volume("backup", 1);
    for (int index = 0; index < 11; ++index) {
        TestClient& client = open_client("backup");
        client.stream.set_receive_paused(true);
        for (int read = 0; read < 40; ++read) client.send_request(Command::kRead, 0, kMiB);
    }
    simulation.run_for(100ms);
    TestClient& client = open_client();
    client.send_request(Command::kRead, 0, 4 * kMiB);
    EXPECT_TRUE(client.stream.wait_for_input());
}

TEST_F(ConnectionPoolTest, UnsentListingsStayChargedAfterTheNegotiation) {
    for (int index = 0; index < 500; ++index) add_granted_volume(fmt::format("{:063}", index), 0);
    for (int index = 0; index < 10; ++index) {
        TestClient& client = connect_client();
        client.stream.set_receive_paused(true);
        for (int listing = 0; listing < 600; ++listing) client.send_option(Option::kList);  // 25 MiB of replies.
        client.send_option(Option::kGo, encode_info_request("data"));
        simulation.run_for(1s);
    }
    EXPECT_GT(array.attachment_counts[volume], 0);
    EXPECT_LT(array.attachment_counts[volume], 10);
}

TEST_F(ConnectionPoolTest, BacklogOfLimitedVolumesBlocksNoRequestOfAnUnlimitedOne) {
    array.is_pausing_requests = true;
    for (int index = 0; index < 12; ++index) {
        const std::string name = fmt::format("limited-{}", index);
        const VolumeId id = add_granted_volume(name, 1);
        publish_catalog_edit([id](Catalog& catalog) { catalog.volumes[id].iops_limit = 1; });
        open_client(name).send_request(Command::kRead, 0, kMaxTransferSize);
    }
    open_client().send_request(Command::kRead, 0, kMaxTransferSize);
    simulation.run_for(10ms);
    ASSERT_EQ(array.paused_submissions.size(), kMaxWorkerCharge / kMaxTransferSize + 1);
    EXPECT_EQ(array.paused_submissions.back().request.volume, volume);

    const VolumeId idle_volume = add_granted_volume("within-limit", 1);
    publish_catalog_edit([&](Catalog& catalog) { catalog.volumes[idle_volume].iops_limit = 100; });
    open_client("within-limit").send_request(Command::kRead, 0, 4 * kMiB);
    simulation.run_for(10ms);
    EXPECT_EQ(array.paused_submissions.back().request.volume, idle_volume);
}

TEST_F(ConnectionPoolTest, WritePassesTheReadsThatWaitForMemory) {
    constexpr size_t kReadCount = 2 * kMaxConnectionCharge / kMiB;
    TestClient& client = open_client();
    array.is_pausing_requests = true;
    for (size_t index = 0; index < kReadCount; ++index) client.send_request(Command::kRead, 0, kMiB);
    client.send_request(Command::kWrite, 0, kBlockSize, block);
    client.send_request(Command::kDisconnect, 0, 0);
    simulation.run_for(10ms);
    ASSERT_EQ(array.paused_submissions.size(), kReadCount / 2 + 1);
    array.injected_status = IoStatus::kDataLoss;
    array.resume_requests();
    for (size_t index = 0; index <= kReadCount; ++index) ASSERT_EQ(client.receive_error(), Error::kIo);
    EXPECT_TRUE(client.stream.wait_for_close());
}

}  // namespace
}  // namespace vdarray::nbd
