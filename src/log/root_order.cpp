#include "log/root_order.h"

namespace vdarray {
namespace {

Sequence get_local_sequence(const Root& root) { return root.get_latest_checkpoint().flushed_sequence; }

bool are_sequences_ordered(const Root& root) {
    return root.checkpoint.flushed_sequence <= get_local_sequence(root) &&
           get_local_sequence(root) <= root.commit_sequence;
}

std::string describe_sequences(const Root& root) {
    return fmt::format("durable={} local={} committed={}", root.checkpoint.flushed_sequence, get_local_sequence(root),
                       root.commit_sequence);
}

}  // namespace

Status check_root_order(const Root& previous, const Root& next) {
    const bool has_lower_sequence = next.checkpoint.flushed_sequence < previous.checkpoint.flushed_sequence ||
                                    next.commit_sequence < previous.commit_sequence ||
                                    (next.local_checkpoint && get_local_sequence(next) < get_local_sequence(previous));
    if (!are_sequences_ordered(previous) || (are_sequences_ordered(next) && !has_lower_sequence)) return {};
    return make_error(StatusCode::kInternal, "a root with the sequences {} cannot follow one with {}",
                      describe_sequences(next), describe_sequences(previous));
}

}  // namespace vdarray
