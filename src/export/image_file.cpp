#include "export/image_file.h"

#include <fcntl.h>
#include <sys/file.h>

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

}  // namespace

Result<std::unique_ptr<ImageFile>> ImageFile::create(const std::filesystem::path& path, bool may_replace) {
    RETURN_IF_ERROR(check_destination(path, may_replace));
    const std::string partial_path = get_partial_path(path);
    FileDescriptor descriptor(open(partial_path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
    if (!descriptor.is_valid()) return make_system_error(errno, "cannot create {}", partial_path);
    if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0)
        return make_system_error(errno, "cannot lock {}, which another export may be writing", partial_path);
    return std::unique_ptr<ImageFile>(new ImageFile(path, std::move(descriptor), may_replace));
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
