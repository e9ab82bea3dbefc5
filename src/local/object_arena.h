#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "common/buffer.h"
#include "drive/slots/extent_set.h"
#include "io/file_descriptor.h"

namespace vdarray {

// Objects in the extents of one mapped tmpfs file, so that an upload is received in place, and neither an upload nor a
// deletion makes a system call (journal/object-store-cpu.md). An extent starts with a header, which is valid from the
// commit to the deletion, so a killed process leaves no partial object. Thread-safe.
class ObjectArena {
public:
    static constexpr size_t kMaxKeySize = 255;

    // Its extent is reused after its destruction, which must precede that of the arena.
    class Allocation {
    public:
        Allocation(ObjectArena& arena, uint64_t offset, uint64_t size) : arena_(arena), offset_(offset), size_(size) {}
        Allocation(const Allocation&) = delete;
        ~Allocation();

        Buffer get_body() const;
        // Makes the body the newest version of the object `key` for the next process.
        void write_header(std::string_view key) const;
        void clear_header() const;
        // Call this if the kernel may still write to the body. The extent then stays unused until the next start.
        void forbid_reuse() { is_reusable_ = false; }

    private:
        ObjectArena& arena_;
        const uint64_t offset_;
        const uint64_t size_;  // Of the body.
        bool is_reusable_ = true;
    };
    using ObjectMap = std::map<std::string, std::shared_ptr<Allocation>>;

    // Creates the file if it is missing, and allocates at least `min_size` bytes.
    static Result<std::unique_ptr<ObjectArena>> open(const std::string& path, uint64_t min_size);

    // Returns the objects that earlier processes left. Called once, before allocate_object.
    ObjectMap recover_objects();
    // Extends the file if no free extent is large enough.
    Result<std::shared_ptr<Allocation>> allocate_object(uint64_t size);

private:
    ObjectArena(FileDescriptor file, Buffer mapping) : file_(std::move(file)), mapping_(std::move(mapping)) {}

    // Requires `mutex_`, once other threads can use the arena.
    Status extend_file(uint64_t min_size);

    const FileDescriptor file_;
    const Buffer mapping_;
    std::atomic<uint64_t> last_sequence_ = 0;
    std::mutex mutex_;
    uint64_t file_size_ = 0;
    ExtentSet free_space_;
};

}  // namespace vdarray
