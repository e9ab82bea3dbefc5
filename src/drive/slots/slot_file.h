#pragma once

#include <mutex>

#include "drive/slots/slot_allocator.h"
#include "drive/slots/slot_table.h"
#include "io/semaphore.h"

namespace vdarray {

// Lets the caller's executor run while another thread holds `mutex`, which may have lost its CPU.
Task<std::unique_lock<std::mutex>> lock_without_blocking(std::mutex& mutex);

// An open slot file. Only read_strip may be called from another thread than that of its reactor. Its tasks must not be
// cancelled unless it is destroyed too.
class SlotFile {
public:
    // If the file is missing, takes the blank slot file of its directory, or else creates both. Never returns
    // space below `retained_size` to the file system.
    static Task<Result<std::shared_ptr<SlotFile>>> open(Reactor& reactor, std::string path, uint64_t retained_size);

    // See LocalDisk for these four. `reactor` is the caller's.
    Task<Result<Buffer>> read_strip(Reactor& reactor, StripKey key, std::span<const ByteRange> ranges,
                                    Semaphore& submission_limit);
    Task<Status> write_strip(StripKey key, Buffer strip);
    Task<Status> remove_strip(StripKey key);
    Task<std::vector<StripEntry>> list_strips();

    const std::vector<StripKey>& get_recent_strips() const { return table_.get_recent_strips(); }
    bool has_strip(const StripKey& key) const { return !table_.find_slots(key).empty(); }
    // Makes the completed writes durable.
    Task<Status> sync_writes();
    // Rewrites the table blocks that differ from the table in memory.
    Task<> repair_table();
    Task<> release_idle_space() { return allocator_->release_idle_space(); }
    // See LocalDisk.
    Task<Status> erase_free_space();
    // True if the file was removed, replaced or truncated by another process.
    Task<bool> is_stale();

private:
    struct Handle {
        std::shared_ptr<FileDescriptor> descriptor;
        uint64_t inode = 0;
        uint64_t size = 0;  // A lower bound, and a multiple of kBlockSize.
        bool is_direct = false;
    };
    struct TableBlock {
        uint64_t change_count = 0;
        uint64_t written_change_count = 0;
        bool is_writing = false;
    };

    SlotFile(Reactor& reactor, std::string path, const Handle& handle);

    static Result<Handle> open_handle(const std::string& path);
    Task<Status> load_table(uint64_t retained_size);
    Task<Result<Buffer>> read_region_table(size_t region_index);
    Task<SlotTable::Slots> find_slots(StripKey key);
    Task<Status> write_data(Buffer strip, std::span<const Extent> extents);
    Task<Status> write_entries(const SlotTable::Indexes& indexes);
    Task<Status> write_table_block(size_t block_index);
    Task<Status> free_slots(SlotTable::Indexes indexes);
    auto change_table(auto change) {
        const std::scoped_lock lock(table_mutex_);
        return change();
    }

    Reactor& reactor_;
    const std::string path_;
    Handle handle_;
    const AsyncFile file_;
    std::mutex table_mutex_;  // Held to change `table_`, and to read it from another thread.
    SlotTable table_;
    std::deque<TableBlock> table_blocks_;
    Condition table_block_written_;
    std::optional<SlotAllocator> allocator_;
};

}  // namespace vdarray
