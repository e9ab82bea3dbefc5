#include "io/spare_files.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <utility>

#include "io/heap.h"

namespace vdarray {
namespace {

constexpr std::string_view kTemporaryPrefix = ".temporary-";
constexpr uint64_t kMinSpareSize = 128 * kKiB;

}  // namespace

void SpareFiles::remove_leftovers() const {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end; entry.increment(error)) {
        if (entry->path().filename().native().starts_with(kTemporaryPrefix)) ::unlink(entry->path().c_str());
    }
}

Status SpareFiles::preallocate(FilePreallocation preallocation,
                               const std::function<Status(File&, uint64_t size)>& allocate) {
    auto [total_size, file_size] = preallocation;
    if (total_size == 0) return {};
    capacity_ = std::max(capacity_, total_size);
    is_preallocated_ = true;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end; entry.increment(error)) {
        total_size -= std::min<uint64_t>(total_size, entry->file_size(error));
    }
    std::vector<File> files(std::min<uint64_t>(total_size / file_size, kMaxCount));
    for (File& file : files) file.path = make_temporary_path();
    RETURN_IF_ERROR(
        allocate_in_parallel(files.size(), [&](size_t index) { return allocate(files[index], file_size); }));
    for (File& file : files) {
        file.size = file_size;
        total_size_ += file_size;
        spares_.emplace(file_size, std::move(file));
    }
    return {};
}

int SpareFiles::retire_file(const std::string& path, Buffer mapping) {
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0) return errno;
    const uint64_t size = status.st_size;
    if (const std::scoped_lock lock(mutex_);
        size >= kMinSpareSize && total_size_ + size <= capacity_ && spares_.size() < kMaxCount) {
        std::string spare_path = make_temporary_path();
        if (::rename(path.c_str(), spare_path.c_str()) != 0) return errno;
        spares_.emplace(size, File{std::move(spare_path), size, std::move(mapping)});
        total_size_ += size;
        return 0;
    }
    return ::unlink(path.c_str()) == 0 ? 0 : errno;
}

SpareFiles::File SpareFiles::take_file(uint64_t size) {
    const std::scoped_lock lock(mutex_);
    if (size < kMinSpareSize || spares_.empty()) return {make_temporary_path()};
    is_in_demand_ = true;
    const auto sufficient = spares_.lower_bound(size);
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
