#include "local/object_arena.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>

#include "common/assert.h"
#include "common/bytes.h"
#include "common/checksum.h"
#include "io/file_preallocation.h"

namespace vdarray {
namespace {

constexpr uint64_t kAllocationUnit = 32 * kKiB;  // Gives all nearly full strips extents of one size.
constexpr uint64_t kGrowthUnit = 32 * kMiB;
constexpr uint64_t kMaxGrowth = 128 * kGiB;  // In one process.
constexpr uint64_t kBodyOffset = 512;

struct ArenaHeader {
    // Covers `offset`, so that a header inside the body of a deleted object is not taken for an object.
    uint32_t compute_checksum() const {
        return compute_crc32c(get_object_bytes(*this).first(offsetof(ArenaHeader, checksum)));
    }

    uint64_t sequence = 0;  // From 1.
    uint64_t offset = 0;
    uint64_t body_size = 0;
    std::array<char, ObjectArena::kMaxKeySize + 1> key{};
    uint32_t key_size = 0;
    uint32_t checksum = 0;
};
static_assert(sizeof(ArenaHeader) <= kBodyOffset);

uint64_t get_extent_size(uint64_t body_size) { return round_up(kBodyOffset + body_size, kAllocationUnit); }

}  // namespace

ObjectArena::Allocation::~Allocation() {
    const std::scoped_lock lock(arena_.mutex_);
    if (is_reusable_) arena_.free_space_.add_extent({offset_, get_extent_size(size_)});
}

Buffer ObjectArena::Allocation::get_body() const { return arena_.mapping_.get_slice(offset_ + kBodyOffset, size_); }

void ObjectArena::Allocation::write_header(std::string_view key) const {
    ASSERT_INVARIANT(key.size() <= kMaxKeySize, "key size={} exceeds {}", key.size(), kMaxKeySize);
    ArenaHeader header{.sequence = ++arena_.last_sequence_,
                       .offset = offset_,
                       .body_size = size_,
                       .key_size = static_cast<uint32_t>(key.size())};
    std::ranges::copy(key, header.key.begin());
    header.checksum = header.compute_checksum();
    std::memcpy(arena_.mapping_.data() + offset_, &header, sizeof(header));
}

void ObjectArena::Allocation::clear_header() const {
    std::memset(arena_.mapping_.data() + offset_, 0, sizeof(ArenaHeader));
}

Result<std::unique_ptr<ObjectArena>> ObjectArena::open(const std::string& path, uint64_t min_size) {
    FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    struct stat status{};
    if (!file.is_valid() || ::fstat(file.get(), &status) != 0) return make_system_error(errno, "cannot open {}", path);
    const uint64_t size = std::max<uint64_t>(min_size, status.st_size);
    Result<Buffer> mapping = map_file_aligned(file, size + kMaxGrowth);
    RETURN_IF_ERROR(mapping.status());
    std::unique_ptr<ObjectArena> arena(new ObjectArena(std::move(file), *std::move(mapping)));
    RETURN_IF_ERROR(arena->extend_file(size));
    return arena;
}

Status ObjectArena::extend_file(uint64_t min_size) {
    const uint64_t size = round_up(min_size, kGrowthUnit);
    errno = EFBIG;
    if (size > mapping_.size() || ::ftruncate(file_.get(), size) != 0) {
        return make_system_error(errno, "cannot extend the bucket's file to {} bytes", size);
    }
    const Extent extent{file_size_, size - file_size_};
    RETURN_IF_ERROR(populate_mapping(mapping_.get_span().subspan(extent.offset, extent.size)));
    free_space_.add_extent(extent);
    file_size_ = size;
    return {};
}

ObjectArena::ObjectMap ObjectArena::recover_objects() {
    std::map<uint64_t, ArenaHeader> headers;  // By sequence.
    for (uint64_t offset = 0; offset < file_size_;) {
        const auto header = load_object<ArenaHeader>(mapping_.get_span().subspan(offset));
        const bool is_valid = header.sequence != 0 && header.offset == offset && header.key_size <= kMaxKeySize &&
                              header.body_size <= file_size_ - offset - kBodyOffset &&
                              header.checksum == header.compute_checksum();
        if (is_valid) headers.emplace(header.sequence, header);
        offset += is_valid ? get_extent_size(header.body_size) : kAllocationUnit;
    }
    ObjectMap objects;
    for (const auto& [sequence, header] : headers) {
        last_sequence_ = sequence;
        free_space_.remove_extent({header.offset, get_extent_size(header.body_size)});
        std::shared_ptr<Allocation>& object = objects[std::string(header.key.data(), header.key_size)];
        if (object) object->clear_header();
        object = std::make_shared<Allocation>(*this, header.offset, header.body_size);
    }
    return objects;
}

Result<std::shared_ptr<ObjectArena::Allocation>> ObjectArena::allocate_object(uint64_t size) {
    const std::scoped_lock lock(mutex_);
    while (true) {
        const std::vector<Extent> extents = free_space_.take_best_fit(get_extent_size(size), /*max_count=*/1);
        if (!extents.empty()) return std::make_shared<Allocation>(*this, extents.front().offset, size);
        RETURN_IF_ERROR(extend_file(file_size_ + get_extent_size(size)));
    }
}

}  // namespace vdarray
