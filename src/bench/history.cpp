#include "bench/history.h"

namespace vdarray {

History::OperationId History::begin_operation(BlockRequest& request) {
    const auto id = static_cast<OperationId>(operations_.size());
    operations_.push_back(
        {.offset = request.offset, .length = request.length, .type = request.operation, .start = advance_time()});
    if (request.operation == BlockOperation::kWrite) {
        request.data = pattern_.generate_data(request.offset, request.length, get_tag(id));
    }
    return id;
}

void History::complete_operation(OperationId id, ByteSpan read_data) {
    Operation& operation = operations_[id];
    operation.is_completed = true;
    operation.end = advance_time();
    if (operation.type != BlockOperation::kRead) return;

    ASSERT_INVARIANT(read_data.size() == operation.length, "read_data has {} bytes, expected {}", read_data.size(),
                     operation.length);
    for (uint32_t position = 0; position < operation.length; position += kSectorSize) {
        const uint64_t offset = operation.offset + position;
        const WriteTag tag = pattern_.decode_tag(offset, read_data.subspan(position));
        if (position > 0 && observations_.back().tag == tag) {
            observations_.back().length += kSectorSize;
        } else {
            observations_.push_back({.offset = offset, .length = kSectorSize, .read = id, .tag = tag});
        }
    }
}

}  // namespace vdarray
