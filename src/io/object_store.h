#pragma once

#include <array>
#include <memory>
#include <optional>

#include "io/disk.h"

namespace vdarray {

struct FileEntry {
    std::string name;
    uint64_t size = 0;
    bool is_archived = false;  // An object whose storage class refuses a GET.
};

struct ObjectListing {
    std::vector<FileEntry> objects;  // Whole keys, in ascending order.
    bool is_truncated = false;       // Implies that `objects` is not empty.
};

enum class ObjectOperation : uint8_t { kGet, kPut, kDelete, kList };
constexpr std::array kObjectOperations = {ObjectOperation::kGet, ObjectOperation::kPut, ObjectOperation::kDelete,
                                          ObjectOperation::kList};

inline std::string_view get_name(ObjectOperation operation) {
    return std::array{"GET", "PUT", "DELETE", "LIST"}.at(static_cast<size_t>(operation));
}

// True if `key` has only the characters that an array uses.
inline bool has_array_key_characters(std::string_view key) {
    return key.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789/_-") == std::string_view::npos;
}

// Returns the first two components of `key`, such as "ARRAY/strips".
inline std::string_view get_key_directory(std::string_view key) {
    return key.substr(0, key.find('/', key.find('/') + 1));
}

class SharedRouteCheck;

// One thread's client of the bucket. Each call is one attempt with a timeout, and a failed call may have taken effect.
// Errors: kNotFound (no such key), kPermissionDenied (credentials), kFailedPrecondition (no such bucket, or another
// permanent refusal), kOutOfRange (the object ends before the range does) and kUnavailable (retry). Keys use the
// characters [a-z0-9/_-], and listings omit all others.
class ObjectStore {
public:
    virtual ~ObjectStore() = default;

    virtual Future<Status> put_object(std::string key, Buffer data) = 0;
    virtual Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) = 0;
    // Succeeds if the key is missing.
    virtual Future<Status> delete_object(std::string key) = 0;
    // Returns one page of the keys that start with `prefix` and are greater than `start_after`.
    virtual Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) = 0;
    // A client with a pool of connections makes each pass `check` before its first PUT or DELETE. Precedes any request.
    virtual void set_route_check(const std::shared_ptr<const SharedRouteCheck>& /*check*/) {}
};

}  // namespace vdarray
