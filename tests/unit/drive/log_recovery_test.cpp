#include "common/bytes.h"
#include "common/checksum.h"
#include "drive/fragment_index.h"
#include "drive/log_ring.h"
#include "format/upgrade_messages.h"
#include "log/stale_log_check.h"
#include "log_fixture.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// An append of one record takes one block, so record `index + 1` is in ring block `index` of a new device.
class LogRecoveryTest : public LogFixture {
protected:
    static uint64_t get_block_offset(size_t index) { return kLogRingOffset + index * kBlockSize; }

    void append_separately(Sequence first, Sequence last) {
        for (Sequence sequence = first; sequence <= last; ++sequence) append_records(sequence, sequence);
    }
    void damage_both_copies(const MirroredRegion& region) {
        for (const uint64_t offset : {region.offset, region.offset + region.copy_size}) device.flip_bit(offset + 40);
    }
    void expect_new_log_id_at_restart(const std::vector<Sequence>& expected_sequences) {
        const uint64_t former_log_id = send_heartbeat().member.log_id;
        for (int count = 0; count < 2; ++count) {
            ASSERT_TRUE(restart_drive());
            EXPECT_NE(send_heartbeat().member.log_id, former_log_id);
            EXPECT_THAT(send_fence(kFirstEpoch).former_log_ids, ElementsAre(former_log_id));
            EXPECT_EQ(get_held_sequences(), expected_sequences);
            for (const Sequence sequence : expected_sequences) {
                EXPECT_TRUE(std::ranges::equal(read_fragments(sequence, sequence),
                                               make_test_fragment(0, kFirstEpoch, sequence)));
            }
            simulation.run_for(15s);
        }
    }
    // Another machine opens the block device while this one is paused with requests in its socket.
    void displace_drive(ClockMode clock_mode, bool sends_fence = true) {
        device.lock_id = 1;
        EXPECT_TRUE(restart_drive());
        get_process().pause(clock_mode);
        get_channel().send(Append{}, 0, make_fragments(0, kFirstEpoch, 1, 1));
        if (sends_fence) get_channel().send(Fence{{1, kFirstEpoch}});
        DriveHarness second_machine(kRingSize);
        second_machine.device.contents = device.contents;
        second_machine.device.lock_id = 2;
        EXPECT_TRUE(second_machine.start_drive());
        simulation.run_for(4s);
        device.contents = second_machine.device.contents;
        get_process().resume();
    }
    uint64_t count_writes_after_displacement(ClockMode clock_mode) {
        displace_drive(clock_mode);
        const uint64_t write_count = device.get_write_count();
        simulation.run_for(2s);
        return device.get_write_count() - write_count;
    }
    bool is_reversion_detected_after_appends(FeatureVersion feature_version) {
        commit_root(make_root(0, kFirstEpoch, 1));
        call(ExchangeFeatureVersion{kTestArrayId, feature_version});
        const SimulatedDevice::Contents old_contents = device.contents;
        append_separately(1, 2);
        const DriveHeartbeat::Reply before = send_heartbeat();
        device.contents = old_contents;
        EXPECT_TRUE(restart_drive());
        append_separately(3, 5);
        const DriveHeartbeat::Reply after = send_heartbeat();
        EXPECT_EQ(after.member.log_id, before.member.log_id);
        const ExchangeLogProgress::Reply evidence{.former_watermarks = {{before.member, before.log_durable_position}}};
        return is_device_reverted(before.member, {after.member, after.log_durable_position},
                                  call(ExchangeLogProgress{kTestArrayId}).body.history, evidence);
    }
    void expect_reformat_at_restart() {
        const uint64_t log_id = send_heartbeat().member.log_id;
        ASSERT_TRUE(restart_drive());
        const DriveHeartbeat::Reply reply = send_heartbeat();
        EXPECT_NE(reply.member.log_id, log_id);
        EXPECT_EQ(reply.array_id, 0);
        EXPECT_EQ(get_counter("drive_log_reformats_total"), 1);
        EXPECT_FALSE(call(QueryShard{0}).body.root);
        EXPECT_THAT(get_held_sequences(), IsEmpty());
    }
};

