#include <algorithm>

#include "common/bytes.h"
#include "common/checksum.h"
#include "store_fixture.h"

namespace vdarray {
namespace {

constexpr std::string_view kCardNumber = "4539578763621486";

bool has_card_number(ByteSpan bytes) { return get_bytes_as_text(bytes).find(kCardNumber) != std::string_view::npos; }

// Each sector starts with the card number.
Buffer make_card_data(size_t size, bool is_compressible, uint64_t seed) {
    const Buffer data = make_random_buffer(size, seed);
    for (size_t offset = 0; offset < size; offset += kSectorSize) {
        std::ranges::copy(kCardNumber, data.begin() + offset);
        if (is_compressible) std::fill_n(data.begin() + offset + kSectorSize / 4, 3 * kSectorSize / 4, 0);
    }
    return data;
}

class StoreEncryptionTest : public StoreFixture {
protected:
    bool has_stored_card_number() const {
        return std::ranges::any_of(
            storage.segments, [](const auto& segment) { return std::ranges::any_of(segment.second, has_card_number); });
    }
    void write_card_data(uint64_t offset, size_t size, bool is_compressible) {
        contents[offset] = make_card_data(size, is_compressible, offset);
        harness->write(kVolume, offset, contents[offset]);
    }
    // Three writes of each shape, as the harness defers the compression of every third record.
    void write_every_shape() {
        for (const size_t size : {kSectorSize, kBlockSize, kBlockSize + kSectorSize, kMaxRecordPayload}) {
            for (size_t variant = 0; variant < 12; ++variant) {
                write_card_data(contents.size() * kMiB + variant / 6 * 3 * kSectorSize, size, variant / 3 % 2 == 1);
            }
        }
    }
    void expect_contents() {
        for (const auto& [offset, data] : contents) {
            ASSERT_TRUE(std::ranges::equal(harness->read(kVolume, offset, data.size()).value(), data)) << offset;
        }
    }

    std::map<uint64_t, Buffer> contents;
};

TEST_F(StoreEncryptionTest, NoRecordOrSegmentHasPlaintextOrItsChecksum) {
    start_store();
    write_every_shape();
    ASSERT_EQ(harness->get_durable_state().unflushed_records.size(), contents.size());
    for (const Record& record : harness->get_durable_state().unflushed_records) {
        EXPECT_FALSE(has_card_number(record.payload));
        EXPECT_EQ(record.payload.size(), record.header.get_payload_size());
        EXPECT_EQ(record.header.payload_checksum, compute_crc32c(record.payload));
    }
    expect_contents();
    harness->add_data_key();
    harness->crash_owners();
    expect_contents();
    harness->flush_records();
    expect_contents();
    EXPECT_FALSE(has_stored_card_number());
    EXPECT_EQ(get_store().get_status().plaintext_bytes, 0U);
}

TEST_F(StoreEncryptionTest, FlushCompressesTheBlocksThatWereLoggedUncompressed) {
    start_store();
    for (size_t index = 0; index < 30; ++index) write_card_data(index * kBlockSize, kBlockSize, true);
    harness->flush_records();
    EXPECT_LT(harness->get_counter("store_compression_output_bytes_total"),
              0.3 * harness->get_counter("store_compression_input_bytes_total"));
    expect_contents();
}

TEST_F(StoreEncryptionTest, FlushAndCollectionCopyTheLoggedCiphertext) {
    start_store();
    write_blocks(0, 20 * segment_block_count);
    harness->flush_records();
    const SegmentId last_flushed_segment = storage.segments.rbegin()->first;
    for (size_t index = 0; index < 20 * segment_block_count; index += 4) discard_blocks(index + 1, index + 4);
    ASSERT_TRUE(simulation.run_until([&] { return storage.segments.begin()->first > last_flushed_segment; }, 1min));
    EXPECT_EQ(storage.corrupt_bytes(logged_payloads.at(4)), 1U);
}

TEST_F(StoreEncryptionTest, EarlierDataIsEncryptedAcrossChangesOfOwner) {
    start_store({.collection_step_size = 0, .is_encrypted = false});
    write_every_shape();
    harness->flush_records();
    write_card_data(0, kSectorSize, false);
    ASSERT_TRUE(has_stored_card_number());
    EXPECT_GT(get_store().get_status().plaintext_bytes, get_usage().stored_bytes / 2);
    write_every_shape();

    harness->add_data_key();
    for (Duration lifetime = 100ms; lifetime < 1s; lifetime += 100ms) {
        simulation.run_for(lifetime);
        harness->crash_owners();
    }
    harness->flush_records();
    simulation.run_task(harness->get_executor(), get_store().wait_until_plaintext_is_deleted());
    EXPECT_EQ(get_store().get_status().plaintext_bytes, 0U);
    EXPECT_FALSE(has_stored_card_number());
    harness->restore_from_bucket();
    expect_contents();
}

TEST_F(StoreEncryptionTest, PlaintextIsRefusedOnceTheConversionHasEnded) {
    start_store({.is_encrypted = false});
    write_blocks(0, 10);
    harness->flush_records();
    write_block(10);
    harness->add_data_key();
    harness->limit_data_keys(1, /*accepts_plaintext=*/false);
    // Neither flush nor collection may turn it into valid ciphertext.
    for (int round = 0; round < 2; ++round, simulation.run_for(1min)) {
        EXPECT_EQ(read_block(0).status().code(), StatusCode::kDataLoss);
        EXPECT_EQ(read_block(10).status().code(), StatusCode::kDataLoss);
    }
}

TEST_F(StoreEncryptionTest, RecordWithAMissingDataKeyFailsOnlyItsOwnSectors) {
    start_store();
    write_blocks(0, 3);
    harness->add_data_key();
    write_block(1);
    write_card_data(2 * kBlockSize, kSectorSize, false);
    harness->limit_data_keys(1, /*accepts_plaintext=*/false);
    for (int round = 0; round < 2; ++round, harness->flush_records()) {
        expect_blocks(0, 1);
        EXPECT_EQ(read_block(1).status().code(), StatusCode::kDataLoss);
        EXPECT_EQ(read_block(2).status().code(), StatusCode::kDataLoss);
        EXPECT_TRUE(harness->read(kVolume, 2 * kBlockSize + kSectorSize, kSectorSize).ok());
    }
    harness->limit_data_keys(2, /*accepts_plaintext=*/false);
    expect_blocks(0, 2);
}

}  // namespace
}  // namespace vdarray
