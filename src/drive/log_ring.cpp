#include "drive/log_ring.h"

#include "common/bytes.h"
#include "common/checksum.h"
#include "io/async.h"

namespace vdarray {
namespace {

uint32_t compute_header_checksum(const LogWriteHeader& header) {
    return compute_crc32c(get_object_bytes(header).subspan(sizeof(header.checksum)));
}

}  // namespace

void LogWriteHeader::add_fragment(const FragmentView& fragment) {
    fragments_size += fragment.bytes.size();
    fragments_checksum = compute_crc32c(get_object_bytes(fragment.header.checksum), fragments_checksum);
    size = get_stored_size();
}

bool parse_write_fragments(const LogWriteHeader& header, ByteSpan bytes, std::vector<FragmentView>& fragments) {
    fragments.clear();
    if (bytes.size() < header.get_stored_size()) return false;
    LogWriteHeader computed;
    for (ByteSpan input = bytes.subspan(sizeof(header), header.fragments_size); !input.empty();) {
        const std::optional<FragmentView> fragment = parse_fragment(input);
        if (!fragment || fragment->header.record.shard >= kMaxShardCount) return false;
        computed.add_fragment(*fragment);
        fragments.push_back(*fragment);
    }
    return computed.fragments_checksum == header.fragments_checksum;
}

Task<Buffer> LogRing::read(LogPosition position, size_t length) {
    const size_t first_length = std::min<uint64_t>(length, get_size_until_wrap(position));
    Buffer first = co_await disk_.read(get_device_offset(position), first_length);
    if (first_length == length) co_return first;
    const Buffer second = co_await disk_.read(kLogRingOffset, length - first_length);
    Buffer joined = Buffer::allocate(length);
    std::ranges::copy(second, std::ranges::copy(first, joined.data()).out);
    co_return joined;
}

Task<> LogRing::write(LogWriteHeader header, Buffer bytes) {
    header.ring_key = superblock_.ring_key;
    header.boot_number = superblock_.boot_number;
    header.checksum = compute_header_checksum(header);
    const size_t length = std::min<size_t>(header.size, bytes.size());
    std::memcpy(bytes.data(), &header, sizeof(header));
    std::fill(bytes.data() + sizeof(header) + header.fragments_size, bytes.data() + length, 0);

    const size_t first_length = std::min<uint64_t>(length, get_size_until_wrap(header.position));
    Task<> first = disk_.write_and_sync(get_device_offset(header.position), bytes.get_slice(0, first_length));
    if (first_length == length) co_return co_await first;
    std::vector<Task<>> parts;
    parts.push_back(std::move(first));
    parts.push_back(disk_.write_and_sync(kLogRingOffset, bytes.get_slice(first_length, length - first_length)));
    co_await await_all(std::move(parts));
}

std::optional<LogWriteHeader> LogRing::parse_header(LogPosition position, ByteSpan bytes) const {
    LogWriteHeader header;
    std::memcpy(&header, bytes.data(), sizeof(header));
    const bool is_from_owning_boot =
        position < superblock_.boot_position || header.boot_number == superblock_.boot_number;
    if (header.ring_key != superblock_.ring_key || header.position != position || !is_from_owning_boot ||
        header.checksum != compute_header_checksum(header)) {
        return std::nullopt;
    }
    const bool is_well_formed = is_supported_format_version(header.version) && header.size % kBlockSize == 0 &&
                                header.get_stored_size() <= std::min<size_t>(header.size, kMaxLogWriteSize) &&
                                header.size <= get_size() && header.durable_position <= position &&
                                header.durable_position % kBlockSize == 0;
    return is_well_formed ? std::optional(header) : std::nullopt;
}

// Client data can imitate a fragment, so fragments are found only by following the lengths from the write's header.
SalvagedWrite LogRing::salvage_fragments(LogPosition position, ByteSpan bytes) const {
    constexpr int kMaxFlippedBitCount = 8;
    LogWriteHeader header;
    std::memcpy(&header, bytes.data(), sizeof(header));
    if (std::popcount(header.ring_key ^ superblock_.ring_key) > kMaxFlippedBitCount) return {};
    const bool is_header_intact = header.checksum == compute_header_checksum(header);
    if (is_header_intact && !parse_header(position, bytes)) return {};
    ByteSpan input = bytes.first(std::min(bytes.size(), kMaxLogWriteSize)).subspan(sizeof(header));
    if (is_header_intact) input = input.first(std::min<size_t>(input.size(), header.fragments_size));

    SalvagedWrite salvaged;
    auto& [fragments, headers] = salvaged;
    std::optional<size_t> count_before_damage;
    std::optional<size_t> count_before_damaged_header;
    LogWriteHeader computed;
    while (input.size() >= sizeof(FragmentHeader)) {
        std::optional<FragmentView> fragment = parse_fragment(input);
        if (!fragment) {
            if (!count_before_damage) count_before_damage = fragments.size();
            std::memcpy(&fragment.emplace().header, input.data(), sizeof(FragmentHeader));
            input = input.subspan(std::min(input.size(), get_fragment_size(fragment->header.record)));
        } else if (fragment->header.record.shard < kMaxShardCount) {
            fragments.push_back(*fragment);
        }
        if (has_intact_record_header(fragment->header) && fragment->header.record.shard < kMaxShardCount) {
            headers.push_back(fragment->header.record);
        } else if (!count_before_damaged_header) {
            count_before_damaged_header = headers.size();
        }
        computed.add_fragment(*fragment);
    }
    // A match shows that the lengths of the damaged fragments were right.
    if (computed.fragments_checksum != header.fragments_checksum) {
        fragments.resize(count_before_damage.value_or(fragments.size()));
        headers.resize(count_before_damaged_header.value_or(headers.size()));
    }
    return salvaged;
}

}  // namespace vdarray