TEST_F(LogRecoveryTest, KeepsTheLogIdAndChangesTheBootId) {
    const Member before = send_heartbeat().member;
    ASSERT_TRUE(restart_drive());
    const Member after = send_heartbeat().member;
    EXPECT_EQ(after.log_id, before.log_id);
    EXPECT_NE(after.boot_id, before.boot_id);
}

TEST_F(LogRecoveryTest, IgnoresAWriteHeaderWithAnUnalignedDurablePosition) {
    append_separately(1, 3);
    crash_drive();
    device.contents.erase(get_block_offset(1) / kBlockSize);
    auto& block = device.contents.at(get_block_offset(2) / kBlockSize);
    auto header = load_object<LogWriteHeader>(block);
    header.durable_position = kBlockSize + kSectorSize;
    ++header.fragments_checksum;
    header.checksum = compute_crc32c(get_object_bytes(header).subspan(sizeof(header.checksum)));
    std::ranges::copy(get_object_bytes(header), block.data());
    ASSERT_TRUE(start_drive());
    append_records(4, 4);
    EXPECT_THAT(get_held_sequences(), ElementsAre(1, 4));
}

TEST_F(LogRecoveryTest, ScansPastAnUnfinishedWriteInEveryLaterBoot) {
    start_slow_append(1);
    append_records(2, 2);
    crash_drive();
    device.contents.erase(get_block_offset(0) / kBlockSize);
    ASSERT_TRUE(start_drive());
    append_separately(3, 4);
    ASSERT_TRUE(restart_drive());
    EXPECT_THAT(get_held_sequences(), ElementsAre(2, 3, 4));
}

TEST_F(LogRecoveryTest, IgnoresAWriteThatAnEarlierRecoveryDidNotFind) {
    append_separately(1, 2);
    crash_drive();
    auto late_block = device.contents.extract(get_block_offset(1) / kBlockSize);
    ASSERT_TRUE(start_drive());
    device.contents.insert(std::move(late_block));
    ASSERT_TRUE(restart_drive());
    EXPECT_THAT(get_held_sequences(), ElementsAre(1));
}

TEST_F(LogRecoveryTest, IgnoresFragmentsOfAnEarlierLapInATornWrite) {
    constexpr Sequence kBlockCount = kRingSize / kBlockSize;
    const auto block_index = get_block_offset(0) / kBlockSize;
    append_records(1, 1);
    const Buffer torn = Buffer::copy_from(device.contents.at(block_index));
    for (Sequence sequence = 2; sequence <= kBlockCount; ++sequence) {
        commit_root(make_root(0, kFirstEpoch, sequence, sequence - 1));
        append_records(sequence, sequence);
    }
    append_records(kBlockCount + 1, kBlockCount + 1);
    crash_drive();
    std::memcpy(torn.data(), device.contents.at(block_index).data(), sizeof(LogWriteHeader));
    device.contents[block_index] = torn;
    ASSERT_TRUE(start_drive());
    EXPECT_THAT(get_held_sequences(), ElementsAre(kBlockCount));
}

// Client data can hold such an image, and it is well formed in everything but the ring key.
TEST_F(LogRecoveryTest, IgnoresWritesOfAnEarlierFormat) {
    commit_root(make_root(0, kFirstEpoch, 1));
    append_separately(1, 3);
    crash_drive();
    device.contents.erase(0);
    device.contents.erase(1);
    ASSERT_TRUE(start_drive());
    ASSERT_TRUE(restart_drive());
    EXPECT_THAT(get_held_sequences(), IsEmpty());
}

TEST_F(LogRecoveryTest, DamageBeforeTheDurablePositionChangesTheLogIdAndKeepsTheOtherFragments) {
    commit_root(make_root(0, kFirstEpoch, 1));
    append_separately(1, 3);
    append_records(4, 6);
    append_records(7, 7);
    device.flip_bit(get_block_offset(0) + offsetof(LogWriteHeader, ring_key));
    device.flip_bit(get_block_offset(1) + 500);
    device.flip_bit(get_block_offset(3) + 3000);
    expect_new_log_id_at_restart({1, 3, 4, 6, 7});
    EXPECT_THAT(send_heartbeat().shards_to_flush, ElementsAre(0));
    commit_root(make_root(0, kFirstEpoch, 2, 7));
    EXPECT_EQ(send_heartbeat().log_used_bytes, 0);
}

