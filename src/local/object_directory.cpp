#include "local/object_directory.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/file.h>

#include <climits>

#include "common/files.h"
#include "io/async_file.h"
#include "s3/url_encoding.h"

namespace vdarray {
namespace {

constexpr uint64_t kSpareCapacity = 16 * kGiB;

std::string get_file_name(std::string_view key) {
    return absl::StrReplaceAll(encode_url_component(key), {{"%2F", "+"}, {".", "%2E"}, {"~", "%7E"}});
}

}  // namespace

ObjectDirectory::ObjectDirectory(const std::string& directory)
    : is_memory_backed_(is_memory_backed(directory)), files_(directory, kSpareCapacity) {}

Result<std::unique_ptr<ObjectDirectory>> ObjectDirectory::open(const std::string& directory,
                                                               FilePreallocation preallocation) {
    RETURN_IF_ERROR(create_private_directory(directory));
    std::unique_ptr<ObjectDirectory> opened(new ObjectDirectory(directory));
    opened->lock_file_ = FileDescriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (::flock(opened->lock_file_.get(), LOCK_EX | LOCK_NB) != 0) {
        return make_system_error(errno, "cannot lock {}, which another object store may be using", directory);
    }
    RETURN_IF_ERROR(opened->files_.initialize(preallocation));
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
        const std::string name = entry->path().filename();
        const std::string key = decode_url_component(absl::StrReplaceAll(name, {{"+", "/"}}));
        if (get_file_name(key) == name && entry->is_regular_file(error)) opened->sizes_[key] = entry->file_size(error);
    }
    if (error) return make_system_error(error.value(), "cannot list {}", directory);
    return opened;
}

bool ObjectDirectory::is_valid_key(std::string_view key) {
    return !key.empty() && get_file_name(key).size() <= NAME_MAX;
}

// On tmpfs, receiving into the file's mapping saves a copy. On a disk, it would cost a write fault for every page.
Result<Buffer> ObjectDirectory::start_upload(uint64_t size) {
    return is_memory_backed_ ? files_.allocate_file(size) : Buffer::allocate(size);
}

Result<SpareFiles::File> ObjectDirectory::write_temporary_file(const Buffer& body) {
    SpareFiles::File file = files_.get_spares().take_file(body.size());
    const FileDescriptor descriptor(::open(file.path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    errno = ENOSPC;  // The cause of a short write, which sets no errno.
    if (descriptor.is_valid() && ::write(descriptor.get(), body.data(), body.size()) == std::ssize(body) &&
        ::ftruncate(descriptor.get(), body.size()) == 0) {
        return file;
    }
    Status error = make_system_error(errno, "cannot write {} bytes to {}", body.size(), file.path);
    ::unlink(file.path.c_str());
    return error;
}

Status ObjectDirectory::commit_upload(const std::string& key, const Buffer& body) {
    Result<SpareFiles::File> file = is_memory_backed_ ? SpareFiles::File() : write_temporary_file(body);
    RETURN_IF_ERROR(file.status());
    const std::string name = get_file_name(key);
    const std::scoped_lock lock(mutex_);
    RETURN_IF_ERROR(is_memory_backed_ ? files_.commit_file(name, body) : files_.install_file(name, *std::move(file)));
    sizes_[key] = body.size();
    return {};
}

Result<Buffer> ObjectDirectory::get_object(const std::string& key) { return files_.map_file(get_file_name(key)); }

Status ObjectDirectory::delete_object(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    RETURN_IF_ERROR(files_.remove_file(get_file_name(key)));
    sizes_.erase(key);
    return {};
}

ObjectListing ObjectDirectory::list_objects(const std::string& prefix, const std::string& start_after,
                                            size_t max_count) {
    const std::scoped_lock lock(mutex_);
    ObjectListing listing;
    auto entry = start_after < prefix ? sizes_.lower_bound(prefix) : sizes_.upper_bound(start_after);
    for (; entry != sizes_.end() && entry->first.starts_with(prefix); ++entry) {
        listing.is_truncated = listing.objects.size() == max_count;
        if (listing.is_truncated) break;
        listing.objects.push_back({entry->first, entry->second});
    }
    return listing;
}

}  // namespace vdarray
