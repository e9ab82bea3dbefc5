#include "drive/slots/slot_allocator.h"

namespace vdarray {
namespace {

// The file grows before a strip is split further. That bounds the entries and the writes per strip.
constexpr size_t kMaxSlotsPerStrip = 8;
// A fallocate call excludes all other I/O of the file, so calls are few, and each is short.
constexpr uint64_t kMaxStepSize = 256 * kMiB;
constexpr uint64_t kGrowthDivisor = 4;

}  // namespace

SlotAllocator::SlotAllocator(AsyncFile file, uint64_t file_size, ExtentSet free_space, uint64_t retained_size)
    : file_(std::move(file)),
      retained_size_(retained_size),
      free_space_(std::move(free_space)),
      region_count_(file_size / kSlotRegionSize + 1),
      min_file_size_(file_size) {
    const Extent area = get_data_area(region_count_ - 1);
    const uint64_t offset = std::max(area.offset, file_size);
    holes_.add_extent({offset, area.get_end() - offset});
}

Task<Result<std::vector<Extent>>> SlotAllocator::allocate_extents(uint64_t size) {
    const Semaphore::Permit permit = co_await growth_.acquire_permit();
    Status status;
    while (true) {
        std::vector<Extent> extents = free_space_.take_best_fit(size, status.ok() ? kMaxSlotsPerStrip : SIZE_MAX);
        if (!extents.empty()) co_return extents;
        CO_RETURN_IF_ERROR(status);
        const uint64_t step_size = std::min(round_up(filled_size_ / kGrowthDivisor, kBlockSize), kMaxStepSize);
        status = co_await fill_holes(std::max(size, step_size));
        if (!status.ok() && step_size > size) status = co_await fill_holes(size);
    }
}

void SlotAllocator::free_extents(std::span<const Extent> extents) {
    for (const Extent& extent : extents) free_space_.add_extent(extent);
}

Status SlotAllocator::check_file_size() {
    struct stat status{};
    if (::fstat(file_.get_descriptor(), &status) != 0) return make_system_error(errno, "cannot stat the slot file");
    is_truncated_ |= std::cmp_less(status.st_size, min_file_size_);
    if (!is_truncated_) return {};
    return make_error(StatusCode::kUnavailable, "the slot file was truncated below size={}", min_file_size_);
}

Task<Status> SlotAllocator::fill_holes(uint64_t size) {
    while (size > 0) {
        CO_RETURN_IF_ERROR(check_file_size());
        const std::optional<Extent> hole = holes_.take_first(0, size);
        if (!hole) {
            holes_.add_extent(get_data_area(region_count_++));
            continue;
        }
        if (const Status status = co_await file_.allocate_range(hole->offset, hole->size); !status.ok()) {
            std::ignore = co_await file_.punch_hole(hole->offset, hole->size);  // ext4 keeps a partial allocation.
            holes_.add_extent(*hole);
            co_return status;
        }
        free_space_.add_extent(*hole);
        min_file_size_ = std::max(min_file_size_, hole->get_end());
        filled_size_ += hole->size;
        size -= hole->size;
    }
    co_return Status();
}

Task<> SlotAllocator::release_idle_space() {
    if (std::exchange(is_in_demand_, false)) co_return;
    filled_size_ = 0;
    while (!is_in_demand_) {
        const Semaphore::Permit permit = co_await growth_.acquire_permit();
        const std::optional<Extent> extent = free_space_.take_first(retained_size_, kMaxStepSize);
        if (!extent || !(co_await punch_extent(*extent)).ok()) co_return;
    }
}

Task<Status> SlotAllocator::release_all_space() {
    for (uint64_t offset = 0;;) {
        const Semaphore::Permit permit = co_await growth_.acquire_permit();
        const std::optional<Extent> extent = free_space_.take_first(offset, kMaxStepSize);
        if (!extent) co_return Status();
        CO_RETURN_IF_ERROR(co_await punch_extent(*extent));
        offset = extent->get_end();
    }
}

Task<Status> SlotAllocator::punch_extent(Extent extent) {
    const Status status = co_await file_.punch_hole(extent.offset, extent.size);
    (status.ok() ? holes_ : free_space_).add_extent(extent);
    co_return status;
}

}  // namespace vdarray
