#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "common/buffer.h"
#include "common/status.h"

namespace vdarray {

struct FilePreallocation {
    uint64_t total_size = 0;
    uint64_t file_size = 0;
};

// The removed files of a directory that await reuse. Overwriting a file avoids freeing and allocating its pages, which
// on tmpfs costs several times the copy. Spare and temporary files have names that start with a dot. Thread-safe.
class SpareFiles {
public:
    struct File {
        std::string path;
        uint64_t size = 0;
        Buffer mapping;   // Optional. Reusing it also avoids the page faults of a new one.
        ino_t inode = 0;  // Of `mapping`.
    };

    static constexpr std::string_view kTemporaryPrefix = ".temporary-";
    static constexpr uint64_t kMinSize = 128 * kKiB;  // Smaller files are not reused.
    static constexpr size_t kMaxCount = 40'000;
    static constexpr Duration kIdleTimeout = 5s;  // The interval between calls of release_if_idle.

    SpareFiles(std::string directory, uint64_t capacity) : directory_(std::move(directory)), capacity_(capacity) {}

    // Creates spares with `allocate` until the directory holds `preallocation.total_size` bytes; those are kept even
    // when idle. The temporary files of an earlier process are reused for that, or removed. Call it before the other
    // methods.
    Status initialize(FilePreallocation preallocation, const std::function<Status(File&, uint64_t size)>& allocate);
    // Makes the file at `path` a spare, or deletes it if the spares would exceed `capacity` bytes or kMaxCount.
    // `mapping` is kept with it if the file is still `inode`. Returns an errno.
    int retire_file(const std::string& path, Buffer mapping = {}, ino_t inode = 0);
    // Returns a spare file of about `size` bytes, or else an unused temporary path. The caller owns the file.
    File take_file(uint64_t size);
    // Deletes the spares if none was taken since the previous call. Returns true if spares remain.
    bool release_if_idle();
    void release_all();
    size_t get_count() {
        const std::scoped_lock lock(mutex_);
        return spares_.size();
    }

private:
    std::string make_temporary_path();

    const std::string directory_;
    uint64_t capacity_;
    bool is_preallocated_ = false;
    std::mutex mutex_;
    std::multimap<uint64_t, File> spares_;  // By size.
    uint64_t total_size_ = 0;
    uint64_t next_number_ = 0;
    bool is_in_demand_ = false;
};

}  // namespace vdarray
