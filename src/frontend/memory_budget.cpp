#include "frontend/memory_budget.h"

namespace vdarray {
namespace {

// A few volumes can fill a budget with one large request each. Volumes with a low charge may then exceed it.
constexpr size_t kMaxLowCharge = 2 * kMiB;
constexpr size_t kLowChargeReserve = 64 * kMiB;
// Limited volumes can hold a whole budget for minutes. Volumes within their rate do not count this much of it.
constexpr size_t kMaxIgnoredLimitedCharge = 128 * kMiB;
constexpr size_t kOverdueReserve = 32 * kMiB;

}  // namespace

void ChargeTable::add_charge(BudgetAccount account, size_t charge) {
    if (charge == 0) return;
    direction_charges_[account.second] += charge;
    if (is_volume_limited(account.first)) limited_charges_[account.second] += charge;
    charges_[account] += charge;
}

void ChargeTable::remove_charge(BudgetAccount account, size_t charge) {
    if (charge == 0) return;
    direction_charges_[account.second] -= charge;
    if (is_volume_limited(account.first)) limited_charges_[account.second] -= charge;
    const auto entry = charges_.find(account);
    entry->second -= charge;
    if (entry->second == 0) charges_.erase(entry);
}

void ChargeTable::clear_charges() {
    charges_.clear();
    direction_charges_ = limited_charges_ = {};
}

void ChargeTable::set_limited_volumes(absl::flat_hash_map<VolumeId, VolumeRates> volumes) {
    limited_volumes_ = std::move(volumes);
    limited_charges_ = {};
    for (const auto& [account, charge] : charges_) {
        if (is_volume_limited(account.first)) limited_charges_[account.second] += charge;
    }
}

bool ChargeTable::exceeds_rate_limit(BudgetAccount account, size_t requested_charge) const {
    const auto entry = limited_volumes_.find(account.first);
    if (entry == limited_volumes_.end()) return false;
    const auto [iops, bandwidth] = entry->second;
    const size_t charge = get_charge(account);
    const size_t max_request_count = charge / Reservation{}.get_charge() + 1;
    return (iops != 0 && max_request_count >= iops) || (bandwidth != 0 && charge + requested_charge >= bandwidth);
}

size_t ChargeTable::get_charge(BudgetAccount account) const {
    const auto entry = charges_.find(account);
    return entry == charges_.end() ? 0 : entry->second;
}

bool is_budget_exhausted(const ChargeTable& worker_charges, BudgetAccount account, size_t requested_charge) {
    const size_t charge = worker_charges.get_charge(account);
    const size_t limit = kMaxWorkerCharge + (charge + requested_charge <= kMaxLowCharge ? kLowChargeReserve : 0);
    const size_t ignored_charge = worker_charges.exceeds_rate_limit(account, requested_charge)
                                      ? 0
                                      : std::min(worker_charges.get_limited_charge(account), kMaxIgnoredLimitedCharge);
    return worker_charges.get_direction_charge(account) - ignored_charge + charge >= limit;
}

bool can_use_overdue_reserve(const ChargeTable& worker_charges, const Reservation& reservation,
                             size_t connection_charge) {
    const BudgetAccount account = reservation.account;
    return reservation.is_overdue && worker_charges.is_volume_limited(account.first) &&
           connection_charge < kMaxLowCharge &&
           worker_charges.get_direction_charge(account) < kMaxWorkerCharge + kLowChargeReserve + kOverdueReserve;
}

}  // namespace vdarray
