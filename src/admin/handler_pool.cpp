#include "admin/handler_pool.h"

#include <httplib.h>

#include <future>

namespace vdarray {

HandlerPool::HandlerPool(size_t thread_count) : threads_(std::make_unique<httplib::ThreadPool>(thread_count)) {}

HandlerPool::~HandlerPool() { threads_->shutdown(); }

void HandlerPool::run_handler(std::function<void()> handler) {
    const auto task = std::make_shared<std::packaged_task<void()>>(std::move(handler));
    std::future<void> completion = task->get_future();
    threads_->enqueue([task] { (*task)(); });
    completion.get();
}

}  // namespace vdarray
