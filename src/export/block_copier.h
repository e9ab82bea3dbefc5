// Copies blocks from the bucket to an image, on several threads.
#pragma once

#include <functional>

#include "encryption/block_cipher.h"
#include "export/image_file.h"
#include "export/read_plan.h"
#include "segment/bucket_segments.h"

namespace vdarray {

// Runs a task to its end on the calling thread, with clients of the configured buckets. Any thread may call it.
using BucketTaskRunner = std::function<Status(const std::function<Task<Status>(Runtime)>&)>;

// Identifies a bucket on any thread. Null: Runtime::object_store.
using BucketMember = ObjectStore* Runtime::*;
BucketMember find_bucket_member(const Runtime& runtime, const ObjectStore* object_store);

// What any thread needs to read one shard of a restore point.
struct ShardSource {
    ShardAddress address;
    size_t drive_count = 0;
    BucketMember bucket = nullptr;
    std::vector<std::pair<BucketMember, ArrayId>> ancestors;  // Their prefixes hold some of its strips.
    KeyRing keys;
};

// Belongs to one thread.
struct ShardReader {
    ShardReader(const Runtime& thread_runtime, const ShardSource& shard_source);
    // Call before the first read.
    Task<Status> list_ancestor_strips();

    const Runtime runtime;
    const ShardSource& source;
    BucketSegments segments;
    const ChunkReader chunks{segments, source.address};
    BlockCipher cipher{source.keys, runtime.random};
};

// Leaves a hole for a block of zeros.
bool has_nonzero_byte(const BlockImage& block);

// Copies `batches` of complete blocks. Calls `on_progress` on the calling thread with the bytes of requests done so
// far.
Task<Status> copy_blocks(const BucketTaskRunner& run_task, const ShardSource& source,
                         std::span<const ChunkBatch> batches, const ImageFile& file,
                         std::function<void(uint64_t)> on_progress);

}  // namespace vdarray