TEST_F(LogRecoveryTest, DamageToTheLastWriteOfAnIdleLogChangesTheLogId) {
    append_records(1, 1);
    simulation.run_for(2s);
    device.flip_bit(get_block_offset(0) + 500);
    expect_new_log_id_at_restart({});
}

TEST_F(LogRecoveryTest, LossOfOneShardsMetadataKeepsTheFragmentsButNoFormerLogId) {
    for (const ShardId shard : {0, 1}) commit_root(make_root(shard, kFirstEpoch, 1));
    append_separately(1, 2);
    const uint64_t log_id = send_heartbeat().member.log_id;
    damage_both_copies(get_shard_region(1));
    ASSERT_TRUE(restart_drive());
    EXPECT_NE(send_heartbeat().member.log_id, log_id);
    EXPECT_THAT(send_fence(kFirstEpoch).former_log_ids, IsEmpty());
    EXPECT_THAT(get_held_sequences(), ElementsAre(1, 2));
}

TEST_F(LogRecoveryTest, HistoryShowsAReversionAfterAppends) {
    EXPECT_TRUE(is_reversion_detected_after_appends(kSecondFeatureVersion));
}

TEST_F(LogRecoveryTest, ExpectedFailureHistoryShowsAReversionBeforeTheFinalization) {
    EXPECT_FALSE(is_reversion_detected_after_appends(kFirstFeatureVersion));
}

TEST(SuperblockTest, LargestValueFitsInOneBlock) {
    constexpr size_t kImageHeaderSize = 32;
    Superblock superblock;
    superblock.shards.resize(kMaxShardCount + 1);
    superblock.log_progress.resize(kMaxKeptLogProgressEntryCount);
    superblock.former_log_ids.resize(kMaxFormerLogIdCount);
    superblock.copied_log_ids.resize(kMaxFormerLogIdCount);
    superblock.former_watermarks.resize(kMaxFormerWatermarkCount);
    superblock.history.emplace().boots.resize(kMaxRecordedBootCount);
    superblock.next_slot.emplace();
    superblock.former_slot.emplace();
    // An integer is encoded without its leading zeros.
    superblock.visit_fields([](auto&&... fields) {
        const auto maximize = []<typename Field>(Field& field) {
            if constexpr (std::is_integral_v<Field>) field = std::numeric_limits<Field>::max();
        };
        (maximize(fields), ...);
    });
    EXPECT_LE(kImageHeaderSize + encode(superblock).size(), kSuperblockRegion.copy_size);
}

TEST_F(LogRecoveryTest, LossOfEveryRootKeepsTheArrayIdAndTheFragmentsButNoFormerLogId) {
    commit_root(make_root(0, kFirstEpoch, 1));
    append_separately(1, 2);
    const DriveHeartbeat::Reply before = send_heartbeat();
    const MirroredRegion region = get_shard_region(0);
    device.contents.erase(region.offset / kBlockSize);
    device.contents.erase((region.offset + region.copy_size) / kBlockSize);
    for (int count = 0; count < 2; ++count) {
        ASSERT_TRUE(restart_drive());
        EXPECT_NE(send_heartbeat().member.log_id, before.member.log_id);
        EXPECT_EQ(send_heartbeat().array_id, before.array_id);
        EXPECT_FALSE(call(QueryShard{0}).body.root);
        EXPECT_THAT(send_fence(kFirstEpoch).former_log_ids, IsEmpty());
        EXPECT_THAT(get_held_sequences(), ElementsAre(1, 2));
    }
}

TEST_F(LogRecoveryTest, LossOfTheSuperblocksAndEveryRootMakesTheDeviceBlank) {
    commit_root(make_root(0, kFirstEpoch, 1));
    append_separately(1, 2);
    for (const MirroredRegion& region : {kSuperblockRegion, get_shard_region(0)}) damage_both_copies(region);
    expect_reformat_at_restart();
}

