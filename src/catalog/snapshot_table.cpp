#include "catalog/snapshot_table.h"

#include <lz4.h>

#include <algorithm>

namespace vdarray {
namespace {

// Above the size of kMaxDatasetCount snapshots with one member and the longest name.
constexpr size_t kMaxUncompressedSize = 16 * kMiB;

// Consecutive snapshots have similar values in each column, which LZ4 compresses far better than whole rows.
Bytes encode_columns(const std::vector<Snapshot>& snapshots) {
    Bytes bytes;
    Encoder encoder(bytes);
    const auto encode_differences = [&]<typename T>(T Snapshot::* column) {
        T previous = 0;
        for (const Snapshot& snapshot : snapshots)
            encoder(snapshot.*column - std::exchange(previous, snapshot.*column));
    };
    encoder(static_cast<uint32_t>(snapshots.size()));
    encode_differences(&Snapshot::generation);
    encode_differences(&Snapshot::creation_time_ms);
    encode_differences(&Snapshot::lock_end_time_ms);
    for (const Snapshot& snapshot : snapshots) encoder(snapshot.state, snapshot.is_scheduled, snapshot.name);
    for (const Snapshot& snapshot : snapshots) encoder(snapshot.members);
    for (const Snapshot& snapshot : snapshots) encoder(snapshot.pending_hold_ids);
    for (const Snapshot& snapshot : snapshots) encoder(snapshot.labels);
    return bytes;
}

std::optional<std::vector<Snapshot>> decode_columns(ByteSpan bytes) {
    Decoder decoder(bytes, kFormatVersion);
    uint32_t count = 0;
    decoder(count);
    if (count > std::min(bytes.size(), kMaxDatasetCount)) return std::nullopt;
    std::vector<Snapshot> snapshots(count);
    const auto decode_differences = [&]<typename T>(T Snapshot::* column) {
        T previous = 0;
        for (Snapshot& snapshot : snapshots) {
            decoder(snapshot.*column);
            previous = snapshot.*column += previous;
        }
    };
    decode_differences(&Snapshot::generation);
    decode_differences(&Snapshot::creation_time_ms);
    decode_differences(&Snapshot::lock_end_time_ms);
    for (Snapshot& snapshot : snapshots) decoder(snapshot.state, snapshot.is_scheduled, snapshot.name);
    for (Snapshot& snapshot : snapshots) decoder(snapshot.members);
    for (Snapshot& snapshot : snapshots) decoder(snapshot.pending_hold_ids);
    for (Snapshot& snapshot : snapshots) decoder(snapshot.labels);
    if (!decoder.is_complete()) return std::nullopt;
    return snapshots;
}

}  // namespace

const SnapshotMember* Snapshot::find_member(VolumeId volume) const {
    const auto member = std::ranges::lower_bound(members, volume, {}, &SnapshotMember::volume);
    return member != members.end() && member->volume == volume ? &*member : nullptr;
}

SnapshotTable::SnapshotTable(std::vector<Snapshot> snapshots) {
    if (snapshots.empty()) return;
    const Bytes columns = encode_columns(snapshots);
    Bytes compressed(LZ4_compressBound(columns.size()));
    compressed.resize(LZ4_compress_default(reinterpret_cast<const char*>(columns.data()),
                                           reinterpret_cast<char*>(compressed.data()), columns.size(),
                                           compressed.size()));
    set_contents({.snapshots = std::move(snapshots),
                  .uncompressed_size = static_cast<uint32_t>(columns.size()),
                  .compressed_bytes = std::move(compressed),
                  .is_malformed = columns.size() > kMaxUncompressedSize});
}

void SnapshotTable::decode_contents(Contents contents) {
    if (contents.uncompressed_size == 0 || contents.uncompressed_size > kMaxUncompressedSize) {
        return set_contents({.is_malformed = contents.uncompressed_size != 0});
    }
    Bytes columns(contents.uncompressed_size);
    const int size =
        LZ4_decompress_safe(reinterpret_cast<const char*>(contents.compressed_bytes.data()),
                            reinterpret_cast<char*>(columns.data()), contents.compressed_bytes.size(), columns.size());
    auto snapshots = size == std::ssize(columns) ? decode_columns(columns) : std::nullopt;
    if (!snapshots) return set_contents({.is_malformed = true});
    contents.snapshots = *std::move(snapshots);
    set_contents(std::move(contents));
}

void SnapshotTable::set_contents(Contents contents) {
    for (const Snapshot& snapshot : contents.snapshots) contents.member_count += snapshot.members.size();
    contents_ = std::make_shared<const Contents>(std::move(contents));
}

std::shared_ptr<const SnapshotTable::Contents> SnapshotTable::make_empty_contents() {
    return std::make_shared<const Contents>();
}

}  // namespace vdarray
