#include "export/block_copier.h"

#include <sched.h>

#include <future>

#include "io/async.h"
#include "store/block_codec.h"

namespace vdarray {
namespace {

constexpr size_t kMaxThreadCount = 16;
constexpr size_t kRequestsPerThread = 64;  // In flight.
constexpr Duration kPollInterval = 20ms;

size_t count_available_cpus() {
    cpu_set_t cpus;
    return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
}

ObjectStore& get_bucket(const Runtime& runtime, BucketMember bucket) {
    return bucket != nullptr ? *(runtime.*bucket) : runtime.object_store;
}

class BlockCopier {
public:
    BlockCopier(const ShardSource& source, std::span<const ChunkBatch> batches, const ImageFile& file)
        : source_(source), batches_(batches), file_(file) {}

    uint64_t get_read_bytes() const { return read_bytes_; }
    void cancel_remaining_batches() { next_index_ = batches_.size(); }

    // Any number of threads may run it.
    Task<Status> copy_batches(Runtime runtime) {
        ShardReader reader(runtime, source_);
        CO_RETURN_IF_ERROR(co_await reader.list_ancestor_strips());
        Bytes pending_bytes;
        std::vector<Task<Status>> tasks;
        tasks.reserve(kRequestsPerThread);
        while (tasks.size() < kRequestsPerThread) tasks.push_back(copy_next_batches(reader, pending_bytes));
        for (const Status& status : co_await await_all(std::move(tasks))) CO_RETURN_IF_ERROR(status);
        co_return Status();
    }

private:
    Task<Status> copy_next_batches(ShardReader& reader, Bytes& pending_bytes) {
        for (size_t index = next_index_++; index < batches_.size(); index = next_index_++) {
            const ChunkBatch batch = batches_[index];
            const Result<std::vector<Chunk>> chunks = co_await reader.chunks.read_chunks({batch.begin(), batch.end()});
            Status status = chunks.ok() ? write_blocks(batch, *chunks, reader.cipher, pending_bytes) : chunks.status();
            if (!status.ok()) {
                cancel_remaining_batches();
                co_return status;
            }
            read_bytes_ += get_request_size(batch);
        }
        co_return Status();
    }

    // Joins consecutive blocks in `pending_bytes`, for one write.
    Status write_blocks(ChunkBatch batch, std::span<const Chunk> chunks, BlockCipher& cipher,
                        Bytes& pending_bytes) const {
        uint64_t pending_offset = 0;
        pending_bytes.clear();
        for (size_t index = 0; index < batch.size(); ++index) {
            BlockImage block;
            RETURN_IF_ERROR(decode_block(batch[index].key, chunks[index].bytes, cipher, block));
            if (!has_nonzero_byte(block)) continue;
            if (const uint64_t offset = get_block_offset(batch[index].key);
                offset != pending_offset + pending_bytes.size()) {
                RETURN_IF_ERROR(file_.write_bytes(std::exchange(pending_offset, offset), pending_bytes));
                pending_bytes.clear();
            }
            pending_bytes.insert(pending_bytes.end(), block.data.data(), block.data.data() + kBlockSize);
        }
        return file_.write_bytes(pending_offset, pending_bytes);
    }

    const ShardSource& source_;
    const std::span<const ChunkBatch> batches_;
    const ImageFile& file_;
    std::atomic<size_t> next_index_ = 0;
    std::atomic<uint64_t> read_bytes_ = 0;
};

}  // namespace

BucketMember find_bucket_member(const Runtime& runtime, const ObjectStore* object_store) {
    for (const BucketMember bucket : {&Runtime::source_object_store, &Runtime::replica_object_store}) {
        if (runtime.*bucket == object_store) return bucket;
    }
    return nullptr;
}

ShardReader::ShardReader(const Runtime& thread_runtime, const ShardSource& shard_source)
    : runtime(thread_runtime),
      source(shard_source),
      segments(runtime.replace_object_store(get_bucket(runtime, source.bucket)), source.address, source.drive_count) {}

// Credentials need to cover an ancestor only in the bucket that has it.
Task<Status> ShardReader::list_ancestor_strips() {
    for (const auto& [bucket, array_id] : source.ancestors) {
        Status status = co_await segments.add_location({&get_bucket(runtime, bucket), array_id});
        if (absl::IsUnavailable(status)) co_return status;
    }
    co_return Status();
}

bool has_nonzero_byte(const BlockImage& block) {
    static constexpr std::array<uint8_t, kBlockSize> kZeros{};
    return !block.data.empty() && std::memcmp(block.data.data(), kZeros.data(), kBlockSize) != 0;
}

Task<Status> copy_blocks(const BucketTaskRunner& run_task, const ShardSource& source,
                         std::span<const ChunkBatch> batches, const ImageFile& file,
                         std::function<void(uint64_t)> on_progress) {
    BlockCopier copier(source, batches, file);
    const auto run_thread = [&] {
        Status status = run_task(std::bind_front(&BlockCopier::copy_batches, &copier));
        if (!status.ok()) copier.cancel_remaining_batches();
        return status;
    };
    std::vector<std::future<Status>> threads(std::min<size_t>(
        {count_available_cpus(), kMaxThreadCount, divide_rounding_up(batches.size(), kRequestsPerThread)}));
    for (std::future<Status>& thread : threads) thread = std::async(std::launch::async, run_thread);
    Status status;
    for (std::future<Status>& thread : threads) {
        while (thread.wait_for(0ns) == std::future_status::timeout) {
            co_await sleep_for(kPollInterval);
            on_progress(copier.get_read_bytes());
        }
        status.Update(thread.get());
    }
    if (status.ok()) on_progress(copier.get_read_bytes());
    co_return status;
}

}  // namespace vdarray
