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

// No object's file name has a dot.
constexpr std::string_view kTemporaryPrefix = ".temporary-";
constexpr std::string_view kArenaFileName = ".arena";
static_assert(NAME_MAX <= ObjectArena::kMaxKeySize);

std::string get_file_name(std::string_view key) {
    return absl::StrReplaceAll(encode_url_component(key), {{"%2F", "+"}, {".", "%2E"}, {"~", "%7E"}});
}

Extent clip_range(uint64_t first_offset, uint64_t last_offset, uint64_t size) {
    if (first_offset >= size || first_offset > last_offset) return {};
    return {first_offset, std::min(last_offset, size - 1) + 1 - first_offset};
}

}  // namespace

Result<std::unique_ptr<ObjectDirectory>> ObjectDirectory::open(const std::string& directory,
                                                               uint64_t preallocated_size) {
    RETURN_IF_ERROR(create_private_directory(directory));
    std::unique_ptr<ObjectDirectory> opened(new ObjectDirectory(directory));
    opened->lock_file_ = FileDescriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (::flock(opened->lock_file_.get(), LOCK_EX | LOCK_NB) != 0) {
        return make_system_error(errno, "cannot lock {}, which another object store may be using", directory);
    }
    RETURN_IF_ERROR(opened->scan_files());
    RETURN_IF_ERROR(opened->open_arena(preallocated_size));
    return opened;
}

Status ObjectDirectory::scan_files() {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end; entry.increment(error)) {
        const std::string name = entry->path().filename();
        const std::string key = decode_url_component(absl::StrReplaceAll(name, {{"+", "/"}}));
        if (name.starts_with(kTemporaryPrefix)) ::unlink(entry->path().c_str());
        if (get_file_name(key) == name && entry->is_regular_file(error)) objects_[key].size = entry->file_size(error);
    }
    return error ? make_system_error(error.value(), "cannot list {}", directory_) : Status();
}

// On a disk, receiving into a mapping would cost a write fault for every page.
Status ObjectDirectory::open_arena(uint64_t preallocated_size) {
    const std::string path = fmt::format("{}/{}", directory_, kArenaFileName);
    if ((preallocated_size == 0 || !is_memory_backed(directory_)) && ::access(path.c_str(), F_OK) != 0) return {};
    Result<std::unique_ptr<ObjectArena>> arena = ObjectArena::open(path, preallocated_size);
    if (!arena.ok()) {
        return make_error(arena.status().code(), "preallocation.bucket failed in {}: {}", directory_,
                          get_message(arena.status()));
    }
    arena_ = *std::move(arena);
    const std::scoped_lock lock(mutex_);
    for (const auto& [key, allocation] : arena_->recover_objects()) {
        RETURN_IF_ERROR(replace_object(key, {allocation->get_body().size(), allocation}));
    }
    return {};
}

bool ObjectDirectory::is_valid_key(std::string_view key) {
    return !key.empty() && get_file_name(key).size() <= NAME_MAX;
}

std::string ObjectDirectory::get_path(std::string_view key) const { return directory_ + '/' + get_file_name(key); }

Result<ObjectDirectory::Upload> ObjectDirectory::start_upload(uint64_t size) {
    if (!arena_) return Upload{Buffer::allocate(size)};
    const Result<std::shared_ptr<ObjectArena::Allocation>> allocation = arena_->allocate_object(size);
    RETURN_IF_ERROR(allocation.status());
    return Upload{(*allocation)->get_body(), *allocation};
}

Status ObjectDirectory::commit_upload(const std::string& key, const Upload& upload) {
    if (!upload.allocation) return commit_file(key, upload.body);
    const std::scoped_lock lock(mutex_);
    upload.allocation->write_header(key);
    return replace_object(key, {upload.body.size(), upload.allocation});
}

Status ObjectDirectory::commit_file(const std::string& key, const Buffer& body) {
    const std::string path = fmt::format("{}/{}{}", directory_, kTemporaryPrefix, next_temporary_number_++);
    const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
    if (!file.is_valid()) return make_system_error(errno, "cannot create {}", path);
    errno = ENOSPC;  // The cause of a short write, which sets no errno.
    if (::write(file.get(), body.data(), body.size()) == std::ssize(body)) {
        const std::scoped_lock lock(mutex_);
        if (::rename(path.c_str(), get_path(key).c_str()) == 0) {
            objects_[key].size = body.size();
            return {};
        }
    }
    Status error = make_system_error(errno, "cannot write {} bytes to {}", body.size(), path);
    ::unlink(path.c_str());
    return error;
}

Status ObjectDirectory::replace_object(const std::string& key, StoredObject object) {
    const auto [position, is_new] = objects_.try_emplace(key);
    std::swap(position->second, object);
    return is_new ? Status() : remove_version(key, object);
}

Status ObjectDirectory::remove_version(const std::string& key, const StoredObject& object) const {
    if (object.allocation) {
        object.allocation->clear_header();
    } else if (const std::string path = get_path(key); ::unlink(path.c_str()) != 0 && errno != ENOENT) {
        return make_system_error(errno, "cannot remove {}", path);
    }
    return {};
}

// A file is read even if `objects_` lacks it, because tests add and change files while the stand-in runs.
Result<ObjectDirectory::Part> ObjectDirectory::read_object(const std::string& key, uint64_t first_offset,
                                                           uint64_t last_offset) {
    std::unique_lock lock(mutex_);
    const auto position = objects_.find(key);
    const StoredObject object = position == objects_.end() ? StoredObject() : position->second;
    lock.unlock();
    if (object.allocation) {
        const Extent range = clip_range(first_offset, last_offset, object.size);
        return Part{Buffer::copy_from(object.allocation->get_body().get_slice(range.offset, range.size)), object.size};
    }
    const std::string path = get_path(key);
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat status{};
    if (!file.is_valid() || ::fstat(file.get(), &status) != 0) return make_system_error(errno, "cannot open {}", path);
    const Extent range = clip_range(first_offset, last_offset, status.st_size);
    Part part{Buffer::allocate(range.size), static_cast<uint64_t>(status.st_size)};
    errno = EIO;  // A short read sets no errno.
    if (::pread(file.get(), part.bytes.data(), range.size, range.offset) == std::ssize(part.bytes)) return part;
    return make_system_error(errno, "cannot read {} bytes at offset {} of {}", range.size, range.offset, path);
}

Status ObjectDirectory::delete_object(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    const auto position = objects_.find(key);
    if (position == objects_.end()) return remove_version(key, {});
    RETURN_IF_ERROR(remove_version(key, position->second));
    objects_.erase(position);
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
