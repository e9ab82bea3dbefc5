// Bounds the memory of the client requests on one worker, without letting one volume's backlog delay another volume.
//
// Reads and writes have separate budgets. A volume may take more only while it holds less than what is free, so N
// backlogged volumes leave 1 / (N + 1) of a budget to the others.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "common/types.h"

namespace vdarray {

// A volume, or 0, and whether the requests are writes.
using BudgetAccount = std::pair<VolumeId, bool>;

struct Reservation {
    // The fixed part makes each limit bound both bytes and request counts.
    constexpr size_t get_charge() const { return data_size + 4 * kKiB; }
    // A commit or a page read, which must not wait behind the bulk transfers of its connection.
    constexpr bool is_small_transfer() const { return data_size > 0 && data_size <= kMaxRecordPayload; }

    BudgetAccount account;
    size_t data_size = 0;
    bool is_overdue = false;  // Its IoRequest::limit_deadline has passed.
};

// Per second. 0: unlimited.
struct VolumeRates {
    uint64_t iops = 0;
    uint64_t bandwidth = 0;
};

class ChargeTable {
public:
    void add_charge(BudgetAccount account, size_t charge);
    void remove_charge(BudgetAccount account, size_t charge);
    void clear_charges();
    size_t get_charge(BudgetAccount account) const;
    // Returns the sum of all accounts with the direction of `account`.
    size_t get_direction_charge(BudgetAccount account) const { return direction_charges_[account.second]; }
    const absl::flat_hash_map<BudgetAccount, size_t>& get_charges() const { return charges_; }
    // Sets the volumes that have an IOPS or bandwidth limit.
    void set_limited_volumes(absl::flat_hash_map<VolumeId, VolumeRates> volumes);
    bool is_volume_limited(VolumeId volume) const { return limited_volumes_.contains(volume); }
    // True if the volume's limit can take a second or more to pass the account's requests and one more.
    bool exceeds_rate_limit(BudgetAccount account, size_t requested_charge) const;
    // Returns the limited volumes' part of get_direction_charge.
    size_t get_limited_charge(BudgetAccount account) const { return limited_charges_[account.second]; }

private:
    absl::flat_hash_map<VolumeId, VolumeRates> limited_volumes_;
    std::array<size_t, 2> limited_charges_{};
    absl::flat_hash_map<BudgetAccount, size_t> charges_;
    std::array<size_t, 2> direction_charges_{};
};

// Each limit applies to one direction, and can be exceeded by one request.
constexpr size_t kMaxWorkerCharge = 256 * kMiB;
constexpr size_t kMaxConnectionCharge = 32 * kMiB;  // For one volume, together with the connection's unsent output.
constexpr size_t kSmallTransferReserve = 4 * kMiB;  // Beyond kMaxConnectionCharge.
constexpr size_t kGuaranteedCharge = 128 * kKiB;    // Available to each connection whatever others hold.

// Returns true if `account` may take no more of its worker's budget.
bool is_budget_exhausted(const ChargeTable& worker_charges, BudgetAccount account, size_t requested_charge);
// Later requests can hold the budget of a limited volume until their own deadlines, so overdue ones have a reserve.
bool can_use_overdue_reserve(const ChargeTable& worker_charges, const Reservation& reservation,
                             size_t connection_charge);

}  // namespace vdarray
