#include "store/map_page.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "store/block_codec.h"

namespace vdarray {
namespace {

constexpr size_t kVersionColumnCount = MapPage::kColumnCount - MapPage::kBranchNumber;

struct PageHeader {
    std::array<uint64_t, MapPage::kBranchNumber> minimums;
    std::array<uint8_t, MapPage::kBranchNumber> bit_widths;
    uint8_t has_versions;  // If not 0, a PageVersionHeader follows.
    uint16_t entry_count;
};
struct PageVersionHeader {
    std::array<uint32_t, kVersionColumnCount> minimums;
    std::array<uint8_t, kVersionColumnCount> bit_widths;
    uint16_t reserved;
};
static_assert(sizeof(PageHeader) == 48 && sizeof(PageVersionHeader) == 12);

// Values are read and written as 64-bit words that start at any byte, so the last one is followed by padding.
constexpr size_t kPaddingSize = sizeof(uint64_t);
// A wider value might not fit in such a word. Only keys can be wider; they are the first column and so byte-aligned.
constexpr unsigned kMaxUnalignedBitWidth = 57;

template <size_t kColumn>
auto get_column_value(const MapEntry& entry) {
    const ChunkLocation& location = entry.location;
    return std::get<kColumn>(std::tuple(entry.keys.begin, location.segment_index, location.offset, location.length,
                                        location.strip_index, get_version_branch_number(entry.version),
                                        get_version_generation(entry.version)));
}

// Calls `visitor` with each column's index as a compile-time constant.
void visit_columns(auto visitor) {
    [&]<size_t... kColumns>(std::index_sequence<kColumns...>) {
        (visitor(std::integral_constant<size_t, kColumns>()), ...);
    }(std::make_index_sequence<MapPage::kColumnCount>());
}

MapPage::Layout make_layout(std::span<const MapEntry> entries) {
    MapPage::Layout layout{.entry_count = static_cast<uint16_t>(entries.size())};
    visit_columns([&](auto column) {
        auto minimum = get_column_value<column>(entries.front());
        auto maximum = get_column_value<column>(entries.back());
        if constexpr (column != MapPage::kKey) {
            for (const MapEntry& entry : entries) {
                minimum = std::min(minimum, get_column_value<column>(entry));
                maximum = std::max(maximum, get_column_value<column>(entry));
            }
        }
        const unsigned width = std::bit_width(uint64_t{maximum} - minimum);
        layout.minimums[column] = minimum;
        layout.bit_widths[column] = width > kMaxUnalignedBitWidth ? 64 : width;
        layout.has_versions |= column >= MapPage::kBranchNumber && maximum != 0;
    });
    return layout;
}

size_t get_header_size(bool has_versions) {
    return sizeof(PageHeader) + (has_versions ? sizeof(PageVersionHeader) : 0);
}

void write_layout(const MapPage::Layout& layout, uint8_t* output) {
    PageHeader header{.has_versions = layout.has_versions, .entry_count = layout.entry_count};
    std::copy_n(layout.minimums.begin(), header.minimums.size(), header.minimums.begin());
    std::copy_n(layout.bit_widths.begin(), header.bit_widths.size(), header.bit_widths.begin());
    std::memcpy(output, &header, sizeof(header));
    if (!layout.has_versions) return;
    PageVersionHeader versions{};
    std::copy_n(&layout.minimums[MapPage::kBranchNumber], kVersionColumnCount, versions.minimums.begin());
    std::copy_n(&layout.bit_widths[MapPage::kBranchNumber], kVersionColumnCount, versions.bit_widths.begin());
    std::memcpy(output + sizeof(header), &versions, sizeof(versions));
}

// Returns a layout without entries if `bytes` ends within the PageVersionHeader.
MapPage::Layout read_layout(ByteSpan bytes) {
    PageHeader header;
    std::memcpy(&header, bytes.data(), sizeof(header));
    if (bytes.size() < get_header_size(header.has_versions != 0)) return {};
    MapPage::Layout layout{.has_versions = header.has_versions != 0, .entry_count = header.entry_count};
    std::ranges::copy(header.minimums, layout.minimums.begin());
    std::ranges::copy(header.bit_widths, layout.bit_widths.begin());
    if (!layout.has_versions) return layout;
    PageVersionHeader versions;
    std::memcpy(&versions, bytes.data() + sizeof(header), sizeof(versions));
    std::ranges::copy(versions.minimums, &layout.minimums[MapPage::kBranchNumber]);
    std::ranges::copy(versions.bit_widths, &layout.bit_widths[MapPage::kBranchNumber]);
    return layout;
}

size_t get_page_size(const MapPage::Layout& layout) {
    size_t bit_count = 0;
    for (const uint8_t width : layout.bit_widths) bit_count += width * layout.entry_count;
    return get_header_size(layout.has_versions) + divide_rounding_up(bit_count, 8) + kPaddingSize;
}

// Writes values at increasing bit positions, without reading back what it has written.
class BitWriter {
public:
    explicit BitWriter(uint8_t* output) : output_(output) {}

