// Restores the order in which each worker submitted its clients' mutations. When a shard's home changes, a request on
// the direct route can pass one that the previous home forwards.
#pragma once

#include <absl/container/btree_map.h>

#include "controller/data_path/routed_request.h"

namespace vdarray {

class ReorderBuffer {
public:
    // Calls `deliver` for `request` and its buffered successors, unless a predecessor has yet to arrive.
    void add_request(std::shared_ptr<RoutedRequest>&& request, auto&& deliver) {
        auto [number, worker_index] = request->io.submission;
        if (number == 0) return deliver(std::move(request));
        if (worker_index >= last_numbers_.size()) last_numbers_.resize(worker_index + 1);
        if (number != last_numbers_[worker_index] + 1) {
            early_requests_[{worker_index, number}] = std::move(request);
            return;
        }
        deliver(std::move(request));
        while (!early_requests_.empty()) {
            auto successor = early_requests_.extract({worker_index, number + 1});
            if (!successor) break;
            deliver(std::move(successor.mapped()));
            ++number;
        }
        last_numbers_[worker_index] = number;
    }

    void visit_requests(auto&& visit) const {
        for (const auto& [key, request] : early_requests_) visit(request);
    }

private:
    std::vector<uint64_t> last_numbers_;  // By worker.
    absl::btree_map<std::pair<size_t, uint64_t>, std::shared_ptr<RoutedRequest>> early_requests_;
};

}  // namespace vdarray
