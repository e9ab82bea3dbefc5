#include "log/root_backup.h"

#include <charconv>

#include "common/checksum.h"
#include "format/object_keys.h"
#include "io/object_listing.h"
#include "io/retry.h"

namespace vdarray {
namespace {

constexpr uint32_t kBackupVersion = 1;

struct BackupObject {
    uint32_t version = kBackupVersion;
    uint32_t checksum = 0;  // CRC32C of `root`.
    Bytes root;

    VDARRAY_FIELDS(version, checksum, root)
};

std::string get_roots_prefix(ArrayId array_id) { return get_array_prefix(array_id) + "roots/"; }

std::string get_shard_roots_prefix(const Root& root) {
    return fmt::format("{}{:04x}/", get_roots_prefix(root.array_id), root.shard);
}

// The keys of one shard sort by version.
std::string format_root_key(const Root& root) {
    return fmt::format("{}{:016x}-{:016x}", get_shard_roots_prefix(root), root.epoch.value, root.revision);
}

Buffer encode_backup(const Root& root) {
    BackupObject object{.root = encode(root)};
    object.checksum = compute_crc32c(object.root);
    return Buffer::copy_from(encode(object));
}

Result<Root> decode_backup(const std::string& key, ByteSpan bytes) {
    const Result<BackupObject> object = decode<BackupObject>(bytes);
    if (object.ok() && object->version != kBackupVersion) {
        return make_error(StatusCode::kFailedPrecondition, "object {} has format version {}, and this release reads {}",
                          key, object->version, kBackupVersion);
    }
    if (!object.ok() || compute_crc32c(object->root) != object->checksum) {
        return make_error(StatusCode::kDataLoss, "object {} is corrupt", key);
    }
    return decode<Root>(object->root);
}

}  // namespace

RootBackup::RootBackup(const Runtime& runtime, RootWriter& roots, Duration delay)
    : runtime_(runtime), roots_(roots), delay_(delay), tasks_(runtime.executor) {
    tasks_.spawn(run_copies());
    tasks_.spawn(run_deletions());
}

Task<> RootBackup::wait_until_copied() {
    const uint64_t revision = awaited_revision_ = roots_.get_root().revision;
    awaited_.notify_all();
    while (copied_revision_ < revision) co_await copied_.wait();
}

Task<> RootBackup::run_copies() {
    Backoff backoff(runtime_.random);
    while (true) {
        while (roots_.get_root().revision == copied_revision_) co_await roots_.get_committed().wait();
        if (awaited_revision_ <= copied_revision_) co_await awaited_.wait_for(delay_);
        const uint64_t revision = roots_.get_root().revision;
        const std::string key = format_root_key(roots_.get_root());
        if (!(co_await runtime_.object_store.put_object(key, encode_backup(roots_.get_root()))).ok()) {
            co_await backoff.wait();
            continue;
        }
        backoff.reset();
        copied_revision_ = revision;
        copied_key_ = key;
        copied_.notify_all();
    }
}

// Listing also finds the copies of earlier owners, and those whose PUT was applied without a reply.
Task<> RootBackup::run_deletions() {
    constexpr Duration kDeletionInterval = 1s;
    uint64_t cleaned_revision = 0;
    while (true) {
        while (copied_revision_ == cleaned_revision) co_await copied_.wait();
        co_await sleep_for(kDeletionInterval);
        const uint64_t revision = copied_revision_;
        const std::string newest_key = copied_key_;
        const auto objects =
            co_await list_all_objects(runtime_.object_store, get_shard_roots_prefix(roots_.get_root()));
        if (!objects.ok()) continue;
        std::vector<Future<Status>> deletions;
        for (const FileEntry& object : *objects) {
            if (object.name < newest_key) deletions.push_back(runtime_.object_store.delete_object(object.name));
        }
        if (std::ranges::all_of(co_await await_all(std::move(deletions)), &Status::ok)) cleaned_revision = revision;
    }
}

Task<Result<std::map<ShardId, Root>>> read_root_backups(ObjectStore& object_store, ArrayId array_id) {
    const auto objects = co_await list_all_objects(object_store, get_roots_prefix(array_id));
    CO_RETURN_IF_ERROR(objects.status());
    std::map<std::string, std::string> newest_keys;  // By shard prefix.
    for (const FileEntry& object : *objects) newest_keys[object.name.substr(0, object.name.rfind('/'))] = object.name;

    std::vector<Future<Result<Buffer>>> reads;
    reads.reserve(newest_keys.size());
    for (const auto& [prefix, key] : newest_keys) reads.push_back(object_store.get_object(key, std::nullopt));
    std::map<ShardId, Root> roots;
    auto read = reads.begin();
    for (const auto& [prefix, key] : newest_keys) {
        const Result<Buffer> bytes = co_await *read++;
        CO_RETURN_IF_ERROR(bytes.status());
        Result<Root> root = decode_backup(key, *bytes);
        CO_RETURN_IF_ERROR(root.status());
        roots[root->shard] = *root;
    }
    co_return roots;
}

Task<Result<std::vector<ArrayId>>> list_arrays(ObjectStore& object_store) {
    std::vector<ArrayId> array_ids;
    std::string start_after;
    while (true) {
        const Result<ObjectListing> page = co_await object_store.list_objects("", start_after);
        CO_RETURN_IF_ERROR(page.status());
        if (page->objects.empty()) co_return array_ids;
        for (const FileEntry& object : page->objects) {
            ArrayId array_id = 0;
            std::from_chars(object.name.data(), object.name.data() + object.name.size(), array_id, 16);
            start_after = object.name;
            if (!object.name.starts_with(get_array_prefix(array_id))) continue;
            array_ids.push_back(array_id);
            start_after = get_key_after_prefix(get_array_prefix(array_id));
            break;
        }
    }
}

}  // namespace vdarray