TEST_F(LogRecoveryTest, RestartAndScrubRepairADamagedMetadataCopy) {
    commit_root(make_root(0, kFirstEpoch, 7));
    const uint64_t log_id = send_heartbeat().member.log_id;
    for (const MirroredRegion& region : {kSuperblockRegion, get_shard_region(0)}) {
        for (size_t byte_offset = 0; byte_offset < 48; byte_offset += 4) {
            device.flip_bit(region.offset + byte_offset);
            ASSERT_TRUE(restart_drive());
            device.flip_bit(region.offset + region.copy_size + byte_offset);
            simulation.run_for(11s);
            EXPECT_EQ(get_counter("drive_log_repaired_metadata_copies_total"), 2);
        }
    }
    EXPECT_EQ(send_heartbeat().member.log_id, log_id);
    EXPECT_EQ(call(QueryShard{0}).body.root->revision, 7);
}

TEST_F(LogRecoveryTest, AReadLeavesOutACorruptFragmentAndRequestsAFlush) {
    append_separately(1, 2);
    device.flip_bit(get_block_offset(0) + 500);
    EXPECT_TRUE(std::ranges::equal(read_fragments(1, 2), make_fragments(0, kFirstEpoch, 2, 2)));
    EXPECT_EQ(get_counter("drive_log_corruptions_total"), 1);
    EXPECT_THAT(send_heartbeat().shards_to_flush, ElementsAre(0));
    EXPECT_THAT(get_held_sequences(), ElementsAre(1, 2));
}

TEST_F(LogRecoveryTest, ScrubFindsCorruptionAndAFlushRemovesIt) {
    append_separately(1, 3);
    simulation.run_for(15s);
    EXPECT_EQ(get_counter("drive_log_corruptions_total"), 0);
    device.flip_bit(get_block_offset(1) + 10);
    simulation.run_for(30s);
    EXPECT_EQ(get_counter("drive_log_corruptions_total"), 1);
    EXPECT_THAT(send_heartbeat().shards_to_flush, ElementsAre(0));
    commit_root(make_root(0, kFirstEpoch, 1, 3));
    ASSERT_TRUE(restart_drive());
    EXPECT_EQ(get_counter("drive_log_reformats_total"), 0);
}

TEST_F(LogRecoveryTest, ReportsOnlyTheIntactHeadersOfFragmentsThatCorruptionHasDestroyed) {
    commit_root(make_root(0, kFirstEpoch, 1));
    append_separately(1, 4);
    constexpr size_t kHeaderOffset = offsetof(FragmentHeader, record);
    device.flip_bit(get_block_offset(0) + sizeof(LogWriteHeader) + kHeaderOffset + offsetof(RecordHeader, branch));
    device.flip_bit(get_block_offset(1) + sizeof(LogWriteHeader) + sizeof(FragmentHeader));
    device.flip_bit(get_block_offset(2));
    const Buffer header = make_test_fragment(0, kFirstEpoch, 2).get_slice(kHeaderOffset, sizeof(RecordHeader));
    for (int count = 0; count < 2; ++count) {
        ASSERT_TRUE(restart_drive());
        EXPECT_TRUE(std::ranges::equal(send_fence(kFirstEpoch).lost_fragment_headers, header));
        EXPECT_THAT(get_held_sequences(), ElementsAre(3, 4));
    }
    commit_root(make_root(0, kFirstEpoch, 2, 4));
    EXPECT_THAT(send_fence(kFirstEpoch).lost_fragment_headers, IsEmpty());
}

TEST(FragmentHeaderTest, RecordChecksumDetectsEveryFlippedBit) {
    const auto header = load_object<FragmentHeader>(make_test_fragment(0, kFirstEpoch, 1));
    ASSERT_TRUE(has_intact_record_header(header));
    for (size_t bit = 0; bit < 8 * sizeof(RecordHeader); ++bit) {
        FragmentHeader damaged_header = header;
        reinterpret_cast<uint8_t*>(&damaged_header.record)[bit / 8] ^= 1U << bit % 8;
        EXPECT_FALSE(has_intact_record_header(damaged_header)) << "bit=" << bit;
    }
}

