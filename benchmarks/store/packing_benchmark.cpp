// Compares the CPU time per block of packing at flush and at commit. See journal/packing-at-commit.md.
#include <fmt/format.h>

#include <ctime>
#include <deque>

#include "bench/sector_pattern.h"
#include "common/bytes.h"
#include "common/checksum.h"
#include "format/compression.h"
#include "io/heap.h"
#include "io/random.h"
#include "segment/segment_data.h"
#include "store/payload_arena.h"
#include "store/record_encoder.h"

namespace vdarray {
namespace {

constexpr size_t kBlockCount = 100'000;
constexpr size_t kBlocksPerSegment = 1260;
constexpr size_t kShardsPerWorker = 8;

double measure_microseconds_per_block(auto process_block) {
    const std::clock_t start = std::clock();
    for (size_t index = 0; index < kBlockCount; ++index) process_block(index);
    return 1e6 * (std::clock() - start) / CLOCKS_PER_SEC / kBlockCount;
}

struct OpenSegment {
    void append_block(ByteSpan block) {
        data.append_bytes(block_count / 4 % kNarrowDataStripCount, block);
        if (++block_count % kBlocksPerSegment != 0) return;
        uploads.push_back(
            std::exchange(data, SegmentData(kNarrowSegmentWidth, kMiB)).finish_strips(get_segment_keys({})));
        if (uploads.size() > 5) uploads.pop_front();
    }

    SegmentData data{kNarrowSegmentWidth, kMiB};
    size_t block_count = 0;
    std::deque<SegmentData::Strips> uploads;
};

double measure_compression(bool is_compressible) {
    const Buffer data = SectorPattern(1, is_compressible).generate_data(0, 64 * kBlockSize, 1);
    return measure_microseconds_per_block([&](size_t index) {
        Record record{{.length = kBlockSize}, data.get_slice(index % 64 * kBlockSize, kBlockSize)};
        compress_record(record);
    });
}

void measure_encryption(const Buffer& block) {
    KeyRing keys;
    keys.set_keys({EncryptionKey{}}, 1);
    SeededRandom random(1);
    BlockCipher cipher(keys, random);
    PayloadArena arena;
    Record record;
    const auto measure_encoding = [&](bool is_encrypted) {
        return measure_microseconds_per_block([&](size_t) {
            record = {{.length = kBlockSize, .is_encrypted = is_encrypted}, block};
            encode_payload(record, FamilyId(), cipher, arena, /*defers_compression=*/false);
        });
    };
    const double plaintext = measure_encoding(false);
    const double encrypted = measure_encoding(true);
    const double decryption =
        measure_microseconds_per_block([&](size_t) { cipher.decrypt_block(record.payload, {}).IgnoreError(); });
    fmt::print("encode_plaintext_us={:.2f} encode_encrypted_us={:.2f} decrypt_us={:.2f}\n", plaintext, encrypted,
               decryption);
}

void run_round() {
    const Buffer block = SectorPattern(1, false).generate_data(0, kBlockSize, 1);
    SeededRandom random(1);
    PayloadArena arena;
    std::vector<Buffer> payloads(kBlockCount + 1);
    std::array<OpenSegment, kShardsPerWorker> segments;
    const double copy =
        measure_microseconds_per_block([&](size_t index) { payloads[index] = arena.store_payload(block); });
    for (size_t index = 0; index < kBlockCount; ++index) {
        std::swap(payloads[index], payloads[index - random.generate_below(index % kBlocksPerSegment + 1)]);
    }
    const double flush = measure_microseconds_per_block([&](size_t index) {
        prefetch_bytes(payloads[index + 1]);
        segments[index / kBlocksPerSegment % kShardsPerWorker].append_block(payloads[index]);
    });
    const double commit = measure_microseconds_per_block(
        [&](size_t) { segments[random.generate_below(kShardsPerWorker)].append_block(block); });
    fmt::print("copy_us={:.2f} pack_at_flush_us={:.2f} pack_at_commit_us={:.2f} sample_us={:.2f} compress_us={:.2f}\n",
               copy, flush, commit, measure_compression(false), measure_compression(true));
    measure_encryption(block);
}

}  // namespace
}  // namespace vdarray

int main() {
    vdarray::retain_freed_memory();
    if (!vdarray::preallocate_heap(3 * vdarray::kGiB / 2).ok()) return 1;
    for (int round = 0; round < 5; ++round) vdarray::run_round();
}
