// Listings of the bucket that span several pages.
#pragma once

#include "io/object_store.h"
#include "io/retry.h"

namespace vdarray {

// Iterates over the objects under a prefix, in key order.
class ObjectPager {
public:
    ObjectPager(ObjectStore& object_store, std::string prefix, std::string start_after = "")
        : object_store_(object_store), prefix_(std::move(prefix)), last_key_(std::move(start_after)) {}

    bool is_finished() const { return is_finished_; }

    // Makes one attempt. After an error, the next call requests the same page.
    Task<Result<std::vector<FileEntry>>> read_next_page() {
        Result<ObjectListing> page = co_await object_store_.list_objects(prefix_, last_key_);
        CO_RETURN_IF_ERROR(page.status());
        const bool has_advanced = !page->objects.empty() && page->objects.back().name > last_key_;
        if (page->is_truncated && !has_advanced) {
            co_return make_error(StatusCode::kUnavailable, "truncated listing of '{}' has no key after '{}'", prefix_,
                                 last_key_);
        }
        if (has_advanced) last_key_ = page->objects.back().name;
        is_finished_ = !page->is_truncated;
        co_return std::move(page->objects);
    }

private:
    ObjectStore& object_store_;
    std::string prefix_;
    std::string last_key_;
    bool is_finished_ = false;
};

// Returns every object under `prefix` in key order, or an error if a page failed despite retries.
inline Task<Result<std::vector<FileEntry>>> list_all_objects(ObjectStore& object_store, Random& random,
                                                             std::string prefix) {
    std::vector<FileEntry> objects;
    for (ObjectPager pager(object_store, std::move(prefix)); !pager.is_finished();) {
        Result<std::vector<FileEntry>> page = co_await retry_request(random, [&] { return pager.read_next_page(); });
        CO_RETURN_IF_ERROR(page.status());
        objects.insert(objects.end(), std::move_iterator(page->begin()), std::move_iterator(page->end()));
    }
    co_return objects;
}

}  // namespace vdarray
