#include "local/spare_files.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <utility>

#include "io/parallel_allocation.h"

namespace vdarray {

Status SpareFiles::initialize(FilePreallocation preallocation,
                              const std::function<Status(File&, uint64_t size)>& allocate) {
    const uint64_t file_size = preallocation.file_size;
    uint64_t missing_size = preallocation.total_size;
    capacity_ = std::max(capacity_, missing_size);
    is_preallocated_ = missing_size > 0;
    std::vector<File> files;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end; entry.increment(error)) {
        const std::string name = entry->path().filename();
        if (!entry->is_regular_file(error)) continue;
        if (!name.starts_with(kTemporaryPrefix)) {
            missing_size -= std::min<uint64_t>(missing_size, entry->file_size(error));
            continue;
        }
        files.push_back({entry->path()});
        next_number_ = std::max<uint64_t>(next_number_, std::strtoull(&name[kTemporaryPrefix.size()], nullptr, 10) + 1);
    }
    const size_t count = missing_size == 0 ? 0 : std::min<uint64_t>(missing_size / file_size, kMaxCount);
    for (; files.size() > count; files.pop_back()) ::unlink(files.back().path.c_str());
    while (files.size() < count) files.push_back({make_temporary_path()});
    RETURN_IF_ERROR(
        allocate_in_parallel(files.size(), [&](size_t index) { return allocate(files[index], file_size); }));
    for (File& file : files) {
        file.size = file_size;
        total_size_ += file_size;
        spares_.emplace(file_size, std::move(file));
    }
    return {};
}

int SpareFiles::retire_file(const std::string& path, Buffer mapping, ino_t inode) {
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0) return errno;
    const uint64_t size = status.st_size;
    if (status.st_ino != inode || mapping.size() < size) mapping = {};
    if (const std::scoped_lock lock(mutex_);
        size >= kMinSize && total_size_ + size <= capacity_ && spares_.size() < kMaxCount) {
        std::string spare_path = make_temporary_path();
        if (::rename(path.c_str(), spare_path.c_str()) != 0) return errno;
        spares_.emplace(size, File{std::move(spare_path), size, std::move(mapping), inode});
        total_size_ += size;
        return 0;
    }
    return ::unlink(path.c_str()) == 0 ? 0 : errno;
}

SpareFiles::File SpareFiles::take_file(uint64_t size) {
    const std::scoped_lock lock(mutex_);
    if (size < kMinSize || spares_.empty()) return {make_temporary_path()};
    is_in_demand_ = true;
    // A file with the same number of pages is resized without a page fault or a TLB shootdown.
    const auto sufficient = spares_.lower_bound(round_up(size, kBlockSize) - kBlockSize + 1);
    File spare = std::move(spares_.extract(sufficient != spares_.end() ? sufficient : std::prev(sufficient)).mapped());
    total_size_ -= spare.size;
    return spare;
}

bool SpareFiles::release_if_idle() {
    if (is_preallocated_) return false;
    if (const std::scoped_lock lock(mutex_); std::exchange(is_in_demand_, false)) return !spares_.empty();
    release_all();
    return false;
}

void SpareFiles::release_all() {
    std::multimap<uint64_t, File> spares;
    {
        const std::scoped_lock lock(mutex_);
        spares.swap(spares_);
        total_size_ = 0;
    }
    for (const auto& [size, spare] : spares) ::unlink(spare.path.c_str());
}

std::string SpareFiles::make_temporary_path() {
    return fmt::format("{}/{}{}", directory_, kTemporaryPrefix, next_number_++);
}

}  // namespace vdarray
