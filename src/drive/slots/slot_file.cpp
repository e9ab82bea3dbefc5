#include "drive/slots/slot_file.h"

#include <fcntl.h>

#include "common/files.h"
#include "drive/slots/read_plan.h"
#include "io/blocking_call.h"

namespace vdarray {
namespace {

constexpr Duration kLockRetryDelay = 5us;
constexpr size_t kConcurrentTableReadCount = 16;
constexpr size_t kStripsPerListingStep = 1024;

}  // namespace

Task<std::unique_lock<std::mutex>> lock_without_blocking(std::mutex& mutex) {
    std::unique_lock lock(mutex, std::defer_lock);
    while (!lock.try_lock()) co_await sleep_for(kLockRetryDelay);
    co_return lock;
}

SlotFile::SlotFile(Reactor& reactor, std::string path, const Handle& handle)
    : reactor_(reactor),
      path_(std::move(path)),
      handle_(handle),
      file_(reactor, handle.descriptor, !handle.is_direct) {}

Task<Result<std::shared_ptr<SlotFile>>> SlotFile::open(Reactor& reactor, std::string path, uint64_t retained_size) {
    const Result<Handle> handle =
        co_await wait_for_blocking_call(start_blocking_call([path] { return open_handle(path); }));
    CO_RETURN_IF_ERROR(handle.status());
    const std::shared_ptr<SlotFile> file(new SlotFile(reactor, std::move(path), *handle));
    CO_RETURN_IF_ERROR(co_await file->load_table(round_up(retained_size, kBlockSize)));
    co_return file;
}

Result<SlotFile::Handle> SlotFile::open_handle(const std::string& path) {
    const std::string directory = std::filesystem::absolute(path).parent_path();
    RETURN_IF_ERROR(create_private_directory(directory));
    const bool is_direct = !is_memory_backed(directory);
    const std::string blank_path = directory + '/' + kBlankSlotFileName;
    ::renameat2(AT_FDCWD, blank_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE);
    // An update of the access time would make a read wait for the file system's journal.
    const int flags = O_RDWR | O_CREAT | O_CLOEXEC | O_NOATIME | (is_direct ? O_DIRECT : 0);
    FileDescriptor descriptor(::open(path.c_str(), flags, 0600));
    struct stat status{};
    if (!descriptor.is_valid() || ::fstat(descriptor.get(), &status) != 0) {
        return make_system_error(errno, "cannot open {}{}", path, is_direct ? " with O_DIRECT" : "");
    }
    const uint64_t size = status.st_size;
    // sync_writes does not cover the file's name.
    const FileDescriptor parent(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
    if (::fsync(parent.get()) != 0) return make_system_error(errno, "cannot sync {}", directory);
    return Handle{std::make_shared<FileDescriptor>(std::move(descriptor)), status.st_ino, size - size % kBlockSize,
                  is_direct};
}

Task<Status> SlotFile::load_table(uint64_t retained_size) {
    const size_t region_count = round_up(handle_.size, kSlotRegionSize) / kSlotRegionSize;
    ExtentSet free_space;
    TaskScope scope(reactor_);
    std::deque<Future<Result<Buffer>>> reads;
    for (size_t index = 0; index < region_count; ++index, reads.pop_front()) {
        while (reads.size() < std::min(kConcurrentTableReadCount, region_count - index)) {
            reads.push_back(start_task(scope, read_region_table(index + reads.size())));
        }
        // To go on without a part of the table would overwrite its strips, although the error can be transient.
        const Result<Buffer> blocks = co_await reads.front();
        CO_RETURN_IF_ERROR(blocks.status());
        CO_RETURN_IF_ERROR(table_.load_blocks(index * kTableBlocksPerRegion, *blocks));
        const Extent area = get_data_area(index);
        free_space.add_extent({area.offset, std::clamp(handle_.size, area.offset, area.get_end()) - area.offset});
    }
    table_.recover_strips(free_space);
    allocator_.emplace(file_, handle_.size, std::move(free_space), retained_size);
    co_return Status();
}

Task<Result<Buffer>> SlotFile::read_region_table(size_t region_index) {
    const uint64_t offset = region_index * kSlotRegionSize;
    Buffer blocks = Buffer::allocate(std::clamp(handle_.size, offset, offset + kRegionTableSize) - offset);
    CO_RETURN_IF_ERROR(co_await file_.read(offset, blocks));
    co_return blocks;
}

Task<SlotTable::Slots> SlotFile::find_slots(StripKey key) {
    const std::unique_lock lock = co_await lock_without_blocking(table_mutex_);
    co_return table_.find_slots(key);
}

// Slots are reused only after their strip is unpublished, so the bytes are the strip's if it is published afterwards.
Task<Result<Buffer>> SlotFile::read_strip(Reactor& reactor, StripKey key, std::span<const ByteRange> ranges,
                                          Semaphore& submission_limit) {
    const AsyncFile file(reactor, handle_.descriptor, !handle_.is_direct);
    SlotTable::Slots slots = co_await find_slots(key);
    while (!slots.empty()) {
        Result<Buffer> bytes = co_await read_slot_ranges(file, handle_.is_direct, slots, ranges, submission_limit);
        const uint64_t sequence = slots.front().sequence;
        slots = co_await find_slots(key);
        if (!slots.empty() && slots.front().sequence == sequence) co_return bytes;
    }
    co_return make_error(StatusCode::kNotFound, "strip {} is not on the local disk", format_object_key(key));
}

// The data precedes the entries, and the new copy precedes the removal of an old one, so that a process that is killed
// at any point leaves a whole copy.
Task<Status> SlotFile::write_strip(StripKey key, Buffer strip) {
    ASSERT_INVARIANT(!strip.empty(), "strip {} is empty", format_object_key(key));
    const Result<std::vector<Extent>> extents =
        co_await allocator_->allocate_extents(round_up(strip.size(), kBlockSize));
    CO_RETURN_IF_ERROR(extents.status());
    if (const Status status = co_await write_data(strip, *extents); !status.ok()) {
        allocator_->free_extents(*extents);
        co_return status;
    }
    const SlotTable::Indexes indexes =
        change_table([&] { return table_.add_entries({key, static_cast<uint32_t>(strip.size())}, *extents); });
    const Status status = co_await write_entries(indexes);
    SlotTable::Indexes obsolete_indexes = indexes;
    if (status.ok()) {
        allocator_->record_write();
        const std::scoped_lock lock(table_mutex_);
        obsolete_indexes = table_.unpublish_strip(key);
        table_.publish_entries(indexes);
    }
    std::ignore = co_await free_slots(std::move(obsolete_indexes));
    co_return status;
}

Task<Status> SlotFile::remove_strip(StripKey key) {
    co_return co_await free_slots(change_table([&] { return table_.unpublish_strip(key); }));
}

Task<Status> SlotFile::erase_free_space() {
    CO_RETURN_IF_ERROR(co_await allocator_->release_all_space());
    co_return co_await sync_writes();
}

// If the entries cannot be cleared, repair_table does that later, and recovery prefers a newer strip in the same slot.
Task<Status> SlotFile::free_slots(SlotTable::Indexes indexes) {
    const std::vector<Extent> extents = change_table([&] { return table_.free_entries(indexes); });
    const Status status = co_await write_entries(indexes);
    allocator_->free_extents(extents);
    co_return status;
}

Task<Status> SlotFile::write_data(Buffer strip, std::span<const Extent> extents) {
    CO_RETURN_IF_ERROR(allocator_->check_file_size());
    if (reinterpret_cast<uintptr_t>(strip.data()) % kBlockSize != 0) strip = Buffer::copy_from(strip);
    std::vector<Future<Status>> writes;
    for (const Extent& extent : extents) {
        const size_t size = std::min(extent.size, strip.size() - strip.size() % kBlockSize);
        writes.push_back(file_.write(extent.offset, strip.get_slice(0, size), AsyncFile::WriteMode::kUnsynced));
        strip = strip.get_slice(size, strip.size() - size);
    }
    if (!strip.empty()) {
        const Buffer block = Buffer::allocate_zeroed(kBlockSize);
        std::ranges::copy(strip, block.data());
        writes.push_back(file_.write(extents.back().get_end() - kBlockSize, block, AsyncFile::WriteMode::kUnsynced));
    }
    // The extents must not be freed while a write is in flight.
    Status status;
    for (Future<Status>& write : writes) status.Update(co_await write);
    CO_RETURN_IF_ERROR(status);
    for (const Extent& extent : extents) handle_.size = std::max(handle_.size, extent.get_end());
    co_return Status();
}

Task<Status> SlotFile::write_entries(const SlotTable::Indexes& indexes) {
    Status status;
    std::optional<size_t> previous_block_index;
    for (const uint32_t index : indexes) {
        const size_t block_index = index / kSlotEntriesPerBlock;
        if (std::exchange(previous_block_index, block_index) == block_index) continue;
        status.Update(co_await write_table_block(block_index));
    }
    co_return status;
}

// A block has one write in flight, so that writes cannot be reordered. The next one covers all changes since.
Task<Status> SlotFile::write_table_block(size_t block_index) {
    table_blocks_.resize(table_.get_block_count());
    TableBlock& block = table_blocks_[block_index];
    const uint64_t required_count = ++block.change_count;
    while (block.is_writing && block.written_change_count < required_count) co_await table_block_written_.wait();
    if (block.written_change_count >= required_count) co_return Status();

    CO_RETURN_IF_ERROR(allocator_->check_file_size());
    const uint64_t change_count = block.change_count;
    const uint64_t offset = get_table_block_offset(block_index);
    block.is_writing = true;
    const Status status =
        co_await file_.write(offset, table_.encode_block(block_index), AsyncFile::WriteMode::kUnsynced);
    block.is_writing = false;
    table_block_written_.notify_all();
    CO_RETURN_IF_ERROR(status);
    block.written_change_count = change_count;
    handle_.size = std::max(handle_.size, offset + kBlockSize);
    co_return Status();
}

Task<std::vector<StripEntry>> SlotFile::list_strips() {
    std::vector<StripEntry> strips;
    while (table_.append_strips(strips, kStripsPerListingStep)) co_await sleep_for(0ns);
    co_return strips;
}

Task<Status> SlotFile::sync_writes() { co_return co_await file_.sync_data(); }

Task<> SlotFile::repair_table() {
    Buffer blocks;
    for (size_t index = 0; index < table_.get_block_count(); ++index) {
        const size_t offset = index % kTableBlocksPerRegion * kBlockSize;
        if (offset == 0) {
            co_await sleep_for(0ns);
            blocks = (co_await read_region_table(index / kTableBlocksPerRegion)).value_or(Buffer());
        }
        const Buffer expected = table_.encode_block(index);
        if (offset < blocks.size() && std::memcmp(blocks.data() + offset, expected.data(), kBlockSize) == 0) continue;
        if (!(co_await write_table_block(index)).ok()) co_return;
    }
}

Task<bool> SlotFile::is_stale() {
    if (!allocator_->check_file_size().ok()) co_return true;
    const uint64_t expected_size = handle_.size;
    const Result<struct statx> status = co_await get_file_status(reactor_, path_);
    if (!status.ok()) co_return absl::IsNotFound(status.status());
    co_return status->stx_ino != handle_.inode || status->stx_size < expected_size;
}

}  // namespace vdarray
