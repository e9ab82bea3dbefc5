#include "store/map_page.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "store/block_codec.h"

namespace vdarray {
namespace {

static_assert(sizeof(MapPage::Header) == 48);
// Values are read and written as 64-bit words that start at any byte, so the last one is followed by padding.
constexpr size_t kPaddingSize = sizeof(uint64_t);
// A wider value might not fit in such a word. Only keys can be wider; they are the first column and so byte-aligned.
constexpr unsigned kMaxUnalignedBitWidth = 57;

template <size_t kColumn>
auto get_column_value(const MapEntry& entry) {
    const ChunkLocation& location = entry.location;
    return std::get<kColumn>(
        std::tuple(entry.keys.begin, location.segment_index, location.offset, location.length, location.strip_index));
}

// Calls `visitor` with each column's index as a compile-time constant.
void visit_columns(auto visitor) {
    [&]<size_t... kColumns>(std::index_sequence<kColumns...>) {
        (visitor(std::integral_constant<size_t, kColumns>()), ...);
    }(std::make_index_sequence<MapPage::kColumnCount>());
}

MapPage::Header make_header(std::span<const MapEntry> entries) {
    MapPage::Header header{.entry_count = static_cast<uint16_t>(entries.size())};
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
        header.minimums[column] = minimum;
        header.bit_widths[column] = width > kMaxUnalignedBitWidth ? 64 : width;
    });
    return header;
}

size_t get_page_size(const MapPage::Header& header) {
    size_t bit_count = 0;
    for (const uint8_t width : header.bit_widths) bit_count += width * header.entry_count;
    return sizeof(header) + divide_rounding_up(bit_count, 8) + kPaddingSize;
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
    const MapPage::Header header = make_header(entries);
    Buffer page = Buffer::allocate_zeroed(get_page_size(header));
    std::memcpy(page.data(), &header, sizeof(header));
    BitWriter writer(page.data() + sizeof(header));
    visit_columns([&](auto column) {
        const uint64_t minimum = header.minimums[column];
        const unsigned width = header.bit_widths[column];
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

MapPage::MapPage(ByteSpan bytes) : bits_(bytes.data() + sizeof(Header)) {
    std::memcpy(&header_, bytes.data(), sizeof(Header));
    size_t bit_count = 0;
    for (size_t column = 0; column < kColumnCount; ++column) {
        first_bits_[column] = bit_count;
        bit_count += header_.bit_widths[column] * header_.entry_count;
    }
}

inline uint64_t MapPage::get_value(Column column, size_t row) const {
    const unsigned width = header_.bit_widths[column];
    const size_t position = first_bits_[column] + row * width;
    uint64_t word = 0;
    std::memcpy(&word, bits_ + position / 8, sizeof(word));
    const uint64_t mask = width == 64 ? ~uint64_t{0} : (uint64_t{1} << width) - 1;
    return header_.minimums[column] + (word >> position % 8 & mask);
}

inline ChunkLocation MapPage::get_location(size_t row) const {
    return {static_cast<uint32_t>(get_value(kSegmentIndex, row)), static_cast<uint32_t>(get_value(kOffset, row)),
            static_cast<uint32_t>(get_value(kLength, row)), static_cast<uint8_t>(get_value(kStripIndex, row))};
}

bool MapPage::is_well_formed(ByteSpan bytes, size_t segment_count) {
    if (bytes.size() < sizeof(Header)) return false;
    const MapPage page(bytes);
    const Header& header = page.header_;
    if (bytes.size() != get_page_size(header) || std::ranges::max(header.bit_widths) > 64 ||
        header.entry_count > kMaxPageEntryCount) {
        return false;
    }
    BlockKey next_key = 0;
    for (size_t row = 0; row < header.entry_count; ++row) {
        const BlockKey key = page.get_value(kKey, row);
        const uint64_t length = page.get_value(kLength, row);
        if (key < next_key || key == kAllKeys.end || length == 0 || length > kMaxEncodedBlockSize ||
            page.get_value(kSegmentIndex, row) >= segment_count) {
            return false;
        }
        next_key = key + 1;
    }
    return header.entry_count > 0;
}

std::optional<ChunkLocation> MapPage::find_block(BlockKey key) const {
    size_t row = 0;
    for (size_t count = header_.entry_count; count > 1; count -= count / 2) {
        if (get_value(kKey, row + count / 2) <= key) row += count / 2;
    }
    return get_value(kKey, row) == key ? std::optional(get_location(row)) : std::nullopt;
}

void MapPage::append_entries(EntryList& entries) const {
    const MapPage page = *this;  // A copy cannot alias `entries`, and so stays in registers.
    const size_t count = header_.entry_count;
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
}

}  // namespace vdarray