// The fragment of a discard is smaller than its index entry.
TEST_F(LogRecoveryTest, IndexOfALogFullOfDiscardsFitsInHalfOfTheMemory) {
    constexpr size_t kBatchSize = 100;
    memory_bytes = 672 * kKiB;
    ASSERT_TRUE(restart_drive());
    commit_root(make_root(0, kFirstEpoch, 1));
    size_t record_count = 0;
    const auto append_discards = [&](const Append& request = {}) {
        std::vector<Buffer> fragments(kBatchSize);
        for (size_t index = 0; index < kBatchSize; ++index)
            fragments[index] = make_test_fragment(0, kFirstEpoch, record_count + 1 + index, 0);
        const bool is_stored = !call(request, concatenate_buffers(fragments)).body.is_log_full;
        if (is_stored) record_count += kBatchSize;
        return is_stored;
    };
    while (send_heartbeat().shards_to_flush.empty()) ASSERT_TRUE(append_discards());
    const size_t count_at_flush_request = record_count;
    while (append_discards()) continue;
    EXPECT_LT(count_at_flush_request, record_count / 2);
    EXPECT_LT(record_count * sizeof(IndexedFragment), memory_bytes / 2);
    EXPECT_EQ(send_heartbeat().log_used_bytes, send_heartbeat().log_capacity_bytes);

    ASSERT_TRUE(restart_drive());
    EXPECT_FALSE(append_discards());
    EXPECT_TRUE(append_discards({.repair_epoch = kFirstEpoch}));
    commit_root(make_root(0, kFirstEpoch, 2, record_count));
    EXPECT_LT(send_heartbeat().log_used_bytes, send_heartbeat().log_capacity_bytes / 2);
    EXPECT_TRUE(append_discards());
}

TEST_F(LogRecoveryTest, RefusesADeviceWithForeignData) {
    for (const uint64_t signature_offset :
         {uint64_t{510}, 64 * kKiB + 64, 128 * kKiB, kLogRingOffset + kRingSize - 2}) {
        crash_drive();
        device.contents.clear();
        const Buffer block = Buffer::allocate_zeroed(kBlockSize);
        std::ranges::copy(std::array<uint8_t, 2>{0x55, 0xaa}, block.data() + signature_offset % kBlockSize);
        device.contents[signature_offset / kBlockSize] = block;
        const uint64_t write_count = device.get_write_count();
        EXPECT_FALSE(start_drive());
        EXPECT_THAT(std::string(fatal_error.message()), HasSubstr("not a vdarray log"));
        EXPECT_EQ(device.get_write_count(), write_count);
    }
}

TEST_F(LogRecoveryTest, StopsWhenAnotherProcessWritesTheSuperblock) {
    const Buffer other_superblock = device.contents.at(0);
    ASSERT_TRUE(restart_drive());
    device.contents[0] = other_superblock;
    simulation.run_for(2s);
    EXPECT_THAT(std::string(fatal_error.message()), HasSubstr("another process has written"));
    EXPECT_FALSE(is_connected());
}

TEST_F(LogRecoveryTest, RefusesABlockDeviceThatAnotherMachineUses) {
    device.lock_id = 1;
    ASSERT_TRUE(restart_drive());
    const SimulatedDevice::Contents earlier_contents = device.contents;
    simulation.run_for(1500ms);
    crash_drive();
    // The first machine, although idle, makes these writes while the second one starts.
    const SimulatedDevice::Contents later_contents = std::exchange(device.contents, earlier_contents);
    device.lock_id = 2;
    const uint64_t write_count = device.get_write_count();
    EXPECT_FALSE(start_drive(0, 1500ms));
    device.contents = later_contents;
    simulation.run_for(10s);
    EXPECT_THAT(std::string(fatal_error.message()), HasSubstr("another process has written"));
    EXPECT_EQ(device.get_write_count(), write_count);
    fatal_error = {};
    EXPECT_TRUE(restart_drive());
}

TEST_F(LogRecoveryTest, MachineThatResumesWritesNothingToABlockDeviceThatAnotherHasOpened) {
    EXPECT_EQ(count_writes_after_displacement(ClockMode::kRunning), 0);
    EXPECT_THAT(std::string(fatal_error.message()), HasSubstr("another process has written"));
}

// An expected failure: the machine cannot tell that it was paused.
TEST_F(LogRecoveryTest, MachineWithAFrozenClockWritesToABlockDeviceThatAnotherHasOpened) {
    EXPECT_GT(count_writes_after_displacement(ClockMode::kFrozen), 0);
}

