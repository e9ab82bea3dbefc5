#include "io/post_queue.h"

namespace vdarray {

void PostQueue::push(Callback<> callback) {
    auto* node = new Node{std::move(callback), head_.load(std::memory_order_relaxed)};
    while (!head_.compare_exchange_weak(node->next, node)) {
    }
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
