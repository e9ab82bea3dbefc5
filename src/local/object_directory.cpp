#include "local/object_directory.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <climits>

#include "common/files.h"

namespace vdarray {
namespace {

constexpr uint64_t kSpareCapacity = 16 * kGiB;
constexpr uint64_t kMappingUnit = 2 * kMiB;  // Lets a reused file grow without a new mapping.
constexpr size_t kMaxMappedObjectCount = 60'000 - SpareFiles::kMaxCount;  // The default vm.max_map_count is 65,530.

Result<Buffer> map_file(const FileDescriptor& file, uint64_t size) {
    const size_t mapping_size = round_up(size + 1, kMappingUnit);
    void* address = ::mmap(nullptr, mapping_size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (address == MAP_FAILED) return make_system_error(errno, "cannot map {} bytes", size);
    return Buffer::adopt_mapping({static_cast<uint8_t*>(address), mapping_size});
}

// Allocates the pages, so that a full file system gives an error here and no SIGBUS later.
Status resize_mapped_file(SpareFiles::File& file, uint64_t size) {
    const FileDescriptor descriptor(::open(file.path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!descriptor.is_valid() || ::ftruncate(descriptor.get(), size) != 0) {
        return make_system_error(errno, "cannot resize {}", file.path);
    }
    uint64_t populated_size = std::min(file.size, size) / kBlockSize * kBlockSize;
    if (file.mapping.size() < size) {
        Result<Buffer> mapping = map_file(descriptor, size);
        RETURN_IF_ERROR(mapping.status());
        file.mapping = std::move(*mapping);
        populated_size = 0;
    }
    if (::madvise(file.mapping.data() + populated_size, size - populated_size, MADV_POPULATE_WRITE) != 0) {
        return make_system_error(errno == EFAULT ? ENOSPC : errno, "cannot allocate {} bytes in {}", size, file.path);
    }
    return {};
}

}  // namespace

ObjectDirectory::Upload::~Upload() {
    if (!file_.path.empty()) ::unlink(file_.path.c_str());
}

ObjectDirectory::ObjectDirectory(const std::string& directory)
    : directory_(directory), spares_(directory, kSpareCapacity) {}

Result<std::unique_ptr<ObjectDirectory>> ObjectDirectory::open(const std::string& directory,
                                                               FilePreallocation preallocation) {
    RETURN_IF_ERROR(create_private_directory(directory));
    std::unique_ptr<ObjectDirectory> opened(new ObjectDirectory(directory));
    opened->lock_file_ = FileDescriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (::flock(opened->lock_file_.get(), LOCK_EX | LOCK_NB) != 0) {
        return make_system_error(errno, "cannot lock {}, which another object store may be using", directory);
    }
    RETURN_IF_ERROR(opened->spares_.initialize(preallocation, resize_mapped_file));
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
        const std::string key = absl::StrReplaceAll(entry->path().filename().native(), {{"+", "/"}});
        if (is_valid_key(key) && entry->is_regular_file(error)) opened->objects_[key].size = entry->file_size(error);
    }
    if (error) return make_system_error(error.value(), "cannot list {}", directory);
    return opened;
}

bool ObjectDirectory::is_valid_key(std::string_view key) {
    return !key.empty() && key.size() <= NAME_MAX && std::ranges::all_of(key, [](char character) {
        return absl::ascii_isalnum(character) || character == '/' || character == '_' || character == '-';
    });
}

std::string ObjectDirectory::get_path(const std::string& key) const {
    return directory_ + '/' + absl::StrReplaceAll(key, {{"/", "+"}});
}

Result<std::unique_ptr<ObjectDirectory::Upload>> ObjectDirectory::start_upload(uint64_t size) {
    auto upload = std::make_unique<Upload>(spares_.take_file(size), size);
    if (upload->file_.mapping.empty() || upload->file_.size != size) {
        RETURN_IF_ERROR(resize_mapped_file(upload->file_, size));
    }
    return upload;
}

Status ObjectDirectory::commit_upload(const std::string& key, Upload& upload) {
    const std::string path = get_path(key);
    const std::scoped_lock lock(mutex_);
    if (::rename(upload.file_.path.c_str(), path.c_str()) != 0)
        return make_system_error(errno, "cannot write {}", path);
    upload.file_.path.clear();
    objects_[key] = {upload.size_, objects_.size() < kMaxMappedObjectCount ? upload.file_.mapping : Buffer()};
    return {};
}

Result<Buffer> ObjectDirectory::get_object(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    const auto entry = objects_.find(key);
    if (entry == objects_.end()) return make_error(StatusCode::kNotFound, "key {} does not exist", key);
    const Object& object = entry->second;
    if (!object.mapping.empty()) return object.mapping.get_slice(0, object.size);

    const FileDescriptor file(::open(get_path(key).c_str(), O_RDWR | O_CLOEXEC));
    if (!file.is_valid()) return make_system_error(errno, "cannot open {}", get_path(key));
    const Result<Buffer> mapping = map_file(file, object.size);
    RETURN_IF_ERROR(mapping.status());
    return mapping->get_slice(0, object.size);
}

Status ObjectDirectory::delete_object(const std::string& key) {
    const std::string path = get_path(key);
    Buffer mapping;  // Unmapping frees the pages, which is slow, so it happens after the lock is released.
    const std::scoped_lock lock(mutex_);
    const auto entry = objects_.find(key);
    if (entry == objects_.end()) return {};
    mapping = std::move(entry->second.mapping);
    int error = 0;
    if (!mapping.empty() && !mapping.is_shared()) {
        error = spares_.retire_file(path, mapping);
    } else if (::unlink(path.c_str()) != 0) {  // A GET may still be reading the file, so it is not reused.
        error = errno;
    }
    if (error != 0 && error != ENOENT) return make_system_error(error, "cannot remove {}", path);
    objects_.erase(entry);
    return {};
}

ObjectListing ObjectDirectory::list_objects(const std::string& prefix, const std::string& start_after,
                                            size_t max_count) {
    const std::scoped_lock lock(mutex_);
    ObjectListing listing;
    auto entry = start_after < prefix ? objects_.lower_bound(prefix) : objects_.upper_bound(start_after);
    for (; entry != objects_.end() && entry->first.starts_with(prefix); ++entry) {
        listing.is_truncated = listing.objects.size() == max_count;
        if (listing.is_truncated) break;
        listing.objects.push_back({entry->first, entry->second.size});
    }
    return listing;
}

}  // namespace vdarray
