// A sparse file that gets its name only once it is complete and durable.
#pragma once

#include <filesystem>
#include <memory>

#include "common/bytes.h"
#include "io/file_descriptor.h"

namespace vdarray {

// Writes to PATH.partial, which the destructor removes unless commit_file has succeeded.
class ImageFile {
public:
    // Fails if `path` exists, unless it is a regular file and `may_replace`.
    static Result<std::unique_ptr<ImageFile>> create(const std::filesystem::path& path, bool may_replace);
    ~ImageFile();

    // Discards the contents. The file then reads as `size_bytes` zeros.
    Status reset_contents(uint64_t size_bytes);
    // Any thread. Ignores the bytes beyond the size.
    Status write_bytes(uint64_t offset, ByteSpan bytes) const;
    Status commit_file();

private:
    ImageFile(std::filesystem::path path, FileDescriptor descriptor, bool may_replace)
        : path_(std::move(path)), descriptor_(std::move(descriptor)), may_replace_(may_replace) {}

    const std::filesystem::path path_;
    const FileDescriptor descriptor_;
    const bool may_replace_;
    uint64_t size_bytes_ = 0;
    bool is_committed_ = false;
};

}  // namespace vdarray
