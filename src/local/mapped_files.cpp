#include "local/mapped_files.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "io/async_file.h"

namespace vdarray {
namespace {

constexpr uint64_t kMappingUnit = 2 * kMiB;  // Lets a reused file grow without a new mapping.
constexpr size_t kMaxMappingCount = 60'000;  // With the spares. The default vm.max_map_count is 65,530.

Result<Buffer> map_descriptor(const FileDescriptor& file, uint64_t size) {
    const size_t mapping_size = round_up(size + 1, kMappingUnit);
    void* address = ::mmap(nullptr, mapping_size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (address == MAP_FAILED) return make_system_error(errno, "cannot map {} bytes", size);
    return Buffer::adopt_mapping({static_cast<uint8_t*>(address), mapping_size});
}

// Allocates the pages, so that a full file system gives an error here and no SIGBUS later.
Status resize_mapped_file(SpareFiles::File& file, uint64_t size) {
    const FileDescriptor descriptor(::open(file.path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    struct stat status{};
    if (!descriptor.is_valid() || ::fstat(descriptor.get(), &status) != 0 || ::ftruncate(descriptor.get(), size) != 0) {
        return make_system_error(errno, "cannot resize {}", file.path);
    }
    uint64_t populated_size = std::min<uint64_t>(status.st_size, size) / kBlockSize * kBlockSize;
    if (file.mapping.empty() || file.mapping.size() < size || file.inode != status.st_ino) {
        Result<Buffer> mapping = map_descriptor(descriptor, size);
        RETURN_IF_ERROR(mapping.status());
        file.mapping = std::move(*mapping);
        file.inode = status.st_ino;
        populated_size = 0;
    }
    if (::madvise(file.mapping.data() + populated_size, size - populated_size, MADV_POPULATE_WRITE) != 0) {
        return make_system_error(errno == EFAULT ? ENOSPC : errno, "cannot allocate {} bytes in {}", size, file.path);
    }
    file.size = size;
    return {};
}

}  // namespace

MappedFiles::MappedFiles(std::string directory, uint64_t spare_capacity)
    : directory_(std::move(directory)), spares_(directory_, spare_capacity) {}

Status MappedFiles::initialize(FilePreallocation preallocation) {
    if (is_memory_backed(directory_)) {
        std::error_code error;
        for (const auto& entry : std::filesystem::directory_iterator(directory_, error))
            inherited_names_.insert(entry.path().filename());
    }
    return spares_.initialize(preallocation, resize_mapped_file);
}

Result<Buffer> MappedFiles::allocate_file(uint64_t size) {
    discard_abandoned_files();
    SpareFiles::File file = spares_.take_file(size);
    if (file.mapping.empty() || file.size != size) {
        if (Status status = resize_mapped_file(file, size); !status.ok()) {
            ::unlink(file.path.c_str());
            return status;
        }
    }
    Buffer contents = file.mapping.get_slice(0, size);
    const std::scoped_lock lock(allocation_mutex_);
    allocated_files_.push_back(std::move(file));
    return contents;
}

void MappedFiles::discard_abandoned_files() {
    const std::scoped_lock lock(allocation_mutex_);
    std::erase_if(allocated_files_, [this](SpareFiles::File& file) {
        if (file.mapping.is_shared()) return false;
        spares_.retire_file(file.path, std::move(file.mapping), file.inode);
        return true;
    });
}

Status MappedFiles::commit_file(const std::string& name, const Buffer& contents) {
    std::unique_lock lock(allocation_mutex_);
    const auto position = std::ranges::find_if(allocated_files_, [&](const SpareFiles::File& file) {
        return file.mapping.data() == contents.data() && file.size == contents.size();
    });
    if (position == allocated_files_.end()) return absl::InvalidArgumentError("contents is not an allocated file");
    SpareFiles::File file = std::move(*position);
    allocated_files_.erase(position);
    lock.unlock();
    return install_file(name, std::move(file));
}

Status MappedFiles::install_file(const std::string& name, SpareFiles::File file) {
    const std::string path = get_path(name);
    Mapping previous_mapping;
    const std::scoped_lock lock(directory_mutex_);
    if (::rename(file.path.c_str(), path.c_str()) != 0) {
        const Status error = make_system_error(errno, "cannot write {}", path);
        ::unlink(file.path.c_str());
        return error;
    }
    previous_mapping = exchange_mapping(name, {std::move(file.mapping), file.inode});
    return {};
}

// The stat call notices a file that was removed or truncated from outside, whose mapping could raise SIGBUS.
Result<Buffer> MappedFiles::map_file(const std::string& name) {
    const std::string path = get_path(name);
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0) return make_system_error(errno, "cannot open {}", path);
    const Buffer mapping = find_mapping(name, status.st_ino);
    if (mapping.empty() || mapping.size() < static_cast<uint64_t>(status.st_size)) return add_mapping(name);
    return mapping.get_slice(0, status.st_size);
}

Buffer MappedFiles::find_mapping(const std::string& name, ino_t inode) {
    const std::scoped_lock lock(mapping_mutex_);
    const auto position = mappings_.find(name);
    return position != mappings_.end() && position->second.inode == inode ? position->second.bytes : Buffer();
}

Result<Buffer> MappedFiles::add_mapping(const std::string& name) {
    const std::string path = get_path(name);
    Mapping previous_mapping;
    const std::scoped_lock lock(directory_mutex_);
    const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
    struct stat status{};
    if (!file.is_valid() || ::fstat(file.get(), &status) != 0) return make_system_error(errno, "cannot open {}", path);
    Result<Buffer> mapping = find_mapping(name, status.st_ino);  // Another thread may have added it meanwhile.
    if (mapping->empty() || mapping->size() < static_cast<uint64_t>(status.st_size)) {
        mapping = map_descriptor(file, status.st_size);
        RETURN_IF_ERROR(mapping.status());
        previous_mapping = exchange_mapping(name, {*mapping, status.st_ino});
    }
    return mapping->get_slice(0, status.st_size);
}

MappedFiles::Mapping MappedFiles::exchange_mapping(const std::string& name, Mapping mapping) {
    const size_t spare_count = spares_.get_count();
    const std::scoped_lock lock(mapping_mutex_);
    auto previous = mappings_.extract(name);
    if (!mapping.bytes.empty() && mappings_.size() + spare_count < kMaxMappingCount) {
        mappings_.emplace(name, std::move(mapping));
    } else if (!mapping.bytes.empty()) {
        has_untracked_mappings_ = true;
    }
    return previous ? std::move(previous.mapped()) : Mapping();
}

Status MappedFiles::remove_file(const std::string& name) {
    const std::string path = get_path(name);
    Mapping mapping;  // Unmapping frees the pages, which is slow, so it happens after the locks are released.
    const std::scoped_lock lock(directory_mutex_);
    mapping = exchange_mapping(name, {});
    int error = 0;
    const bool is_inherited = inherited_names_.erase(name) > 0;
    if (!is_inherited && (mapping.bytes.empty() ? !has_untracked_mappings_ : mapping.bytes.is_reusable())) {
        error = spares_.retire_file(path, mapping.bytes, mapping.inode);
    } else if (::unlink(path.c_str()) != 0) {
        error = errno;
    }
    return error == 0 || error == ENOENT ? Status() : make_system_error(error, "cannot remove {}", path);
}

bool MappedFiles::release_idle_space() {
    discard_abandoned_files();
    return spares_.release_if_idle();
}

}  // namespace vdarray
