#pragma once

#include <absl/container/btree_map.h>

#include <mutex>

#include "io/file_descriptor.h"
#include "io/object_store.h"
#include "local/mapped_files.h"

namespace vdarray {

// The objects of the stand-in: one file each, named by its percent-encoded key with '+' for '/'. A body goes to a
// temporary file, which is renamed when complete, so a killed process leaves no partial object. Nothing is synced.
// Thread-safe.
class ObjectDirectory {
public:
    static Result<std::unique_ptr<ObjectDirectory>> open(const std::string& directory,
                                                         FilePreallocation preallocation = {});
    static bool is_valid_key(std::string_view key);

    // Returns the destination of a body. Releasing it before the commit discards the upload.
    Result<Buffer> start_upload(uint64_t size);
    Status commit_upload(const std::string& key, const Buffer& body);
    // The result stays valid after the object is deleted or replaced.
    Result<Buffer> get_object(const std::string& key);
    Status delete_object(const std::string& key);
    ObjectListing list_objects(const std::string& prefix, const std::string& start_after, size_t max_count);

    // Must be called every SpareFiles::kIdleTimeout.
    void release_idle_space() { files_.release_idle_space(); }

private:
    explicit ObjectDirectory(const std::string& directory);

    Result<SpareFiles::File> write_temporary_file(const Buffer& body);

    const bool is_memory_backed_;
    FileDescriptor lock_file_;
    MappedFiles files_;
    std::mutex mutex_;
    absl::btree_map<std::string, uint64_t> sizes_;  // By key.
};

}  // namespace vdarray
