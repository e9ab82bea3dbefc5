#include "s3/s3_response.h"

#include <pugixml.hpp>

namespace vdarray {
namespace {

StatusCode classify_error(int status_code, std::string_view error_code) {
    if (error_code == "NoSuchKey") return StatusCode::kNotFound;
    if (status_code == 401 || status_code == 403 || error_code == "ExpiredToken" || error_code == "InvalidToken") {
        return StatusCode::kPermissionDenied;
    }
    if (status_code == 416) return StatusCode::kOutOfRange;
    const bool is_transient = status_code >= 500 || status_code == 408 || status_code == 409 || status_code == 429 ||
                              error_code == "RequestTimeout" || error_code == "IncompleteBody";
    return is_transient ? StatusCode::kUnavailable : StatusCode::kFailedPrecondition;
}

}  // namespace

Status make_response_error(int status_code, ByteSpan body) {
    pugi::xml_document document;
    document.load_buffer(body.data(), body.size());
    const pugi::xml_node error = document.child("Error");
    const std::string_view error_code = error.child_value("Code");
    const StatusCode code = classify_error(status_code, error_code);
    if (error_code.empty()) return make_error(code, "HTTP {}", status_code);
    return make_error(code, "HTTP {} {:.64} ({:.256})", status_code, error_code, error.child_value("Message"));
}

bool is_deletion_complete(ByteSpan body) {
    pugi::xml_document document;
    const bool is_parsed = document.load_buffer(body.data(), body.size());
    const pugi::xml_node result = document.child("DeleteResult");
    return is_parsed && !result.empty() && result.child("Error").empty();
}

Result<ObjectListing> parse_object_listing(ByteSpan body, const std::string& start_after) {
    pugi::xml_document document;
    const bool is_parsed = document.load_buffer(body.data(), body.size());
    const pugi::xml_node result = document.child("ListBucketResult");
    if (!is_parsed || !result.child("IsTruncated")) {
        return make_error(StatusCode::kUnavailable, "the listing of {} bytes is malformed or incomplete", body.size());
    }
    ObjectListing listing{.is_truncated = result.child("IsTruncated").text().as_bool()};
    for (const pugi::xml_node contents : result.children("Contents")) {
        FileEntry object{contents.child_value("Key"), contents.child("Size").text().as_ullong()};
        const std::string& previous_key = listing.objects.empty() ? start_after : listing.objects.back().name;
        if (object.name <= previous_key) {
            return make_error(StatusCode::kFailedPrecondition, "the listing is not sorted: key {} follows {}",
                              object.name, previous_key);
        }
        listing.objects.push_back(std::move(object));
    }
    return listing;
}

}  // namespace vdarray
