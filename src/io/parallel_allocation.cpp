#include "io/parallel_allocation.h"

#include <algorithm>
#include <future>
#include <vector>

namespace vdarray {

Status allocate_in_parallel(size_t count, const std::function<Status(size_t index)>& allocate, size_t thread_count) {
    std::vector<std::future<Status>> results;
    results.reserve(thread_count);
    for (size_t first_index = 0; first_index < std::min(count, thread_count); ++first_index) {
        results.push_back(std::async(std::launch::async, [&, first_index] {
            for (size_t index = first_index; index < count; index += thread_count) RETURN_IF_ERROR(allocate(index));
            return Status();
        }));
    }
    Status status;
    for (std::future<Status>& result : results) status.Update(result.get());
    return status;
}

}  // namespace vdarray
