#pragma once

#include <atomic>

#include "io/executor.h"
#include "io/file_descriptor.h"

namespace vdarray {

// A lock-free queue of callbacks from any thread to one consumer. A producer makes a system call only if the consumer
// has announced that it sleeps.
class PostQueue {
public:
    PostQueue();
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

    // The consumer sets this, checks is_empty(), and only then waits for an edge on get_wake_descriptor().
    void set_sleeping(bool is_sleeping) { is_sleeping_.store(is_sleeping); }
    const FileDescriptor& get_wake_descriptor() const { return wake_descriptor_; }

private:
    struct Node {
        Callback<> callback;
        Node* next = nullptr;
    };
    static constexpr size_t kCacheLineSize = 64;

    Node* take_nodes();

    alignas(kCacheLineSize) std::atomic<Node*> head_ = nullptr;  // Newest first.
    std::atomic<bool> is_sleeping_ = false;
    FileDescriptor wake_descriptor_;
};

}  // namespace vdarray
