#pragma once

#include <absl/container/btree_map.h>

#include <mutex>

#include "io/file_descriptor.h"
#include "io/object_store.h"
#include "io/spare_files.h"

namespace vdarray {

// The objects of the stand-in: one file each, named by its key with '+' for '/'. A body is received into a mapping of
// a temporary file, which is renamed when complete, so a killed process leaves no partial object. Nothing is synced.
// Files stay mapped and are reused after deletion, so a PUT costs one copy and no page fault. Thread-safe.
class ObjectDirectory {
public:
    // An object that is being received. Destroying it before the commit discards it.
    class Upload {
    public:
        Upload(SpareFiles::File file, uint64_t size) : file_(std::move(file)), size_(size) {}
        Upload(const Upload&) = delete;
        ~Upload();

        Buffer get_body() const { return file_.mapping.get_slice(0, size_); }

    private:
        friend class ObjectDirectory;

        SpareFiles::File file_;
        const uint64_t size_;
    };

    static Result<std::unique_ptr<ObjectDirectory>> open(const std::string& directory,
                                                         FilePreallocation preallocation = {});
    static bool is_valid_key(std::string_view key);

    Result<std::unique_ptr<Upload>> start_upload(uint64_t size);
    Status commit_upload(const std::string& key, Upload& upload);
    // The result stays valid after the object is deleted or replaced.
    Result<Buffer> get_object(const std::string& key);
    Status delete_object(const std::string& key);
    ObjectListing list_objects(const std::string& prefix, const std::string& start_after, size_t max_count);

    // Must be called every SpareFiles::kIdleTimeout.
    void release_idle_space() { spares_.release_if_idle(); }

private:
    struct Object {
        uint64_t size = 0;
        Buffer mapping;  // Empty for an object of an earlier process, and beyond the limit on mappings.
    };

    explicit ObjectDirectory(const std::string& directory);

    std::string get_path(const std::string& key) const;

    const std::string directory_;
    FileDescriptor lock_file_;
    SpareFiles spares_;
    std::mutex mutex_;
    absl::btree_map<std::string, Object> objects_;
};

}  // namespace vdarray
