// Tells from one object whether a route leads to the expected bucket. See BucketGuard.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "common/buffer.h"
#include "common/status.h"

namespace vdarray {

struct RouteCheck {
    // `object` is the result of a GET of `key`. Never gives kNotFound, which would refer to the caller's own key.
    Status check_object(const Result<Buffer>& object) const {
        if (!object.ok() && !absl::IsNotFound(object.status())) return object.status();
        if (object.ok() && is_expected(*object)) return {};
        return make_error(StatusCode::kUnavailable, "{} is {}, so the request may have reached another bucket", key,
                          object.ok() ? "outdated" : "absent");
    }

    std::string key;
    std::function<bool(const Buffer&)> is_expected;
};

// Shared by the threads of a node.
class SharedRouteCheck {
public:
    void set_check(RouteCheck check) {
        const std::scoped_lock lock(mutex_);
        check_ = std::move(check);
    }
    // Returns the check for a request of `key`. The objects that establish the bucket's identity or test access have
    // none.
    std::optional<RouteCheck> find_check(std::string_view key) const {
        const std::string_view name = key.substr(key.find('/') + 1);
        if (name.starts_with("tokens/") || name.starts_with("probes/") || name == "marker") return std::nullopt;
        const std::scoped_lock lock(mutex_);
        return check_;
    }

private:
    mutable std::mutex mutex_;
    std::optional<RouteCheck> check_;
};

}  // namespace vdarray
