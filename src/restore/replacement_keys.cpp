#include "restore/replacement_keys.h"

#include "encryption/block_cipher.h"
#include "restore/catalog_reconciliation.h"
#include "restore/shard_root_reader.h"
#include "segment/restore_source.h"
#include "store/block_codec.h"
#include "store/manifest.h"
#include "store/run_merger.h"

namespace vdarray {
namespace {

constexpr size_t kMaxScannedBlockCount = 4096;  // For each merge of runs.

enum class KeyEvidence : uint8_t {
    kMatch,             // A block needs the highest data key, and decrypts. Equal keys have equal predecessors.
    kMismatch,          // A block with a valid checksum fails authentication.
    kAllBlocksDecrypt,  // None of them needs the highest data key.
    kInconclusive,
};

class KeyVerifier {
public:
    KeyVerifier(Random& random, const KeyList& keys, DataKeyNumber highest_number)
        : cipher_(keys_, random), earlier_cipher_(earlier_keys_, random) {
        keys_.set_keys(keys, /*active_number=*/0);
        earlier_keys_.set_keys({keys.begin(), keys.begin() + highest_number - 1}, /*active_number=*/0);
    }

    Task<Result<KeyEvidence>> scan_shard(Runtime runtime, ObjectStore* object_store, const RestorePoint& point,
                                         const Root& root) {
        const Topology& topology = point.catalog.topology;
        const ShardAddress address{point.catalog.array_id, root.shard, topology.original_drive_group_count,
                                   point.catalog_root.lineage};
        BucketSegments segments(runtime.replace_object_store(*object_store), address, topology.drives.size());
        for (const ArrayId source_id : point.catalog.restore.needed_source_ids) {
            for (ObjectStore* store : get_object_stores(runtime))
                (co_await segments.add_location({store, source_id})).IgnoreError();
        }
        const ChunkReader reader{segments, address};
        const Result<ManifestState> state = decode_manifest_state(root.checkpoint.state);
        CO_RETURN_IF_ERROR(state.status());
        RunList runs;
        for (const RunReference& reference : state->runs) {
            const Result<RunPointer> run = co_await load_run(reader, reference);
            CO_RETURN_IF_ERROR(run.status());
            runs.push_back(*run);
        }
        // The newest run has the blocks with the newest key.
        if (runs.size() > 1 && !runs.front()->is_partial()) {
            const RunList newest_runs{runs.front()};
            const Result<KeyEvidence> evidence = co_await scan_runs(reader, newest_runs);
            if (evidence.ok() && (*evidence == KeyEvidence::kMatch || *evidence == KeyEvidence::kMismatch))
                co_return evidence;
        }
        co_return co_await scan_runs(reader, runs);
    }

private:
    Task<Result<KeyEvidence>> scan_runs(const ChunkReader& reader, const RunList& runs) {
        size_t block_count = 0;
        for (RunMerger merger(reader, runs); !merger.is_finished();) {
            const Result<EntryList> entries = co_await merger.read_next_entries();
            CO_RETURN_IF_ERROR(entries.status());
            std::vector<ChunkIdentity> blocks;
            for (const MapEntry& entry : *entries) {
                if (entry.is_tombstone()) continue;
                if (++block_count > kMaxScannedBlockCount) break;
                const auto& [segment_index, offset, length, strip_index] = entry.location;
                blocks.push_back(
                    {{merger.get_segments()[segment_index].id, strip_index, offset, length}, entry.keys.begin});
            }
            const Result<std::vector<Chunk>> chunks = co_await reader.read_chunks(blocks);
            CO_RETURN_IF_ERROR(chunks.status());
            for (size_t index = 0; index < blocks.size(); ++index) {
                const ByteSpan block = (*chunks)[index].bytes;
                const BlockPosition position = get_block_position(blocks[index].key);
                if (!is_encrypted_block(block) || earlier_cipher_.decrypt_block(block, position).ok()) continue;
                co_return cipher_.decrypt_block(block, position).ok() ? KeyEvidence::kMatch : KeyEvidence::kMismatch;
            }
            if (block_count > kMaxScannedBlockCount) co_return KeyEvidence::kInconclusive;
        }
        co_return KeyEvidence::kAllBlocksDecrypt;
    }

    KeyRing keys_;
    KeyRing earlier_keys_;  // Those below the highest number.
    BlockCipher cipher_;
    BlockCipher earlier_cipher_;
};

Task<Result<bool>> verify_data_keys(Runtime runtime, ObjectStore* object_store, const RestorePoint& point,
                                    std::span<const Root> roots, const KeyList& keys) {
    DataKeyNumber highest_number = std::max<DataKeyNumber>(point.catalog.encryption.active_data_key, 1);
    for (const Root& root : roots) highest_number = std::max(highest_number, root.checkpoint.highest_data_key);
    if (keys.size() < highest_number) co_return false;
    KeyVerifier verifier(runtime.random, keys, highest_number);
    bool has_read_all_blocks = roots.size() == point.catalog.shard_count;
    for (const Root& root : roots) {
        Result<KeyEvidence> evidence = co_await verifier.scan_shard(runtime, object_store, point, root);
        if (absl::IsDataLoss(evidence.status())) evidence = KeyEvidence::kInconclusive;
        CO_RETURN_IF_ERROR(evidence.status());
        if (*evidence == KeyEvidence::kMatch) co_return true;
        if (*evidence == KeyEvidence::kMismatch) co_return false;
        has_read_all_blocks &= *evidence == KeyEvidence::kAllBlocksDecrypt;
    }
    co_return has_read_all_blocks;
}

}  // namespace

Task<Result<bool>> load_replacement_keys(Runtime runtime, const ArraySummary& array, const SelectedState& selected,
                                         const KeyList& file_keys, RestorePoint& point) {
    if (array.conflicting_catalogs.empty()) co_return false;
    std::vector<Root> roots;
    for (size_t shard = 0; shard < point.catalog.shard_count; ++shard) {
        const Result<SelectedRoot> root =
            co_await read_selected_root(runtime.replace_object_store(*array.object_store), selected, shard);
        if (absl::IsNotFound(root.status()) || absl::IsDataLoss(root.status())) continue;
        CO_RETURN_IF_ERROR(root.status());
        roots.push_back(root->root);
    }
    for (const Catalog& replacement : array.conflicting_catalogs) {
        const Result<KeyList> keys = unwrap_data_keys(replacement.encryption, file_keys);
        if (!keys.ok()) continue;
        const Result<bool> is_valid = co_await verify_data_keys(runtime, array.object_store, point, roots, *keys);
        CO_RETURN_IF_ERROR(is_valid.status());
        if (!*is_valid) continue;
        replace_data_keys(point, replacement.encryption, *keys);
        co_return true;
    }
    co_return false;
}

}  // namespace vdarray
