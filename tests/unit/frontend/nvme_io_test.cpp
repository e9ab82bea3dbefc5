#include "controller/data_path/access_cache.h"
#include "unit/frontend/nvme_fixture.h"

namespace vdarray::nvme {
namespace {

using enum CommandStatus;

constexpr uint8_t kBothDigests = kPduHeaderDigest | kPduDataDigest;

class NvmeIoTest : public NvmeFixture {
protected:
    Association association = create_association();
};

TEST_F(NvmeIoTest, InCapsuleAndRequestedDataAreReadBackWithEachDigestSetting) {
    for (uint8_t digests = 0; digests <= kBothDigests; ++digests) {
        TestQueue& queue = add_io_queue(association, digests, /*alignment=*/digests * 10);
        const Bytes data = make_random_bytes(kMaxDataSize, digests);
        const ByteSpan head = ByteSpan(data).first(kMaxInCapsuleSize);
        const ByteSpan tail = ByteSpan(data).subspan(kMaxInCapsuleSize);
        EXPECT_EQ(queue.execute_command(make_write_command(0, head.size()), head).status, kSuccess);
        queue.send_command(make_write_command(head.size(), tail.size()));
        const auto request = load_object<TransferPdu>(queue.receive_pdu());
        ASSERT_EQ(request.length, tail.size());
        queue.send_data(request, 0, tail.first(100));
        queue.send_data(request, 100, tail.subspan(100));
        EXPECT_EQ(queue.receive_result().status, kSuccess);
        EXPECT_EQ(queue.execute_command(make_io_command(IoOpcode::kRead, volume, 0, data.size())).data, data);
    }
    EXPECT_THAT(array.request_counts, testing::ElementsAre(6, 6));
}

TEST_F(NvmeIoTest, WriteZeroesAndEveryDeallocatedRangeReadAsZeros) {
    TestQueue& queue = add_io_queue(association);
    ASSERT_EQ(queue.execute_command(make_write_command(), block).status, kSuccess);
    EXPECT_EQ(queue.execute_command(make_io_command(IoOpcode::kWriteZeroes, volume, 0, kLbaSize)).status, kSuccess);
    const std::array<DatasetRange, 4> ranges{{{0, 1, 2}, {0, 0, 4}, {0, kVolumeSize / kLbaSize - 6, 6}, {0, 0, 0}}};
    const Command deallocate{.opcode = static_cast<uint8_t>(IoOpcode::kDatasetManagement),
                             .namespace_id = volume,
                             .dword10 = ranges.size() - 1,
                             .dword11 = kDatasetDeallocate};
    EXPECT_EQ(queue.execute_command(deallocate, get_object_bytes(ranges)).status, kSuccess);
    EXPECT_EQ(queue.execute_command({.namespace_id = volume}).status, kSuccess);  // Flush.
    Bytes expected = block;
    for (const size_t lba : {0, 2, 6, 7}) std::fill_n(&expected[lba * kLbaSize], kLbaSize, 0);
    EXPECT_EQ(read_volume(0, kBlockSize), expected);
}

TEST_F(NvmeIoTest, ADeallocationSubmitsAllRangesAtOnceAndReportsTheErrorOfAny) {
    TestQueue& queue = add_io_queue(association);
    const std::array<DatasetRange, 3> ranges{{{0, 1, 0}, {0, 1, 8}, {0, 1, 16}}};
    array.is_pausing_requests = true;
    queue.send_command({.opcode = static_cast<uint8_t>(IoOpcode::kDatasetManagement),
                        .namespace_id = volume,
                        .dword10 = ranges.size() - 1,
                        .dword11 = kDatasetDeallocate},
                       get_object_bytes(ranges));
    simulation.run_for(100ms);
    ASSERT_EQ(array.paused_submissions.size(), ranges.size());
    array.paused_submissions.front().on_complete({.status = IoStatus::kNoVolume});
    array.paused_submissions.pop_front();
    array.resume_requests();
    EXPECT_EQ(queue.receive_result().status, kInvalidNamespace);
}

TEST_F(NvmeIoTest, InvalidCommandsFailAndKeepTheQueue) {
    const VolumeId private_volume = array.add_volume("private", kVolumeSize);
    TestQueue& queue = add_io_queue(association);
    EXPECT_EQ(queue.execute_command(make_write_command(kVolumeSize - kLbaSize), block).status, kLbaOutOfRange);
    EXPECT_EQ(queue.execute_command(make_write_command(0, 2 * kBlockSize), block).status, kInvalidSglLength);
    EXPECT_EQ(queue.execute_command(make_write_command(0, 2 * kMaxDataSize)).status, kInvalidField);
    EXPECT_EQ(queue.execute_command(make_io_command(IoOpcode::kRead, private_volume, 0, 512)).status,
              kInvalidNamespace);
    EXPECT_EQ(queue.execute_command({.opcode = 0x44}).status, kInvalidOpcode);
    EXPECT_THAT(array.request_counts, testing::Each(0));
    array.injected_status = IoStatus::kNoSpace;
    EXPECT_EQ(queue.execute_command(make_write_command(), block).status, kCapacityExceeded);
}

TEST_F(NvmeIoTest, StaleCachedCatalogCausesNoError) {
    TestQueue& queue = add_io_queue(association);
    edit_catalog([&](Catalog& catalog) { catalog.volumes[volume].size_bytes *= 2; });
    EXPECT_EQ(queue.execute_command(make_write_command(kVolumeSize), block).status, kSuccess);
}

TEST_F(NvmeIoTest, RevokedVolumeIsRefused) {
    TestQueue& queue = add_io_queue(association);
    EXPECT_EQ(queue.execute_command(make_write_command(), block).status, kSuccess);
    publish_catalog_edit([](Catalog& catalog) { catalog.hosts["host"].granted_volumes.clear(); });
    EXPECT_EQ(queue.execute_command(make_write_command(), block).status, kInvalidNamespace);
}

TEST_F(NvmeIoTest, RevokedOverlappingRangesAreRefusedInOrder) {
    constexpr uint16_t kCommandCount = 31;
    TestQueue& queue = add_io_queue(association);
    const std::vector<DatasetRange> ranges(256, {0, 1, 0});
    array.is_pausing_requests = true;
    for (uint16_t index = 0; index < kCommandCount; ++index) {
        queue.send_command({.opcode = static_cast<uint8_t>(IoOpcode::kDatasetManagement),
                            .command_id = index,
                            .namespace_id = volume,
                            .dword10 = static_cast<uint32_t>(ranges.size() - 1),
                            .dword11 = kDatasetDeallocate},
                           {reinterpret_cast<const uint8_t*>(ranges.data()), ranges.size() * sizeof(DatasetRange)});
    }
    simulation.run_for(100ms);
    publish_catalog_edit([](Catalog& catalog) { catalog.hosts["host"].granted_volumes.clear(); });
    simulation.run_for(100ms);
    ASSERT_EQ(array.paused_submissions.size(), kCommandCount * ranges.size());
    for (const FakeArray::Submission& submission : array.paused_submissions)
        ASSERT_FALSE(AccessCache().is_request_allowed(array.get_catalog(), submission.request));
    array.injected_status = IoStatus::kNoVolume;
    array.resume_requests();
    for (uint16_t index = 0; index < kCommandCount; ++index) {
        const Completion completion = load_object<ResponsePdu>(queue.receive_pdu()).completion;
        EXPECT_EQ(completion.command_id, index);
        EXPECT_NE(completion.status, 0);
    }
}

TEST_F(NvmeIoTest, WriteWithAWrongDataDigestIsNotApplied) {
    TestQueue& queue = add_io_queue(association, kBothDigests);
    Bytes pdu = queue.encode_command(make_write_command(), block);
    pdu[1000] ^= 1;
    queue.stream.send_bytes(pdu);
    EXPECT_EQ(queue.receive_result().status, kTransientTransportError);
    EXPECT_EQ(read_volume(0, kBlockSize), Bytes(kBlockSize));
}

TEST_F(NvmeIoTest, MalformedPduClosesOnlyItsConnection) {
    TestQueue& survivor = add_io_queue(association);
    // The offsets of the type, flags, header length, data offset, PDU length and command.
    for (const size_t offset : {0, 1, 2, 3, 7, 20}) {
        TestQueue& queue = add_io_queue(association, kBothDigests);
        Bytes pdu = queue.encode_command(make_write_command(), block);
        pdu[offset] ^= 0x4d;
        queue.stream.send_bytes(pdu);
        EXPECT_EQ(queue.receive_termination(),
                  offset < 4 ? FatalError::kInvalidHeaderField : FatalError::kHeaderDigestError);
    }
    TestQueue& oversized = add_io_queue(association);
    oversized.send_command(make_write_command(), Bytes(kMaxInCapsuleSize + 1));
    EXPECT_EQ(oversized.receive_termination(), FatalError::kDataLimitExceeded);
    TestQueue& unsolicited = add_io_queue(association);
    unsolicited.send_data({}, 0, block);
    EXPECT_EQ(unsolicited.receive_termination(), FatalError::kInvalidHeaderField);
    TestQueue& overrunning = add_io_queue(association);
    overrunning.send_command(make_write_command(0, kLbaSize));
    overrunning.send_data(load_object<TransferPdu>(overrunning.receive_pdu()), 0, block);
    EXPECT_EQ(overrunning.receive_termination(), FatalError::kDataOutOfRange);
    EXPECT_THAT(array.request_counts, testing::Each(0));
    EXPECT_EQ(survivor.execute_command(make_write_command(), block).status, kSuccess);
}

TEST_F(NvmeIoTest, ExceedingTheQueueSizeIsFatal) {
    TestQueue& queue = add_io_queue(association);
    array.is_pausing_requests = true;
    for (size_t index = 0; index <= kMaxQueueSize; ++index)
        queue.send_command(make_write_command(index * kBlockSize), block);
    EXPECT_EQ(queue.receive_termination(), FatalError::kSequenceError);
    EXPECT_EQ(array.paused_submissions.size(), kMaxQueueSize);
}

TEST_F(NvmeIoTest, ACommitPassesTheLargeWritesThatWaitForMemory) {
    TestQueue& queue = add_io_queue(association);
    for (size_t index = 0; index < 40; ++index) queue.send_command(make_write_command(0, kMaxDataSize));
    array.is_pausing_requests = true;
    queue.send_command(make_write_command(), block);
    simulation.run_for(10ms);
    EXPECT_EQ(array.paused_submissions.size(), 1);
}

TEST_F(NvmeIoTest, WritesBeyondTheBudgetWaitWithoutBlockingRequestedData) {
    constexpr size_t kCommandCount = 40;
    TestQueue& queue = add_io_queue(association);
    const Bytes data(kMaxDataSize, 7);
    for (size_t index = 0; index < kCommandCount; ++index) queue.send_command(make_write_command(0, kMaxDataSize));
    for (size_t response_count = 0; response_count < kCommandCount;) {
        const auto pdu = load_object<TransferPdu>(queue.receive_pdu());
        if (pdu.header.type == PduType::kReadyToTransfer) queue.send_data(pdu, 0, data);
        response_count += pdu.header.type == PduType::kResponse ? 1 : 0;
    }
    EXPECT_EQ(array.request_counts[0], kCommandCount);
}

TEST_F(NvmeIoTest, NoDataIsRequestedForANamespaceThatTheHostDoesNotSee) {
    TestQueue& queue = add_io_queue(association);
    for (size_t index = 0; index < 2 * kMaxQueueSize; ++index) {
        queue.send_command(make_io_command(IoOpcode::kWrite, volume + 1 + index, 0, kMaxDataSize));
        ASSERT_EQ(queue.receive_result().status, CommandStatus::kInvalidNamespace);
    }
    Command command = make_admin_command(AdminOpcode::kSetFeatures);
    command.data.length = kMaxDataSize;
    EXPECT_EQ(association.admin.execute_command(command).status, CommandStatus::kInvalidField);
}

TEST_F(NvmeIoTest, FabricsCommandsWithoutTheirDataDelayNoLargeWrite) {
    Command command = make_fabrics_command(FabricsType::kAuthenticationSend, 0, 0, 0);
    command.data.length = kMaxInCapsuleSize;
    for (int queue_index = 0; queue_index < 128; ++queue_index) {
        Association path = create_association();
        TestQueue& queue = add_io_queue(path);
        for (int index = 0; index < 100; ++index) {
            command.namespace_id += 0x100;  // Only its low byte is the FabricsType.
            queue.send_command(command);
        }
    }
    simulation.run_for(100ms);
    TestQueue& queue = add_io_queue(association);
    const Duration start_time = simulation.get_elapsed_time();
    queue.send_command(make_write_command(0, kMaxDataSize));
    EXPECT_EQ(load_object<TransferPdu>(queue.receive_pdu()).length, kMaxDataSize);
    EXPECT_LT(simulation.get_elapsed_time() - start_time, 100ms);
}

TEST_F(NvmeIoTest, FabricsCommandsWithoutTheirDataDelayNoIdentify) {
    Command command = make_fabrics_command(FabricsType::kAuthenticationSend, 0, 0, 0);
    command.data.length = kMaxInCapsuleSize;
    for (int queue_index = 0; queue_index < 32; ++queue_index) {
        const Association path = create_association();
        for (int index = 0; index < 100; ++index) path.admin.send_command(command);
    }
    simulation.run_for(100ms);
    constexpr int kIdentifyCount = 32;
    array.allocated_size_delay = 1s;
    Command identify = make_admin_command(AdminOpcode::kIdentify, static_cast<uint8_t>(IdentifyPage::kNamespace));
    identify.namespace_id = volume;
    identify.data.length = kIdentifySize;
    const Duration start_time = simulation.get_elapsed_time();
    const Association path = create_association();
    for (int index = 0; index < kIdentifyCount; ++index) path.admin.send_command(identify);
    for (int index = 0; index < kIdentifyCount; ++index) EXPECT_EQ(path.admin.receive_result().status, kSuccess);
    EXPECT_LT(simulation.get_elapsed_time() - start_time, 1500ms);
}

TEST_F(NvmeIoTest, DataOfCommandsWithoutAGrantIsRequestedOneAtATime) {
    Command command = make_admin_command(AdminOpcode::kSetFeatures, static_cast<uint8_t>(Feature::kHostBehavior));
    command.data.length = kBlockSize;
    TestQueue& admin = association.admin;
    for (int index = 0; index < 3; ++index) admin.send_command(command);
    for (int index = 0; index < 3; ++index) {
        const auto request = load_object<TransferPdu>(admin.receive_pdu());
        ASSERT_EQ(request.length, kBlockSize);
        EXPECT_EQ(admin.execute_command(make_admin_command(AdminOpcode::kKeepAlive)).status, kSuccess);
        admin.send_data(request, 0, block);
        EXPECT_EQ(admin.receive_result().status, kFeatureNotChangeable);
    }
}

TEST_F(NvmeIoTest, StalledWritesBlockNeitherReadsNorAnotherVolumeOnTheirQueue) {
    const VolumeId other_volume = add_granted_volume("other", 1);
    TestQueue& queue = add_io_queue(association);
    array.is_pausing_requests = true;
    for (size_t index = 0; index < 100; ++index) queue.send_command(make_write_command(0, kMaxDataSize));
    queue.send_command(make_io_command(IoOpcode::kRead, volume, 0, kMaxDataSize));
    queue.send_command(make_io_command(IoOpcode::kWrite, other_volume, 0, kBlockSize), block);
    simulation.run_for(100ms);
    EXPECT_EQ(array.paused_submissions.size(), 2);
}

TEST_F(NvmeIoTest, HeldWriteIsReleasedByTheNextEventRequestAndNotByALogRead) {
    array.is_requiring_proofs = true;
    TestQueue& queue = add_io_queue(association);
    association.admin.send_event_request();
    queue.send_command(make_write_command(), block);
    EXPECT_EQ(association.admin.receive_result().value, kAnaNotice);
    association.admin.read_log_page(LogPage::kAna, 4096);
    EXPECT_FALSE(queue.stream.wait_for_input());
    association.admin.send_event_request();
    EXPECT_EQ(queue.receive_result().status, kSuccess);
    EXPECT_EQ(queue.execute_command(make_write_command(), block).status, kSuccess);
    EXPECT_FALSE(association.admin.stream.wait_for_input());
}

TEST_F(NvmeIoTest, NoticeSentBeforeTheWriteProvesNothing) {
    array.is_requiring_proofs = true;
    TestQueue& queue = add_io_queue(association);
    association.admin.send_event_request();
    add_granted_volume("second", 0);
    EXPECT_EQ(association.admin.receive_result().value, kNamespaceNotice);
    queue.send_command(make_write_command(), block);
    simulation.run_for(10ms);
    association.admin.send_event_request();
    EXPECT_EQ(association.admin.receive_result().value, kAnaNotice);
    EXPECT_FALSE(queue.stream.wait_for_input());
    queues.pop_front();  // The admin queue.
    EXPECT_TRUE(queue.stream.wait_for_close());
    EXPECT_EQ(read_volume(0, kBlockSize), Bytes(kBlockSize));
}

TEST_F(NvmeIoTest, OneChallengeServesSeveralQueuesAndVolumes) {
    array.is_requiring_proofs = true;
    const VolumeId second_volume = add_granted_volume("second", 0);
    TestQueue& first = add_io_queue(association);
    TestQueue& second = add_io_queue(association);
    first.send_command(make_write_command(), block);
    second.send_command(make_io_command(IoOpcode::kWrite, second_volume, 0, kBlockSize), block);
    simulation.run_for(10ms);
    association.admin.send_event_request();
    association.admin.receive_result();
    association.admin.send_event_request();
    EXPECT_EQ(first.receive_result().status, kSuccess);
    EXPECT_EQ(second.receive_result().status, kSuccess);
}

TEST_F(NvmeIoTest, FlushNeedsAVisibleNamespace) {
    TestQueue& queue = add_io_queue(association);
    EXPECT_EQ(queue.execute_command({.namespace_id = 999}).status, kInvalidNamespace);
    EXPECT_EQ(queue.execute_command({.namespace_id = array.add_volume("private", kVolumeSize)}).status,
              kInvalidNamespace);
    EXPECT_EQ(queue.execute_command({.namespace_id = volume}).status, kSuccess);
    EXPECT_EQ(queue.execute_command({.namespace_id = kAllNamespaces}).status, kSuccess);
    EXPECT_THAT(array.request_counts, testing::Each(0));
}

TEST_F(NvmeIoTest, AnOverdueCommandOfALimitedVolumeGetsMemoryThatOtherCommandsHold) {
    publish_catalog_edit([this](Catalog& catalog) { catalog.volumes[volume].iops_limit = 1; });
    array.is_pausing_requests = true;
    Association path = create_association();
    for (int queue_index = 0; queue_index < 8; ++queue_index) {
        TestQueue& queue = add_io_queue(path);
        for (int index = 0; index < 32; ++index) queue.send_command(make_io_command(IoOpcode::kRead, volume, 0, kMiB));
    }
    add_io_queue(path).send_command(make_io_command(IoOpcode::kRead, volume, kGiB, kMiB));
    const auto is_submitted = [this] {
        return std::ranges::any_of(array.paused_submissions,
                                   [](const auto& entry) { return entry.request.offset == kGiB; });
    };
    EXPECT_FALSE(simulation.run_until(is_submitted, 14s));
    EXPECT_TRUE(simulation.run_until(is_submitted, 7s));
}

TEST_F(NvmeIoTest, ConnectWithoutACatalogGetsARetryableCompletion) {
    array.is_catalog_available = false;
    TestQueue& admin = add_queue();
    EXPECT_EQ(admin.connect_queue(nqn, kHostNqn, 0, kDynamicControllerId).status, kConnectControllerBusy);
    EXPECT_TRUE(admin.stream.wait_for_close());
}

TEST_F(NvmeIoTest, ResetCompletesAWaitingConnectAndCreatesNoAssociation) {
    TestQueue& admin = add_queue();
    array.is_catalog_available = false;
    Timer reset_timer(simulation.get_runtime().executor);
    reset_timer.start(1s, [this] {
        array.post_to_workers([this](Frontend& frontend, size_t index) {
            frontend.reset_clients(index);
            if (index == 0) array.is_catalog_available = true;
        });
    });
    EXPECT_EQ(admin.connect_queue(nqn, kHostNqn, 0, kDynamicControllerId).status, kConnectControllerBusy);
    EXPECT_TRUE(admin.stream.wait_for_close());
    simulation.run_for(20s);
    EXPECT_EQ(array.attachment_counts[volume], 0);
}

TEST_F(NvmeIoTest, AConnectionWaitsForTheCatalogBeforeItsConnectCommand) {
    array.is_catalog_available = false;
    TestQueue& admin = add_queue();
    const Duration connect_time = simulation.get_elapsed_time();
    EXPECT_LT(connect_time, 9s);
    EXPECT_EQ(admin.connect_queue(nqn, kHostNqn, 0, kDynamicControllerId).status, kConnectControllerBusy);
    EXPECT_LT(simulation.get_elapsed_time() - connect_time, 10ms);
}

TEST_F(NvmeIoTest, AConnectThatLosesTheCatalogGetsARetryableCompletion) {
    TestQueue& admin = add_queue();
    array.is_catalog_available = false;
    EXPECT_EQ(admin.connect_queue(nqn, kHostNqn, 0, kDynamicControllerId).status, kConnectControllerBusy);
}

TEST_F(NvmeIoTest, ResetReleasesTheMemoryOfACommandThatPrecedesAWaitingConnect) {
    TestQueue& admin = add_queue();
    array.is_catalog_available = false;
    admin.send_command(make_write_command());
    admin.receive_pdu();
    Timer reset_timer(simulation.get_runtime().executor);
    reset_timer.start(
        1s, [this] { array.post_to_workers([](Frontend& frontend, size_t index) { frontend.reset_clients(index); }); });
    EXPECT_EQ(admin.connect_queue(nqn, kHostNqn, 0, kDynamicControllerId).status, kConnectControllerBusy);
    EXPECT_TRUE(admin.stream.wait_for_close());
    simulation.run_for(20s);
}

TEST_F(NvmeIoTest, TheCapsuleDataOfWaitingCommandsIsBoundedPerWorker) {
    array.is_pausing_requests = true;
    const Bytes data(kMaxInCapsuleSize);
    size_t total_size = 0;
    for (bool is_closed = false; !is_closed; total_size += (kMaxQueueSize - 1) * data.size()) {
        ASSERT_LT(total_size, kGiB + 256 * kMiB);
        Association path = create_association();
        add_io_queue(path);  // Queues alternate between the two workers.
        TestQueue& queue = add_io_queue(path);
        for (size_t index = 1; index < kMaxQueueSize; ++index)
            queue.send_command(make_write_command(index * kMiB, data.size()), data);
        is_closed = queue.stream.wait_for_close(5ms);
    }
    EXPECT_GT(total_size, kGiB);
}

TEST_F(NvmeIoTest, ADiscoveryConnectionRetainsNoOldCatalog) {
    ASSERT_EQ(add_queue().connect_queue(kDiscoveryNqn, kHostNqn, 0, kDynamicControllerId).status, kSuccess);
    const CatalogSnapshot::weak_type old_catalog = array.get_snapshot();
    add_granted_volume("other", 0);
    EXPECT_TRUE(old_catalog.expired());
}

TEST_F(NvmeIoTest, UnprovenWritesGetAPathErrorOnceKeepAlivesStop) {
    array.is_requiring_proofs = true;
    Association path = create_association(/*keep_alive_ms=*/1000);
    TestQueue& queue = add_io_queue(path);
    for (const uint64_t offset : {0, 0, 1}) queue.send_command(make_write_command(offset * kMiB), block);
    for (int count = 0; count < 20; ++count) {
        ASSERT_EQ(path.admin.execute_command(make_admin_command(AdminOpcode::kKeepAlive)).status, kSuccess);
        ASSERT_FALSE(queue.stream.wait_for_input(500ms));
    }
    for (int count = 0; count < 3; ++count) EXPECT_EQ(queue.receive_result().status, kInternalPathError);
    path.admin.send_event_request();
    simulation.run_for(1s);
    EXPECT_EQ(read_volume(0, kBlockSize), Bytes(kBlockSize));
}

TEST_F(NvmeIoTest, UnprovenWriteGetsAPathErrorWithoutAKeepAliveTimeout) {
    array.is_requiring_proofs = true;
    TestQueue& queue = add_io_queue(association);
    queue.send_command(make_write_command(), block);
    EXPECT_FALSE(queue.stream.wait_for_input(14s));
    ASSERT_TRUE(queue.stream.wait_for_input(2s));
    EXPECT_EQ(queue.receive_result().status, kInternalPathError);
    EXPECT_EQ(read_volume(0, kBlockSize), Bytes(kBlockSize));
}

TEST_F(NvmeIoTest, IdleQueuesThatSpreadTheirMemoryOverVolumesAreDisconnected) {
    std::vector<VolumeId> ids;
    while (ids.size() < 100) ids.push_back(add_granted_volume(fmt::format("idle-{}", ids.size()), 0));
    std::vector<TestQueue*> idle_queues;
    for (int queue_index = 0; queue_index < 64; ++queue_index) {
        Association path = create_association();
        TestQueue& queue = *idle_queues.emplace_back(&add_io_queue(path));
        for (const VolumeId id : ids) queue.send_command(make_io_command(IoOpcode::kWrite, id, 0, 124 * kKiB));
    }
    simulation.run_for(11s);
    EXPECT_TRUE(std::ranges::any_of(idle_queues, [](TestQueue* queue) { return queue->stream.wait_for_close(1ms); }));
}

}  // namespace
}  // namespace vdarray::nvme
