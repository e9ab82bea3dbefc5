#include "io/file_preallocation.h"

#include <fcntl.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include "io/parallel_allocation.h"

namespace vdarray {
namespace {

constexpr uint64_t kHugePageSize = 2 * kMiB;

// On tmpfs, fallocate does not touch its pages, and the first touch is what costs time.
Status populate_pages(const FileDescriptor& file, uint64_t size) {
    if (::ftruncate(file.get(), size) != 0) return make_system_error(errno, "cannot resize a file to {} bytes", size);
    const Result<Buffer> mapping = map_file_aligned(file, size);
    RETURN_IF_ERROR(mapping.status());
    return populate_mapping(mapping->get_span());
}

Status allocate_blocks(const FileDescriptor& file, uint64_t size) {
    return ::fallocate(file.get(), 0, 0, size) == 0 ? Status()
                                                    : make_system_error(errno, "cannot allocate {} bytes", size);
}

}  // namespace

Status preallocate_file(const FileDescriptor& file, uint64_t size, bool is_memory_backed) {
    return is_memory_backed ? populate_pages(file, size) : allocate_blocks(file, size);
}

Result<Buffer> map_file_aligned(const FileDescriptor& file, uint64_t size) {
    void* area = ::mmap(nullptr, size + kHugePageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (area == MAP_FAILED) return make_system_error(errno, "cannot reserve {} bytes of address space", size);
    const Buffer reservation = Buffer::adopt_mapping({static_cast<uint8_t*>(area), size + kHugePageSize});
    Buffer mapping = reservation.get_slice(-reinterpret_cast<uintptr_t>(area) % kHugePageSize, size);
    if (::mmap(mapping.data(), size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file.get(), 0) == MAP_FAILED) {
        return make_system_error(errno, "cannot map {} bytes", size);
    }
    return mapping;
}

// A copy to or from huge pages takes a fifth of the time (journal/slot-file.md). MADV_COLLAPSE makes one from a range
// that has at least one page.
Status populate_mapping(MutableByteSpan range) {
    return allocate_in_parallel(divide_rounding_up(range.size(), kHugePageSize), [&](size_t index) {
        const size_t offset = index * kHugePageSize;
        const MutableByteSpan page = range.subspan(offset, std::min(kHugePageSize, range.size() - offset));
        ::madvise(page.data(), kBlockSize, MADV_POPULATE_WRITE);
        ::madvise(page.data(), page.size(), MADV_COLLAPSE);
        if (::madvise(page.data(), page.size(), MADV_POPULATE_WRITE) == 0) return Status();
        return make_system_error(errno == EFAULT ? ENOSPC : errno, "cannot allocate {} bytes", range.size());
    });
}

}  // namespace vdarray
