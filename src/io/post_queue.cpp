#include "io/post_queue.h"

#include <sys/eventfd.h>

namespace vdarray {

PostQueue::PostQueue() : wake_descriptor_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

void PostQueue::push(Callback<> callback) {
    auto* node = new Node{std::move(callback), head_.load(std::memory_order_relaxed)};
    while (!head_.compare_exchange_weak(node->next, node)) {
    }
    // Sequential consistency guarantees that either this thread sees the flag, or the consumer sees the node.
    if (is_sleeping_.load() && is_sleeping_.exchange(false)) ::eventfd_write(wake_descriptor_.get(), 1);
}

PostQueue::Node* PostQueue::take_nodes() {
    if (is_empty()) return nullptr;
    Node* oldest = nullptr;
    for (Node* node = head_.exchange(nullptr); node != nullptr;) {
        Node* next = std::exchange(node->next, oldest);
        oldest = std::exchange(node, next);
    }
    return oldest;
}

}  // namespace vdarray
