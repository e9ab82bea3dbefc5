// Format version 1 kept each strip in a file of its own.
#pragma once

#include "drive/slots/slot_file.h"

namespace vdarray {

constexpr std::string_view kTemporaryStripFilePrefix = ".temporary-";

// Moves strip files into the slot file while the drive serves. A file is removed once its copy is durable, and is read
// in place until then.
class StripFileImport {
public:
    StripFileImport(Reactor& reactor, std::string directory) : reactor_(reactor), directory_(std::move(directory)) {}

    // Queues the strip files of the array and drive of `owner`, and removes temporary files. Returns an entry for each
    // strip file or slot file of another array or drive.
    Task<Result<std::vector<StripEntry>>> scan_directory(StripKey owner);
    // Moves a bounded number of the queued files. Fails only if it moves none.
    Task<Status> import_batch(SlotFile& slot_file);
    // Runs `change`, which replaces or removes the strip in the slot file, and then removes the strip's file.
    Task<Status> supersede_file(StripKey key, SlotFile& slot_file, Task<Status> change);
    void append_strips(std::vector<StripEntry>& strips) const;

    // Any thread may call these two.
    bool has_files() const { return has_files_; }
    Task<Result<Buffer>> read_file(Reactor& reactor, StripKey key, std::span<const ByteRange> ranges,
                                   Semaphore& submission_limit) const;

private:
    std::string get_path(const StripKey& key) const { return directory_ + '/' + format_file_name(key); }
    Task<Status> copy_file(SlotFile& slot_file, StripEntry strip);
    Task<Status> remove_file(StripKey key);

    Reactor& reactor_;
    const std::string directory_;
    absl::btree_map<StripKey, uint32_t> file_sizes_;
    std::atomic<bool> has_files_ = false;
    StripKey cursor_;  // A file that cannot be imported does not delay the others.
    absl::btree_set<StripKey> busy_keys_;
    Condition key_released_;
};

}  // namespace vdarray
