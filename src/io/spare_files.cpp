#include "io/spare_files.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <utility>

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
