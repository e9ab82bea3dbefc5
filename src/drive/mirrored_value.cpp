#include "drive/mirrored_value.h"

#include <numeric>

#include "common/bytes.h"
#include "common/checksum.h"

namespace vdarray {
namespace {

constexpr std::array<char, 8> kMagic{'v', 'd', 'a', 'r', 'r', 'l', 'o', 'g'};

// Every format version keeps this layout, so that a newer version can be told from damage.
struct ImageHeader {
    std::array<char, 8> magic = kMagic;
    uint32_t checksum = 0;  // CRC32C of the rest of the header and the value.
    uint32_t version = kFormatVersion;
    uint64_t generation = 0;
    uint64_t value_size = 0;
};

ImageHeader get_header(const Buffer& image) {
    ImageHeader header;
    std::memcpy(&header, image.data(), sizeof(header));
    return header;
}

ByteSpan get_value(const Buffer& image) {
    return image.get_span().subspan(sizeof(ImageHeader), get_header(image).value_size);
}

size_t get_image_size(size_t value_size) { return round_up(sizeof(ImageHeader) + value_size, kBlockSize); }

uint32_t compute_image_checksum(const ImageHeader& header, ByteSpan value) {
    return compute_crc32c(value, compute_crc32c(get_object_bytes(header).subspan(offsetof(ImageHeader, version))));
}

}  // namespace

bool MirroredValue::contains_image(const Buffer& bytes) {
    for (size_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
        const size_t match_count =
            std::inner_product(kMagic.begin(), kMagic.end(), bytes.data() + offset, 0, std::plus(), std::equal_to());
        if (match_count >= kMagic.size() / 2) return true;
    }
    return false;
}

Task<Result<MirroredValue::EncodedValue>> MirroredValue::load_encoded_value() {
    Status error = absl::NotFoundError("never written");
    for (const uint64_t offset : get_copy_offsets()) {
        Result<Buffer> image = co_await read_image(offset);
        if (absl::IsFailedPrecondition(image.status())) co_return image.status();
        if (absl::IsDataLoss(image.status())) error = image.status();
        if (!image.ok() || get_header(*image).generation <= generation_) continue;
        generation_ = durable_generation_ = get_header(*image).generation;
        durable_image_ = *std::move(image);
    }
    if (durable_image_.empty()) co_return error;
    const ByteSpan value = get_value(durable_image_);
    co_return EncodedValue{Bytes(value.begin(), value.end()), get_header(durable_image_).version};
}

Task<Result<Buffer>> MirroredValue::read_image(uint64_t offset) {
    Buffer image = co_await disk_.read(offset, kBlockSize);
    if (std::ranges::all_of(image, [](uint8_t byte) { return byte == 0; })) co_return absl::NotFoundError("zeros");
    const ImageHeader header = get_header(image);
    const Status damage = make_error(StatusCode::kDataLoss, "no intact metadata copy at offset {}", region_.offset);
    if (header.magic != kMagic || header.value_size > region_.copy_size - sizeof(header)) co_return damage;
    if (const size_t size = get_image_size(header.value_size); size > kBlockSize) {
        image = co_await disk_.read(offset, size);
        if (!std::ranges::equal(get_object_bytes(header), image.get_span().first(sizeof(header)))) co_return damage;
    }
    if (compute_image_checksum(header, get_value(image)) != header.checksum) co_return damage;
    if (!is_supported_format_version(header.version)) {
        co_return make_error(StatusCode::kFailedPrecondition,
                             "the log device has format version {}, and this release supports up to {}; run the "
                             "release that wrote it",
                             header.version, kFormatVersion);
    }
    co_return image;
}

Task<size_t> MirroredValue::repair_copies() {
    if (is_writing_ || durable_image_.empty()) co_return 0;
    is_writing_ = true;
    size_t repaired_count = 0;
    for (const uint64_t offset : get_copy_offsets()) {
        const Buffer stored = co_await disk_.read(offset, durable_image_.size());
        if (std::memcmp(stored.data(), durable_image_.data(), stored.size()) == 0) continue;
        co_await disk_.verify_lease();
        co_await disk_.write_and_sync(offset, durable_image_);
        ++repaired_count;
    }
    co_await write_pending_images();
    co_return repaired_count;
}

Task<bool> MirroredValue::has_foreign_image() {
    if (is_writing_) co_return false;
    const Generation generation = generation_;
    const Result<Buffer> image = co_await read_image(region_.offset);
    co_return image.ok() &&
        generation == generation_&& get_header(*image).checksum != get_header(durable_image_).checksum;
}

MirroredValue::Generation MirroredValue::store_value(ByteSpan value) {
    ASSERT_INVARIANT(get_image_size(value.size()) <= region_.copy_size, "value_size={} copy_size={}", value.size(),
                     region_.copy_size);
    ImageHeader header{.generation = ++generation_, .value_size = value.size()};
    header.checksum = compute_image_checksum(header, value);
    pending_image_ = Buffer::allocate_zeroed(get_image_size(value.size()));
    std::memcpy(pending_image_.data(), &header, sizeof(header));
    std::ranges::copy(value, pending_image_.data() + sizeof(header));
    if (!std::exchange(is_writing_, true)) scope_.spawn(write_pending_images());
    return generation_;
}

void MirroredValue::rewrite_value() {
    if (generation_ == durable_generation_) store_value(get_value(durable_image_));
}

Task<> MirroredValue::write_pending_images() {
    while (!pending_image_.empty()) {
        co_await disk_.verify_lease();
        const Buffer image = std::exchange(pending_image_, {});
        for (const uint64_t offset : get_copy_offsets()) co_await disk_.write_and_sync(offset, image);
        durable_image_ = image;
        durable_generation_ = get_header(image).generation;
        written_.notify_all();
    }
    is_writing_ = false;
}

Task<> MirroredValue::wait_until_durable(Generation generation) {
    while (durable_generation_ < generation) co_await written_.wait();
}

}  // namespace vdarray
