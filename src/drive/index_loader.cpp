#include "drive/index_loader.h"

#include <spdlog/spdlog.h>

namespace vdarray {
namespace {

constexpr uint64_t kChunkSize = 4 * kMaxLogWriteSize;  // An append can wait for the read of one.

}  // namespace

Task<> IndexLoader::load_records(ShardId shard, LogPosition position) {
    shards_.insert(shard);
    if (scope_.get_task_count() == 0) scope_.spawn(run_scans());
    while (device_.get_index(shard).get_load_position() < position) co_await progressed_.wait();
}

Task<> IndexLoader::run_scans() {
    spdlog::info("scanning the log for the records of a local checkpoint");
    const auto get_position = [this](ShardId shard) { return device_.get_index(shard).get_load_position(); };
    for (;;) {
        co_await device_.get_writer().wait_until_durable();
        std::erase_if(shards_, [&](ShardId shard) { return get_position(shard) == FragmentIndex::kNoPosition; });
        progressed_.notify_all();
        if (shards_.empty()) co_return;
        const LogPosition begin = get_position(std::ranges::min(shards_, {}, get_position));
        const LogPosition tail_position = device_.get_tail_position();
        const LogPosition end = begin < tail_position ? tail_position : co_await load_chunk(begin);
        for (const ShardId shard : shards_) {
            if (get_position(shard) >= begin && get_position(shard) < end) device_.get_index(shard).advance_load(end);
        }
    }
}

Task<LogPosition> IndexLoader::load_chunk(LogPosition begin) {
    LogRing& ring = device_.get_ring();
    const uint64_t durable_size = std::max(begin, device_.get_writer().get_durable_position()) - begin;
    if (durable_size == 0) co_return begin;
    const uint64_t size = std::min(kChunkSize, durable_size);
    const Buffer chunk = co_await ring.read(begin, size);
    // A write that starts later can end beyond the chunk.
    const LogPosition end = begin + size - (size < durable_size ? kMaxLogWriteSize : 0);
    std::vector<FragmentView> fragments;
    LogPosition position = begin;
    while (position < end) {
        const ByteSpan bytes = chunk.get_span().subspan(position - begin);
        const std::optional<LogWriteHeader> header = ring.parse_header(position, bytes);
        const bool is_intact = header && parse_write_fragments(*header, bytes, fragments);
        if (!is_intact) fragments = ring.salvage_fragments(position, bytes).fragments;
        for (const FragmentView& fragment : fragments) {
            const RecordHeader& record = fragment.header.record;
            if (!shards_.contains(record.shard)) continue;
            const auto offset = static_cast<uint32_t>(fragment.bytes.data() - bytes.data());
            device_.get_index(record.shard).load_fragment({record, {position, offset}});
        }
        position += is_intact ? header->size : kBlockSize;
    }
    co_return position;
}

}  // namespace vdarray
