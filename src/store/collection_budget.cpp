#include "store/collection_budget.h"

#include <numeric>

namespace vdarray {

CollectionBudget::Reservation::Reservation(std::shared_ptr<CollectionBudget> budget, uint64_t size)
    : budget_(std::move(budget)) {
    const std::lock_guard lock(budget_->mutex_);
    entry_ = budget_->sizes_.insert(budget_->sizes_.end(), size);
}

CollectionBudget::Reservation::~Reservation() {
    const std::lock_guard lock(budget_->mutex_);
    budget_->sizes_.erase(entry_);
}

bool CollectionBudget::Reservation::is_granted() const {
    const std::lock_guard lock(budget_->mutex_);
    const auto oldest = budget_->sizes_.cbegin();
    return entry_ == oldest || std::accumulate(oldest, entry_, *entry_) <= budget_->capacity_;
}

}  // namespace vdarray
