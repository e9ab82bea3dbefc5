#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "common/types.h"

namespace vdarray {

// Limits the memory of the collection steps that run together on a controller. Reservations are granted in order of
// creation, and the oldest one whatever its size. Thread-safe.
class CollectionBudget {
public:
    // 8 of the largest steps at the default settings, which is one for each background thread.
    static constexpr uint64_t kDefaultCapacity = 6400 * kMiB;

    // Destruction frees the memory, or withdraws the request.
    class Reservation {
    public:
        Reservation(std::shared_ptr<CollectionBudget> budget, uint64_t size);
        Reservation(const Reservation&) = delete;
        ~Reservation();

        // Once true, it stays true.
        bool is_granted() const;

    private:
        const std::shared_ptr<CollectionBudget> budget_;
        std::list<uint64_t>::const_iterator entry_;
    };

    explicit CollectionBudget(uint64_t capacity = kDefaultCapacity) : capacity_(capacity) {}

private:
    const uint64_t capacity_;
    std::mutex mutex_;
    std::list<uint64_t> sizes_;  // Of the reservations, oldest first.
};

}  // namespace vdarray
