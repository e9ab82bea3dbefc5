#include "drive/slots/strip_file_import.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "drive/slots/read_plan.h"
#include "format/strip.h"
#include "io/blocking_call.h"
#include "rpc/channel.h"

namespace vdarray {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kBatchSize = 64 * kMiB;
constexpr size_t kMaxBatchFileCount = 64;

struct DirectoryContents {
    std::vector<StripEntry> own_strips;
    std::vector<StripEntry> foreign_files;
};

Result<DirectoryContents> read_directory(const std::string& directory, const StripKey& owner) {
    DirectoryContents contents;
    std::error_code error;
    for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
        const std::string name = entry->path().filename();
        const uint64_t size = entry->file_size(error);
        if (error) continue;  // It is not a regular file, or was removed.
        if (name.starts_with(kTemporaryStripFilePrefix)) fs::remove(entry->path(), error);
        const std::optional<StripKey> strip_key = parse_file_name(name);
        const std::optional<StripKey> key = strip_key ? strip_key : parse_slot_file_name(name);
        if (key && (key->array_id != owner.array_id || key->drive != owner.drive)) {
            contents.foreign_files.push_back({*key});
        } else if (strip_key && size <= Channel::kMaxAttachmentSize) {
            contents.own_strips.push_back({*key, static_cast<uint32_t>(size)});
        }
    }
    if (!error || error == std::errc::no_such_file_or_directory) return contents;
    return make_system_error(error.value(), "cannot list {}", directory);
}

}  // namespace

Task<Result<std::vector<StripEntry>>> StripFileImport::scan_directory(StripKey owner) {
    const Result<DirectoryContents> contents = co_await wait_for_blocking_call(
        start_blocking_call([directory = directory_, owner] { return read_directory(directory, owner); }));
    CO_RETURN_IF_ERROR(contents.status());
    for (const auto& [key, size] : contents->own_strips) file_sizes_[key] = size;
    if (!file_sizes_.empty() && !has_files_.exchange(true)) {
        spdlog::info("moving {} strip files into the slot file", file_sizes_.size());
    }
    co_return contents->foreign_files;
}

Task<Status> StripFileImport::import_batch(SlotFile& slot_file) {
    if (file_sizes_.upper_bound(cursor_) == file_sizes_.end()) cursor_ = {};
    std::vector<StripKey> keys;
    std::vector<Task<Status>> copies;
    uint64_t size = 0;
    for (auto file = file_sizes_.upper_bound(cursor_);
         file != file_sizes_.end() && size < kBatchSize && keys.size() < kMaxBatchFileCount; ++file) {
        cursor_ = file->first;
        if (!busy_keys_.insert(cursor_).second) continue;
        keys.push_back(cursor_);
        copies.push_back(copy_file(slot_file, {cursor_, file->second}));
        size += file->second;
    }
    const std::vector<Status> results = co_await await_all(std::move(copies));
    const Status sync_status = co_await slot_file.sync_writes();
    Status error;
    bool has_progress = false;
    for (size_t index = 0; index < keys.size(); ++index) {
        Status status = sync_status.ok() ? results[index] : sync_status;
        if (status.ok()) status = co_await remove_file(keys[index]);
        has_progress |= status.ok();
        error.Update(status);
        busy_keys_.erase(keys[index]);
    }
    key_released_.notify_all();
    if (keys.empty()) error = absl::UnavailableError("the remaining strips are being written or removed");
    co_return has_progress ? Status() : error;
}

Task<Status> StripFileImport::copy_file(SlotFile& slot_file, StripEntry strip) {
    if (strip.size == 0) co_return Status();
    Semaphore submission_limit(1);
    const Result<Buffer> bytes =
        co_await read_file(reactor_, strip.key, std::array{ByteRange{0, strip.size}}, submission_limit);
    if (absl::IsNotFound(bytes.status())) co_return Status();
    CO_RETURN_IF_ERROR(bytes.status());
    // A crash can bring back a damaged file after its strip was repaired. Without another copy, its valid blocks count.
    if (slot_file.has_strip(strip.key) && !is_valid_strip(*bytes, strip.key)) co_return Status();
    co_return co_await slot_file.write_strip(strip.key, *bytes);
}

Task<Status> StripFileImport::supersede_file(StripKey key, SlotFile& slot_file, Task<Status> change) {
    while (!busy_keys_.insert(key).second) co_await key_released_.wait();
    Status status = co_await std::move(change);
    if (file_sizes_.contains(key)) {
        if (status.ok() && slot_file.has_strip(key)) status = co_await slot_file.sync_writes();
        if (status.ok()) status = co_await remove_file(key);
    }
    busy_keys_.erase(key);
    key_released_.notify_all();
    co_return status;
}

Task<Status> StripFileImport::remove_file(StripKey key) {
    const Status status = co_await unlink_file(reactor_, get_path(key));
    if (!absl::IsNotFound(status)) CO_RETURN_IF_ERROR(status);
    file_sizes_.erase(key);
    if (file_sizes_.empty() && has_files_.exchange(false)) spdlog::info("all strip files are in the slot file");
    co_return Status();
}

void StripFileImport::append_strips(std::vector<StripEntry>& strips) const {
    for (const auto& [key, size] : file_sizes_) strips.push_back({key, size});
}

Task<Result<Buffer>> StripFileImport::read_file(Reactor& reactor, StripKey key, std::span<const ByteRange> ranges,
                                                Semaphore& submission_limit) const {
    Result<AsyncFile> file = co_await AsyncFile::open_for_reading(reactor, get_path(key));
    CO_RETURN_IF_ERROR(file.status());
    const std::array whole_file{SlotEntry{.strip_size = UINT32_MAX, .slot_size = UINT32_MAX}};
    Result<Buffer> bytes = co_await read_slot_ranges(*file, /*is_direct=*/false, whole_file, ranges, submission_limit);
    std::move(*file).close_in_background();
    co_return bytes;
}

}  // namespace vdarray
