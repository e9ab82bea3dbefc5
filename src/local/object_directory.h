#pragma once

#include <absl/container/btree_map.h>

#include <mutex>

#include "io/object_store.h"
#include "local/object_arena.h"

namespace vdarray {

// The objects of the stand-in: one file each, named by its percent-encoded key with '+' for '/'. A body goes to a
// temporary file, which is renamed when complete, so a killed process leaves no partial object. Nothing is synced.
// A preallocated directory on tmpfs stores new objects in an ObjectArena instead. Thread-safe.
class ObjectDirectory {
public:
    // Destroying it before the commit discards the upload. It must not outlive the directory.
    struct Upload {
        Buffer body;
        std::shared_ptr<ObjectArena::Allocation> allocation;  // Null if `body` is on the heap.
    };
    struct Part {
        Buffer bytes;
        uint64_t object_size = 0;
    };

    static Result<std::unique_ptr<ObjectDirectory>> open(const std::string& directory, uint64_t preallocated_size = 0);
    static bool is_valid_key(std::string_view key);

    Result<Upload> start_upload(uint64_t size);
    Status commit_upload(const std::string& key, const Upload& upload);
    // Returns a copy of those bytes from `first_offset` to `last_offset` inclusive that the object has.
    Result<Part> read_object(const std::string& key, uint64_t first_offset = 0, uint64_t last_offset = UINT64_MAX);
    Status delete_object(const std::string& key);
    ObjectListing list_objects(const std::string& prefix, const std::string& start_after, size_t max_count);

private:
    struct StoredObject {
        uint64_t size = 0;
        std::shared_ptr<ObjectArena::Allocation> allocation;  // Null if the object is a file.
    };

    explicit ObjectDirectory(std::string directory) : directory_(std::move(directory)) {}

    std::string get_path(std::string_view key) const;
    Status scan_files();
    Status open_arena(uint64_t preallocated_size);
    Status commit_file(const std::string& key, const Buffer& body);
    // These two require `mutex_`.
    Status remove_version(const std::string& key, const StoredObject& object) const;
    Status replace_object(const std::string& key, StoredObject object);

    const std::string directory_;
    FileDescriptor lock_file_;
    std::unique_ptr<ObjectArena> arena_;  // May be null.
    std::atomic<uint64_t> next_temporary_number_ = 0;
    std::mutex mutex_;
    absl::btree_map<std::string, StoredObject> objects_;  // By key.
};

}  // namespace vdarray
