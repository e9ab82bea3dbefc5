#pragma once

#include <algorithm>
#include <optional>
#include <span>

namespace vdarray {

// Returns the highest limit per demand that keeps their sum within `budget`, or nullopt if they need no limit. Sorts
// `demands`.
inline std::optional<size_t> compute_fair_share(std::span<size_t> demands, size_t budget) {
    std::ranges::sort(demands);
    for (size_t index = 0; index < demands.size(); ++index) {
        const size_t share = budget / (demands.size() - index);
        if (demands[index] > share) return share;
        budget -= demands[index];
    }
    return std::nullopt;
}

}  // namespace vdarray
