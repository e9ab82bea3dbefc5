#include "admin/events/event_query.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "catalog/event_log_edits.h"

namespace vdarray {
namespace {

// A page reads 1, 2, 4 and so on up to this many batches at once.
constexpr uint64_t kMaxConcurrentReadCount = 32;

class EventSearch {
public:
    explicit EventSearch(EventQuery query) : query_(std::move(query)) {}

    // Batches are added from the newest, so the first version of an event is its latest.
    void add_batch(const std::vector<ArrayEvent>& events) {
        for (const ArrayEvent& event : std::views::reverse(events)) {
            if (is_match(event) && found_ids_.insert(event.id).second) page.events.push_back(event);
        }
    }

    // An event can be sealed after later ones, which were then at most this much later.
    bool precedes_start_time(const std::vector<ArrayEvent>& events) const {
        return std::ranges::all_of(events, [this](const ArrayEvent& event) {
            return event.time_ms + 2 * kEventUpdatePeriodMs < query_.start_time_ms;
        });
    }

    EventPage page;

private:
    bool is_match(const ArrayEvent& event) const {
        return event.last_time_ms >= query_.start_time_ms &&
               (query_.kinds.empty() || query_.kinds.contains(event.kind)) &&
               (query_.user.empty() || query_.user == event.user);
    }

    EventQuery query_;
    absl::flat_hash_set<uint64_t> found_ids_;
};

// Reads up to `read_count` batches below `end_number`. Returns the number of batches that remain to be searched.
Task<uint64_t> search_batches(EventSearch& search, EventArchive& archive, CatalogSnapshot catalog, uint64_t end_number,
                              uint64_t read_count) {
    std::vector<Task<Result<EventArchive::Batch>>> reads;
    while (end_number > 0 && reads.size() < read_count) reads.push_back(archive.read_batch(catalog, --end_number));
    for (const Result<EventArchive::Batch>& batch : co_await await_all(std::move(reads))) {
        if (batch.ok()) {
            if (search.precedes_start_time(**batch)) co_return 0;
            search.add_batch(**batch);
        } else if (absl::IsDataLoss(batch.status())) {
            search.page.errors.push_back(fmt::format("events are lost: {}", get_message(batch.status())));
        } else {
            search.page.errors.push_back(fmt::format("older events cannot be read: {}", get_message(batch.status())));
            co_return 0;
        }
    }
    co_return end_number;
}

}  // namespace

Task<EventPage> search_events(EventArchive& archive, CatalogSnapshot catalog, std::vector<ArrayEvent> pending_events,
                              EventQuery query) {
    EventSearch search(query);
    if (!catalog) {
        search.page.errors.emplace_back("stored events cannot be read: this controller has not read the catalog");
        catalog = std::make_shared<Catalog>();
    }
    const EventLog& log = catalog->event_log;
    if (!query.page) {
        search.add_batch(pending_events);
        search.add_batch(log.unsealed_events);
        for (const auto& batch : std::views::reverse(log.sealed_batches)) search.add_batch(batch);
    }
    uint64_t remaining_count = std::min(query.page.value_or(UINT64_MAX), log.archived_batch_count);
    for (uint64_t read_count = 1; read_count <= kMaxConcurrentReadCount; read_count *= 2) {
        if (remaining_count == 0 || search.page.events.size() >= query.min_count) break;
        remaining_count = co_await search_batches(search, archive, catalog, remaining_count, read_count);
    }
    if (remaining_count > 0) search.page.next_page = remaining_count;
    std::multimap<uint64_t, ArrayEvent, std::greater<>> events_by_time;
    for (ArrayEvent& event : search.page.events) events_by_time.emplace(event.time_ms, std::move(event));
    std::ranges::move(std::views::values(events_by_time), search.page.events.begin());
    co_return std::move(search.page);
}

}  // namespace vdarray
