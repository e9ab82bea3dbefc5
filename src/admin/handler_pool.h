// Runs the admin port's handlers on a fixed set of threads. The allocator keeps the peak memory of each thread, so
// handlers on the threads of their connections would multiply it by the number of connections.
#pragma once

#include <functional>
#include <memory>

namespace httplib {
class ThreadPool;
}  // namespace httplib

namespace vdarray {

class HandlerPool {
public:
    explicit HandlerPool(size_t thread_count);
    ~HandlerPool();

    // Blocks until `handler` has returned, and rethrows its exception. Handlers start in the order of the calls.
    void run_handler(std::function<void()> handler);

private:
    std::unique_ptr<httplib::ThreadPool> threads_;
};

}  // namespace vdarray
