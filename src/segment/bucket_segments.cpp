#include "segment/bucket_segments.h"

#include "io/object_listing.h"
#include "segment/parity_decoder.h"
#include "segment/restore_source.h"

namespace vdarray {
namespace {

// Gives kDataLoss if the object is absent or corrupt.
Task<Result<Buffer>> download_valid_strip(Runtime bucket, StripKey key) {
    const std::string name = format_object_key(key);
    Result<Buffer> strip =
        co_await retry_request(bucket.random, [&] { return bucket.object_store.get_object(name, std::nullopt); });
    if (strip.ok() ? is_valid_strip(*strip, key) : !absl::IsNotFound(strip.status())) co_return strip;
    co_return make_error(StatusCode::kDataLoss, "strip {} is absent or corrupt", name);
}

}  // namespace

Task<Status> BucketSegments::add_location(StripLocation location) {
    std::vector<Task<Status>> listings;
    listings.reserve(drive_count_);
    for (size_t drive = 0; drive < drive_count_; ++drive) listings.push_back(add_listed_strips(location, drive));
    for (const Status& status : co_await await_all(std::move(listings))) CO_RETURN_IF_ERROR(status);
    co_return Status();
}

Task<Status> BucketSegments::add_listed_strips(StripLocation location, uint16_t drive) {
    const auto objects = co_await list_all_objects(*location.object_store, runtime_.random,
                                                   get_shard_prefix(location.array_id, drive, shard_.shard));
    CO_RETURN_IF_ERROR(objects.status());
    for (const FileEntry& object : *objects) {
        std::optional<StripKey> key = parse_object_key(object.name);
        if (!key || object.size < kStripTrailerSize) continue;
        key->array_id = shard_.array_id;
        if (StripObject& known = objects_[*key]; object.size >= known.size) known = {location, object.size};
    }
    co_return Status();
}

Task<Result<std::vector<ArrayId>>> BucketSegments::find_strips(SegmentId segment, uint64_t min_payload_size,
                                                               bool reads_data) {
    const SegmentKeys keys = shard_.get_strip_keys(segment);
    std::vector<Task<Status>> verifications;
    for (const StripKey& key : keys) {
        if (reads_data && objects_.contains(key)) verifications.push_back(remove_if_corrupt(key));
    }
    for (const Status& status : co_await await_all(std::move(verifications))) CO_RETURN_IF_ERROR(status);
    std::vector<ArrayId> array_ids;
    for (const StripKey& key : keys) {
        const auto object = objects_.find(key);
        if (object == objects_.end() || object->second.size < min_payload_size + kStripTrailerSize) continue;
        array_ids.push_back(object->second.location.array_id);
    }
    co_return array_ids;
}

Task<Status> BucketSegments::remove_if_corrupt(StripKey key) {
    const StripLocation location = objects_.at(key).location;
    const StripKey stored_key{location.array_id, key.drive, key.shard, key.segment};
    const Runtime bucket = runtime_.replace_object_store(*location.object_store);
    const Result<Buffer> strip = co_await retry_damaged_read([&] { return download_valid_strip(bucket, stored_key); });
    if (!absl::IsDataLoss(strip.status())) co_return strip.status();
    objects_.erase(key);
    co_return Status();
}

Task<Result<Buffer>> BucketSegments::read_ranges(StripKey key, const std::vector<ByteRange>& ranges) const {
    Result<Buffer> bytes =
        co_await retry_request(runtime_.random, [&] { return read_strip_object(runtime_, {}, key, ranges); });
    if ((!absl::IsNotFound(bytes.status()) && !absl::IsOutOfRange(bytes.status())) || !objects_.contains(key))
        co_return bytes;
    const StripLocation location = objects_.at(key).location;
    key.array_id = location.array_id;
    const Runtime bucket = runtime_.replace_object_store(*location.object_store);
    co_return co_await retry_request(runtime_.random, [&] { return read_strip_object(bucket, {}, key, ranges); });
}

Task<Result<Buffer>> BucketSegments::read_strip(ShardAddress shard, StripRead read) {
    co_return co_await retry_damaged_read([&] { return read_or_rebuild_strip(shard, read); });
}

Task<Result<Buffer>> BucketSegments::read_or_rebuild_strip(const ShardAddress& shard, const StripRead& read) const {
    const SegmentKeys keys = shard.get_strip_keys(read.segment);
    ParityDecoder decoder(keys.size(), read.strip_index);
    Status error = make_error(StatusCode::kDataLoss, "strip {} is missing or damaged, and parity cannot rebuild it",
                              format_object_key(keys[read.strip_index]));
    for (size_t distance = 0; distance < keys.size(); ++distance) {
        const size_t index = (read.strip_index + distance) % keys.size();
        Result<Buffer> bytes = co_await read_ranges(keys[index], read.ranges);
        if (!bytes.ok()) {
            if (!absl::IsNotFound(bytes.status()) && !absl::IsOutOfRange(bytes.status())) error = bytes.status();
        } else if (distance == 0) {
            if (read.is_valid(*bytes)) co_return bytes;
        } else if (std::optional<Buffer> rebuilt = decoder.add_piece(index, *std::move(bytes), read.is_valid)) {
            co_return *std::move(rebuilt);
        }
    }
    co_return error;
}

}  // namespace vdarray