TEST_F(LogRecoveryTest, MachineWithAFrozenClockStopsAtOnceAndOverwritesNoMetadata) {
    displace_drive(ClockMode::kFrozen);
    const SimulatedDevice::Contents expected_contents = device.contents;
    simulation.run_for(50ms);
    EXPECT_THAT(std::string(fatal_error.message()), HasSubstr("another process has written"));
    for (const auto& [index, block] : device.contents) {
        if (index >= kLogRingOffset / kBlockSize) continue;
        EXPECT_TRUE(expected_contents.contains(index) && std::ranges::equal(block, expected_contents.at(index)))
            << index;
    }
}

TEST_F(LogRecoveryTest, MachineWithAFrozenClockStopsSoonAfterAnAppend) {
    displace_drive(ClockMode::kFrozen, /*sends_fence=*/false);
    simulation.run_for(50ms);
    EXPECT_THAT(std::string(fatal_error.message()), HasSubstr("another process has written"));
}

TEST_F(LogRecoveryTest, MachineThatResumesKeepsABlockDeviceThatNoOtherHasOpened) {
    device.lock_id = 1;
    ASSERT_TRUE(restart_drive());
    get_process().pause(ClockMode::kRunning);
    simulation.run_for(100s);
    get_process().resume();
    append_separately(1, 2);
    ASSERT_TRUE(restart_drive());
    EXPECT_THAT(get_held_sequences(), ElementsAre(1, 2));
}

TEST_F(LogRecoveryTest, MachineServesNothingIfAnotherOpensItsBlockDeviceAtTheSameTime) {
    crash_drive();
    DriveHarness second_machine(kRingSize);
    second_machine.device.contents = device.contents;
    second_machine.device.lock_id = 2;
    ASSERT_TRUE(second_machine.start_drive());
    device.lock_id = 1;
    EXPECT_FALSE(start_drive(0, 3900ms));
    device.contents = second_machine.device.contents;
    simulation.run_until([&] { return is_connected(); }, 10s);
    EXPECT_FALSE(is_connected());
    EXPECT_THAT(std::string(fatal_error.message()), HasSubstr("another process has written"));
}

TEST_F(LogRecoveryTest, LossOfBothSuperblocksChangesTheLogIdAndKeepsRootsAndFragments) {
    commit_root(make_root(0, kFirstEpoch, 7));
    append_separately(1, 3);
    damage_both_copies(kSuperblockRegion);
    expect_new_log_id_at_restart({1, 2, 3});
    EXPECT_EQ(call(QueryShard{0}).body.root.value().revision, 7);
}

TEST_F(LogRecoveryTest, OverwrittenSuperblocksAreRebuiltOnADeviceWithoutTheCatalog) {
    commit_root(make_root(0, kFirstEpoch, 7));
    append_separately(1, 3);
    crash_drive();
    for (const uint64_t block : {0, 1}) device.contents[block] = make_random_buffer(kBlockSize, block + 1);
    ASSERT_TRUE(start_drive()) << fatal_error;
    EXPECT_THAT(get_held_sequences(), ElementsAre(1, 2, 3));
}

TEST_F(LogRecoveryTest, FormerLogDeviceWithTheHeaderOfAnotherProgramIsLeftUnchanged) {
    commit_root(make_root(0, kFirstEpoch, 7));
    crash_drive();
    const SimulatedDevice::Contents log_contents = device.contents;
    const std::map<size_t, std::string> signatures{{512, "LABELONE"}, {4086, "SWAPSPACE2"}, {4096, "\xfc\x4e\x2b\xa9"}};
    for (const auto& [offset, magic] : signatures) {
        Buffer block = Buffer::allocate_zeroed(kBlockSize);
        std::ranges::copy(magic, block.data() + offset % kBlockSize);
        device.contents = log_contents;
        device.contents[offset / kBlockSize] = block;
        const uint64_t write_count = device.get_write_count();
        EXPECT_FALSE(start_drive()) << "offset=" << offset;
        EXPECT_EQ(device.get_write_count(), write_count);
        EXPECT_THAT(get_message(fatal_error), testing::HasSubstr("at offset " + std::to_string(offset)));
        crash_drive();
    }
}

TEST_F(LogRecoveryTest, SuperblockIsRebuiltPromptlyOnASlowDevice) {
    commit_root(make_root(0, kFirstEpoch, 7));
    crash_drive();
    damage_both_copies(kSuperblockRegion);
    device.latency = {.minimum = 5ms, .maximum = 5ms};
    const Duration start_time = simulation.get_scheduler().get_elapsed_time();
    ASSERT_TRUE(start_drive()) << fatal_error;
    EXPECT_LT((simulation.get_scheduler().get_elapsed_time() - start_time) / 5ms, 100);
}

