#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <mutex>
#include <vector>

#include "local/spare_files.h"

namespace vdarray {

// The files of one directory, kept mapped while they exist and while they await reuse. Receiving into a file then costs
// one copy and no page fault, and sending from it costs no copy. A file is reused only when no Buffer refers to its
// mapping, so a mapping's bytes never change. Thread-safe.
class MappedFiles {
public:
    MappedFiles(std::string directory, uint64_t spare_capacity);

    // See SpareFiles::initialize.
    Status initialize(FilePreallocation preallocation);
    SpareFiles& get_spares() { return spares_; }

    // Returns the mapping of a temporary file. The file is discarded if the result is released before commit_file.
    Result<Buffer> allocate_file(uint64_t size);
    // Renames the file of `contents`. Gives kInvalidArgument if `contents` is not a result of allocate_file.
    Status commit_file(const std::string& name, const Buffer& contents);
    // Renames a file that the caller took from get_spares() and wrote.
    Status install_file(const std::string& name, SpareFiles::File file);
    // Returns the current file, also if another process has replaced it.
    Result<Buffer> map_file(const std::string& name);
    // Succeeds if the file is missing.
    Status remove_file(const std::string& name);
    // Must be called every SpareFiles::kIdleTimeout while it returns true.
    bool release_idle_space();

private:
    struct Mapping {
        Buffer bytes;
        ino_t inode = 0;
    };

    std::string get_path(const std::string& name) const { return directory_ + '/' + name; }
    void discard_abandoned_files();
    Buffer find_mapping(const std::string& name, ino_t inode);
    Result<Buffer> add_mapping(const std::string& name);
    // Returns the previous mapping, so that the caller unmaps it outside the locks. An empty `mapping` only removes.
    // Requires `directory_mutex_`.
    Mapping exchange_mapping(const std::string& name, Mapping mapping);

    const std::string directory_;
    SpareFiles spares_;

    std::mutex allocation_mutex_;
    std::vector<SpareFiles::File> allocated_files_;

    // Held across system calls, so that a file is not mapped while it is being retired.
    std::mutex directory_mutex_;
    bool has_untracked_mappings_ = false;
    // Files of an earlier process. Its sockets outlive it, and may still be sending their pages.
    absl::flat_hash_set<std::string> inherited_names_;
    // Never held across a system call, because a polling thread takes it.
    std::mutex mapping_mutex_;
    absl::flat_hash_map<std::string, Mapping> mappings_;
};

}  // namespace vdarray
