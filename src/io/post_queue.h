#pragma once

#include <atomic>

#include "io/executor.h"
#include "io/wake_signal.h"

namespace vdarray {

// A lock-free queue of callbacks from any thread to one consumer.
class PostQueue {
public:
    ~PostQueue() { clear(); }

    void push(Callback<> callback);

    bool is_empty() const { return head_.load() == nullptr; }
    // Moves the queued callbacks to `consumer`, oldest first.
    template <typename Consumer>
    void consume_all(Consumer consumer) {
        for (Node* node = take_nodes(); node != nullptr;) {
            consumer(node->callback);
            delete std::exchange(node, node->next);
        }
    }
    void clear() {
        consume_all([](Callback<>&) {});
    }

private:
    struct Node {
        Callback<> callback;
        Node* next = nullptr;
    };

    Node* take_nodes();

    alignas(kCacheLineSize) std::atomic<Node*> head_ = nullptr;  // Newest first.
};

}  // namespace vdarray
