#include "export/image_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "common/files.h"

namespace vdarray {
namespace {

std::string get_partial_path(const std::filesystem::path& path) { return path.string() + ".partial"; }

Status check_destination(const std::filesystem::path& path, bool may_replace) {
    const std::filesystem::file_status status = std::filesystem::symlink_status(path);
    if (!std::filesystem::exists(status)) return {};
    if (!std::filesystem::is_regular_file(status))
        return make_error(StatusCode::kInvalidArgument, "{} is not a regular file; give the path of a new file",
                          path.string());
    if (may_replace) return {};
    return make_error(StatusCode::kAlreadyExists, "{} exists; choose another path, or add --force to replace it",
                      path.string());
}

bool is_file_at_path(const FileDescriptor& descriptor, const std::string& path) {
    struct stat opened{};
    struct stat named{};
    return fstat(descriptor.get(), &opened) == 0 && lstat(path.c_str(), &named) == 0 && opened.st_dev == named.st_dev &&
           opened.st_ino == named.st_ino;
}

// An existing file is unlinked and not reused, because it can have another owner, mode or hard link.
Result<FileDescriptor> create_locked_file(const std::string& path) {
    while (true) {
        FileDescriptor descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
        const bool is_new = descriptor.is_valid();
        if (!is_new && errno == EEXIST)
            descriptor = FileDescriptor(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
        if (!descriptor.is_valid()) return make_system_error(errno, "cannot create {}", path);
        if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0)
            return make_system_error(errno, "cannot lock {}, which another export may be writing", path);
        // The previous holder of the lock can have renamed or unlinked the file.
        if (!is_file_at_path(descriptor, path))
            return make_error(StatusCode::kAborted, "another export has just replaced {}", path);
        if (is_new) return descriptor;
        if (unlink(path.c_str()) != 0) return make_system_error(errno, "cannot remove {}", path);
    }
}

}  // namespace

Result<std::unique_ptr<ImageFile>> ImageFile::create(const std::filesystem::path& path, bool may_replace) {
    RETURN_IF_ERROR(check_destination(path, may_replace));
    Result<FileDescriptor> descriptor = create_locked_file(get_partial_path(path));
    RETURN_IF_ERROR(descriptor.status());
    return std::unique_ptr<ImageFile>(new ImageFile(path, *std::move(descriptor), may_replace));
}

ImageFile::~ImageFile() {
    if (!is_committed_) unlink(get_partial_path(path_).c_str());
}

Status ImageFile::reset_contents(uint64_t size_bytes) {
    size_bytes_ = size_bytes;
    if (ftruncate(descriptor_.get(), 0) == 0 && ftruncate(descriptor_.get(), static_cast<off_t>(size_bytes)) == 0)
        return {};
    return make_system_error(errno, "cannot give {} a size of {} bytes", path_.string(), size_bytes);
}

Status ImageFile::write_bytes(uint64_t offset, ByteSpan bytes) const {
    bytes = bytes.first(std::min<uint64_t>(bytes.size(), size_bytes_ - std::min(offset, size_bytes_)));
    while (!bytes.empty()) {
        const ssize_t size = pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
        if (size < 0) return make_system_error(errno, "cannot write {} at offset {}", path_.string(), offset);
        bytes = bytes.subspan(size);
        offset += size;
    }
    return {};
}

Status ImageFile::commit_file() {
    if (fsync(descriptor_.get()) != 0) return make_system_error(errno, "cannot sync {}", path_.string());
    RETURN_IF_ERROR(check_destination(path_, may_replace_));
    if (rename(get_partial_path(path_).c_str(), path_.c_str()) != 0)
        return make_system_error(errno, "cannot create {}", path_.string());
    is_committed_ = true;
    return sync_directory(path_.parent_path());
}

}  // namespace vdarray
