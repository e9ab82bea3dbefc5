#pragma once

#include <map>
#include <mutex>
#include <string>

#include "common/buffer.h"

namespace vdarray {

// The removed files of a directory that await reuse. Overwriting a file avoids freeing and allocating its pages, which
// on tmpfs costs several times the copy. Spare and temporary files have names that start with a dot. Thread-safe.
class SpareFiles {
public:
    struct File {
        std::string path;
        uint64_t size = 0;
        Buffer mapping;  // Optional. Reusing it also avoids the page faults of a new one.
    };

    static constexpr size_t kMaxCount = 16'000;
    static constexpr Duration kIdleTimeout = 5s;  // The interval between calls of release_if_idle.

    SpareFiles(std::string directory, uint64_t capacity) : directory_(std::move(directory)), capacity_(capacity) {}

    // Removes the temporary files of an earlier process.
    void remove_leftovers() const;
    // Makes the file at `path` a spare, or deletes it if the spares would exceed `capacity` bytes or kMaxCount. Returns
    // an errno.
    int retire_file(const std::string& path, Buffer mapping = {});
    // Returns a spare file of about `size` bytes, or else an unused temporary path. The caller owns the file.
    File take_file(uint64_t size);
    // Deletes the spares if none was taken since the previous call. Returns true if spares remain.
    bool release_if_idle();
    void release_all();

private:
    std::string make_temporary_path();

    const std::string directory_;
    const uint64_t capacity_;
    std::mutex mutex_;
    std::multimap<uint64_t, File> spares_;  // By size.
    uint64_t total_size_ = 0;
    uint64_t next_number_ = 0;
    bool is_in_demand_ = false;
};

}  // namespace vdarray
