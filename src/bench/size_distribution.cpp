#include "bench/size_distribution.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/units.h"

namespace vdarray {

Result<SizeDistribution> SizeDistribution::parse(std::string_view text) {
    using TextPair = std::pair<std::string, std::string>;
    SizeDistribution distribution;
    double total_weight = 0;
    const std::vector<std::string> items = absl::StrSplit(std::string(text), ',');
    for (const std::string& item : items) {
        const TextPair fields = absl::StrSplit(item, absl::MaxSplits(':', 1));
        const TextPair bounds = absl::StrSplit(fields.first, absl::MaxSplits('-', 1));
        const uint64_t minimum = parse_size(bounds.first).value_or(0);
        const uint64_t maximum = bounds.second.empty() ? minimum : parse_size(bounds.second).value_or(0);
        double weight = 1;
        const bool is_weight_valid =
            fields.second.empty() || (absl::SimpleAtod(fields.second, &weight) && std::isfinite(weight) && weight > 0);
        if (minimum < kSectorSize || minimum > maximum || maximum > kMaxSize || !is_weight_valid) {
            return make_error(
                StatusCode::kInvalidArgument,
                "{:?} is not SIZE[-SIZE][:WEIGHT] with ascending sizes from {} to {} and a positive weight", item,
                kSectorSize, format_size(kMaxSize));
        }
        total_weight += weight;
        distribution.ranges_.push_back({minimum, maximum, total_weight});
    }
    return distribution;
}

uint32_t SizeDistribution::draw_size(Random& random, uint32_t alignment) const {
    const double weight = random.generate_fraction() * ranges_.back().cumulative_weight;
    const Range& range = *std::ranges::lower_bound(ranges_, weight, {}, &Range::cumulative_weight);
    return round_up(range.minimum + random.generate_below(range.maximum - range.minimum + 1), alignment);
}

}  // namespace vdarray