    void append_value(uint64_t value, unsigned bit_width) {
        pending_ |= value << pending_count_;
        pending_count_ += bit_width;
        std::memcpy(output_, &pending_, sizeof(pending_));
        const unsigned byte_count = pending_count_ / 8;
        output_ += byte_count;
        pending_ = byte_count == sizeof(pending_) ? 0 : pending_ >> byte_count * 8;
        pending_count_ %= 8;
    }

private:
    uint8_t* output_;
    uint64_t pending_ = 0;
    unsigned pending_count_ = 0;
};

}  // namespace

Buffer encode_map_page(std::span<const MapEntry> entries) {
    const MapPage::Layout layout = make_layout(entries);
    Buffer page = Buffer::allocate_zeroed(get_page_size(layout));
    write_layout(layout, page.data());
    BitWriter writer(page.data() + get_header_size(layout.has_versions));
    visit_columns([&](auto column) {
        const uint64_t minimum = layout.minimums[column];
        const unsigned width = layout.bit_widths[column];
        if (width == 0) return;
        const auto get_value = [&](size_t row) { return get_column_value<column>(entries[row]) - minimum; };
        size_t row = 0;
        for (; 2 * width <= kMaxUnalignedBitWidth && row + 1 < entries.size(); row += 2) {
            writer.append_value(get_value(row) | get_value(row + 1) << width, 2 * width);
        }
        for (; row < entries.size(); ++row) writer.append_value(get_value(row), width);
    });
    return page;
}

MapPage::MapPage(ByteSpan bytes)
    : layout_(read_layout(bytes)), bits_(bytes.data() + get_header_size(layout_.has_versions)) {
    size_t bit_count = 0;
    for (size_t column = 0; column < kColumnCount; ++column) {
        first_bits_[column] = bit_count;
        bit_count += layout_.bit_widths[column] * layout_.entry_count;
    }
}

inline uint64_t MapPage::get_value(Column column, size_t row) const {
    const unsigned width = layout_.bit_widths[column];
    const size_t position = first_bits_[column] + row * width;
    uint64_t word = 0;
    std::memcpy(&word, bits_ + position / 8, sizeof(word));
    const uint64_t mask = width == 64 ? ~uint64_t{0} : (uint64_t{1} << width) - 1;
    return layout_.minimums[column] + (word >> position % 8 & mask);
}

BlockKey MapPage::get_key(size_t row) const { return get_value(kKey, row); }

BlockVersion MapPage::get_version(size_t row) const {
    return get_value(kBranchNumber, row) << kGenerationBits | static_cast<Generation>(get_value(kGeneration, row));
}

ChunkLocation MapPage::get_location(size_t row) const {
    return {static_cast<uint32_t>(get_value(kSegmentIndex, row)), static_cast<uint32_t>(get_value(kOffset, row)),
            static_cast<uint32_t>(get_value(kLength, row)), static_cast<uint8_t>(get_value(kStripIndex, row))};
}

bool MapPage::is_well_formed(ByteSpan bytes, size_t segment_count) {
    if (bytes.size() < sizeof(PageHeader)) return false;
    const MapPage page(bytes);
    const Layout& layout = page.layout_;
    if (bytes.size() != get_page_size(layout) || std::ranges::max(layout.bit_widths) > 64 ||
        layout.entry_count > kMaxPageEntryCount) {
        return false;
    }
    BlockKey next_key = 0;
    for (size_t row = 0; row < layout.entry_count; ++row) {
        const BlockKey key = page.get_key(row);
        const bool is_ordered =
            key >= next_key || (key + 1 == next_key && page.get_version(row) < page.get_version(row - 1));
        if (!is_ordered || key == kAllKeys.end || page.get_value(kLength, row) > kMaxEncodedBlockSize ||
            page.get_value(kSegmentIndex, row) >= segment_count) {
            return false;
        }
        next_key = key + 1;
    }
    return layout.entry_count > 0;
}

size_t MapPage::find_first_row(BlockKey key) const {
    size_t row = 0;
    for (size_t count = layout_.entry_count; count > 1; count -= count / 2) {
        if (get_key(row + count / 2) < key) row += count / 2;
    }
    return row + (get_key(row) < key);
}

void MapPage::append_entries(EntryList& entries) const {
    const MapPage page = *this;  // A copy cannot alias `entries`, and so stays in registers.
    const size_t count = layout_.entry_count;
    entries.resize(entries.size() + count);
    const std::span<MapEntry> rows = std::span(entries).last(count);
    for (size_t row = 0; row < count; ++row) {
        const BlockKey key = page.get_value(kKey, row);
        rows[row].keys = {key, key + 1};
    }
    const auto decode_column = [&](Column column, auto member) {
        for (size_t row = 0; row < count; ++row) rows[row].location.*member = page.get_value(column, row);
    };
    decode_column(kSegmentIndex, &ChunkLocation::segment_index);
    decode_column(kOffset, &ChunkLocation::offset);
    decode_column(kLength, &ChunkLocation::length);
    decode_column(kStripIndex, &ChunkLocation::strip_index);
    if (!layout_.has_versions) return;
    for (size_t row = 0; row < count; ++row) rows[row].version = page.get_version(row);
}

}  // namespace vdarray