TEST_F(LogRecoveryTest, RebuiltSuperblockCoversAWrappedRingUntilTheNextTrim) {
    constexpr Sequence kLastFlushedSequence = 3 * (kRingSize / kBlockSize);
    for (Sequence sequence = 3; sequence <= kLastFlushedSequence; sequence += 3) {
        append_records(sequence - 2, sequence);
        commit_root(make_root(0, kFirstEpoch, sequence, sequence));
    }
    constexpr Sequence kSequence = kLastFlushedSequence + 1;
    append_records(kSequence, kSequence);
    damage_both_copies(kSuperblockRegion);
    ASSERT_TRUE(restart_drive());
    EXPECT_TRUE(
        std::ranges::equal(read_fragments(kSequence, kSequence), make_test_fragment(0, kFirstEpoch, kSequence)));
    commit_root(make_root(0, kFirstEpoch, kSequence, kSequence));
    EXPECT_EQ(send_heartbeat().log_used_bytes, 0);
    append_records(kSequence + 1, kSequence + 1);
    ASSERT_TRUE(restart_drive());
    EXPECT_THAT(get_held_sequences(), ElementsAre(kSequence + 1));
}

TEST_F(LogRecoveryTest, RefusesTheDeviceOfAnotherSlotWithoutItsSuperblocks) {
    commit_root(make_root(0, kFirstEpoch, 1));
    crash_drive();
    damage_both_copies(kSuperblockRegion);
    const uint64_t write_count = device.get_write_count();
    EXPECT_FALSE(start_drive(3));
    EXPECT_EQ(device.get_write_count(), write_count);
}

TEST_F(LogRecoveryTest, RefusesTheDeviceOfAnotherSlot) {
    crash_drive();
    const uint64_t write_count = device.get_write_count();
    EXPECT_FALSE(start_drive(3));
    EXPECT_THAT(std::string(fatal_error.message()), HasSubstr("belongs to drive index 0"));
    EXPECT_EQ(device.get_write_count(), write_count);
}

TEST_F(LogRecoveryTest, RefusesANewerFormat) {
    crash_drive();
    const Buffer block = Buffer::copy_from(device.contents.at(0));
    block.data()[12] = kFormatVersion + 1;
    const uint32_t checksum =
        compute_crc32c(block.get_span().subspan(12, 20 + block.data()[24] + 256 * block.data()[25]));
    std::memcpy(block.data() + 8, &checksum, sizeof(checksum));
    device.contents[0] = block;
    EXPECT_FALSE(start_drive());
    EXPECT_THAT(std::string(fatal_error.message()), HasSubstr(fmt::format("format version {}", kFormatVersion + 1)));
}

TEST(LogDeviceSizeTest, RefusesADeviceThatIsTooSmall) {
    DriveHarness harness(kMinLogRingSize - kBlockSize);
    EXPECT_FALSE(harness.start_drive());
    EXPECT_THAT(std::string(harness.fatal_error.message()), HasSubstr("log.device_size"));
}

TEST(LogDeviceSizeTest, RecoversALogThatSpansManyReadsAndTrimSteps) {
    constexpr Sequence kRecordCount = 24000;
    DriveHarness harness(64 * kMiB);
    ASSERT_TRUE(harness.start_drive());
    for (Sequence first = 1; first < kRecordCount; first += 1000) {
        ASSERT_FALSE(harness.call(Append{}, make_fragments(0, kFirstEpoch, first, first + 999)).body.is_log_full);
    }
    ASSERT_TRUE(harness.restart_drive());
    EXPECT_EQ(get_sequences(harness.call(Fence{{0, kFirstEpoch}}).body, kFirstEpoch).size(), kRecordCount);
    harness.commit_root(make_root(0, kFirstEpoch, 1, kRecordCount - 1));
    EXPECT_THAT(get_sequences(harness.call(Fence{{0, kFirstEpoch}}).body, kFirstEpoch), ElementsAre(kRecordCount));
    EXPECT_LE(harness.send_heartbeat().log_used_bytes, kMaxLogWriteSize);
}

}  // namespace
}  // namespace vdarray
