#include "frontend/memory_budget.h"

namespace vdarray {
namespace {

// A few volumes can fill a budget with one large request each. Volumes with a low charge may then exceed it.
constexpr size_t kMaxLowCharge = 2 * kMiB;
constexpr size_t kLowChargeReserve = 64 * kMiB;

}  // namespace

void ChargeTable::add_charge(BudgetAccount account, size_t charge) {
    if (charge == 0) return;
    direction_charges_[account.second] += charge;
    charges_[account] += charge;
}

void ChargeTable::remove_charge(BudgetAccount account, size_t charge) {
    if (charge == 0) return;
    direction_charges_[account.second] -= charge;
    const auto entry = charges_.find(account);
    entry->second -= charge;
    if (entry->second == 0) charges_.erase(entry);
}

size_t ChargeTable::get_charge(BudgetAccount account) const {
    const auto entry = charges_.find(account);
    return entry == charges_.end() ? 0 : entry->second;
}

bool is_budget_exhausted(const ChargeTable& worker_charges, BudgetAccount account, size_t requested_charge) {
    const size_t charge = worker_charges.get_charge(account);
    const size_t limit = kMaxWorkerCharge + (charge + requested_charge <= kMaxLowCharge ? kLowChargeReserve : 0);
    return worker_charges.get_direction_charge(account) + charge >= limit;
}

}  // namespace vdarray
